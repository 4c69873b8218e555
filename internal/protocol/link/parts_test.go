package link

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A frailLine leads to one member, and breaks whenever so many more bytes have arrived. What that has sent ahead then crosses it in vain.
type frailLine struct {
	blob                     []byte
	bytesPerSecond           int
	every, breaks            int
	arrived, carried, broken int
}

func (l *frailLine) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(80 * time.Millisecond)
	answer := httptest.NewRecorder()
	NewPartWriter(answer, r).Write(wire.Encode(&wire.Blob{Data: l.blob[Offset(r):]}))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(frailBody{l, answer.Body})}, nil
}

type frailBody struct {
	*frailLine
	rest *bytes.Buffer
}

func (b frailBody) Read(p []byte) (int, error) {
	const ahead = 48 << 10
	if b.broken < min(b.arrived/b.every, b.breaks) {
		b.broken, b.carried = b.broken+1, b.carried+min(b.rest.Len(), ahead)
		return 0, io.ErrUnexpectedEOF
	}
	n, err := b.rest.Read(p[:min(len(p), 1400)])
	b.arrived, b.carried = b.arrived+n, b.carried+n
	time.Sleep(time.Duration(n) * time.Second / time.Duration(b.bytesPerSecond))
	return n, err
}

func TestLittleIsLostWithEachBreakAfterTheFirst(t *testing.T) {
	blob := bytes.Repeat([]byte("receipt"), 1<<20)
	for name, c := range map[string]struct {
		line   frailLine
		within time.Duration
	}{
		"a narrow line that keeps breaking": {frailLine{blob: blob[:600_000], bytesPerSecond: 26_000, every: 70_000, breaks: 99}, 40 * time.Second},
		"a wide one that breaks once":       {frailLine{blob: blob, bytesPerSecond: 100 << 20, every: 20_000, breaks: 1}, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, began := &c.line, time.Now()
			got := make(Buffer, len(l.blob))
			err := pullOf(NewLine(), l.blob, []*Link{{Client: &http.Client{Transport: l}, URL: "https://member"}}).Into(t.Context(), got)
			copies := float64(l.carried) / float64(len(got))
			if err != nil || !bytes.Equal(got, l.blob) || copies > 1.2 || time.Since(began) > c.within {
				t.Errorf("%s: got %v after %v, and %.2f times the bytes", name, err, time.Since(began), copies)
			}
		})
	}
}

func TestAWaryDownloadGoesOnInPartsOnlyOnANarrowLine(t *testing.T) {
	for coming, want := range map[time.Duration]int{7 * time.Millisecond: 0, 300 * time.Millisecond: shortestLimit} {
		l := limit{bytes: shortestLimit, isProbe: true}
		l.notePart(80*time.Millisecond, coming)
		if l.bytes != want {
			t.Errorf("after a part that took %v, it asks for %d bytes", coming, l.bytes)
		}
	}
}

// No single part shows that it lies.
func TestALiarThatBreaksOffIsStillFoundOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blob := bytes.Repeat([]byte("model"), 100_000)
		liar := &frailLine{blob: bytes.ToUpper(blob), bytesPerSecond: 1 << 20, every: 20_000, breaks: 1}
		err := pullOf(NewLine(), blob, []*Link{{Client: &http.Client{Transport: liar}, URL: "https://member"}}).Into(t.Context(), make(Buffer, len(blob)))
		if Denials(err) != 1 || liar.arrived > 3*len(blob) {
			t.Errorf("got %v, after %d bytes", err, liar.arrived)
		}
	})
}
