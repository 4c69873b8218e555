package link

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A packingMember answers in parts, over a line with some rate. Each connection breaks after so many bytes.
type packingMember struct {
	model             []byte
	rate, breaksAfter int
	carried           *atomic.Int64
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func (m packingMember) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	left := m.breaksAfter
	line := writerFunc(func(p []byte) (int, error) {
		crossing := p[:min(len(p), left)]
		left -= len(crossing)
		m.carried.Add(int64(len(crossing)))
		time.Sleep(time.Duration(len(crossing)) * time.Second / time.Duration(m.rate))
		n, err := w.Write(crossing)
		if left == 0 {
			err = io.ErrUnexpectedEOF
		}
		return n, err
	})
	go func() {
		_, err := InParts(line).Write(m.model[Offset(r):])
		w.CloseWithError(err)
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAModelIsCompressedOnlyOnANarrowLineAndStillResumes(t *testing.T) {
	noise := make([]byte, 9<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	halves := bytes.Clone(noise)
	for i := range halves {
		halves[i] &= 15
	}
	for name, c := range map[string]struct {
		packingMember
		least, most float64
	}{
		"a wide line":            {packingMember{model: halves, rate: 100 << 20, breaksAfter: 1 << 30}, 1, 1.001},
		"a narrow line":          {packingMember{model: halves, rate: 1 << 20, breaksAfter: 1 << 30}, 0.5, 0.56},
		"one that breaks":        {packingMember{model: halves, rate: 1 << 20, breaksAfter: 1 << 20}, 0.5, 0.6},
		"bytes that never yield": {packingMember{model: noise, rate: 1 << 20, breaksAfter: 1 << 30}, 1, 1.001},
	} {
		// The compressors make their channels at first use, which must not be inside one test's bubble.
		warm := (&Packer{began: time.Now().Add(-time.Hour)}).Pack(halves[:answerPartBytes])
		if err := copyBlob(io.Discard, bytes.NewReader(wire.Encode(&wire.Blob{Parts: []*wire.ModelPart{warm}})), answerPartBytes); err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			c.carried = new(atomic.Int64)
			got := make(Buffer, len(c.model))
			err := pullOf(NewLine(), c.model, []*Link{{Client: &http.Client{Transport: c.packingMember}, URL: "https://member"}}).Into(t.Context(), got)
			if copies := float64(c.carried.Load()) / float64(len(got)); err != nil || !bytes.Equal(got, c.model) || copies < c.least || copies > c.most {
				t.Errorf("%s: %.3f times the bytes, and %v", name, copies, err)
			}
		})
	}
}

func TestAFaultyMemberOnTheWayCostsAPullOnlySeconds(t *testing.T) {
	blob := bytes.Repeat([]byte("model"), 1<<20)
	other := append([]byte("M"), blob[1:]...)
	for name, c := range map[string]struct {
		via, holder sender
		succeeds    bool
		within      time.Duration
	}{
		"an honest one spares the holder": {sender{blob, 1 << 30}, sender{other, 1}, true, time.Second},
		"it sends other bytes":            {sender{other, 1 << 30}, sender{blob, 1 << 30}, true, time.Second},
		"it is paused":                    {sender{blob, 0}, sender{blob, 1 << 30}, true, 3 * time.Second},
		"it drips other bytes":            {sender{other, 64 << 10}, sender{blob, 1 << 30}, true, 5 * time.Second},
		"it drips, with the holder away":  {sender{blob, 16 << 10}, sender{blob, 0}, false, 20 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			linkTo := func(s sender) *Link { return &Link{Client: &http.Client{Transport: s}, URL: "https://member"} }
			pull := pullOf(NewLine(), blob, []*Link{linkTo(c.holder)})
			pull.Via, pull.ViaRequest = linkTo(c.via), pull.Request
			began, got := time.Now(), make(Buffer, len(blob))
			err := pull.Into(t.Context(), got)
			if (err == nil) != c.succeeds || bytes.Equal(got, blob) != c.succeeds || time.Since(began) > c.within {
				t.Errorf("%s: got %v after %v", name, err, time.Since(began))
			}
			time.Sleep(2 * time.Second) // for the senders to end
		})
	}
}

func TestALongUploadFillsItsLineThoughItsMemberIsShortOfCores(t *testing.T) {
	const size, bytesPerSecond, period, stall = 16_000_000, 5e6 / 8, time.Second, 500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		p := &Push{Line: NewLine(), Size: size, Faulty: 1, Patience: time.Second}
		began, lineFree := time.Now(), time.Now()
		err := p.To(t.Context(), new(Link), 0, func(ctx context.Context, from, to int) (int, error) {
			crossing := max(time.Until(lineFree), 0) + time.Duration(to-from)*time.Second/bytesPerSecond
			lineFree = time.Now().Add(crossing)
			httptrace.ContextClientTrace(ctx).WroteRequest(httptrace.WroteRequestInfo{})
			time.Sleep(crossing)
			time.Sleep(stall - time.Since(began.Add(-stall))%period)
			return to, nil
		}, func(context.Context) error { return nil })
		slowness := time.Since(began).Seconds() * bytesPerSecond / size
		t.Logf("%.2f times the line's time", slowness)
		if err != nil || slowness > 1.08 {
			t.Errorf("that is too slow, or it failed: %v", err)
		}
	})
}
