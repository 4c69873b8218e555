package link

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// digestsOf answers a call for a blob's digests.
func digestsOf(blob []byte) *http.Response {
	var d Digester
	d.Write(blob)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(wire.Encode(&wire.Blob{ChunkDigests: d.Digests()})))}
}

// A burster sends so many bytes at once, once in so many tenths of a second, and a single byte in each of the others.
type burster struct {
	blob         []byte
	burst, every int
}

func (b burster) RoundTrip(r *http.Request) (*http.Response, error) {
	if Offset(r) == DigestsOffset {
		return digestsOf(b.blob), nil
	}
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		rest := wire.Encode(&wire.Blob{Data: b.blob[Offset(r):]})
		for tenth := 0; len(rest) > 0 && wait.For(r.Context(), time.Second/10); tenth++ {
			n := 1
			if tenth%b.every == min(25, b.every-1) { // the first burst falls in the first trial
				n = min(b.burst, len(rest))
			}
			w.Write(rest[:n])
			rest = rest[n:]
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

// An honest member sends the model in 12 s, and a hospital has a minute. The three liars of twelve are asked first.
func TestLiarsCannotUseUpAHospitalsTimeToFetchAModel(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes gigabytes")
	}
	blob := bytes.Repeat([]byte("model"), 24<<20)
	junk, spoiltAtTheEnd := make([]byte, len(blob)), append(bytes.Clone(blob[:len(blob)-1]), 0)
	digests, _ := io.ReadAll(digestsOf(blob).Body)
	for name, liar := range map[string]burster{
		"junk in bursts":         {junk, 13 << 20, 60},
		"junk at full speed":     {junk, 1 << 20, 1},
		"true bytes in bursts":   {blob, 13 << 20, 60},
		"a false last byte":      {spoiltAtTheEnd, 420 << 10, 1},
		"half a chunk, and then": {junk, chunkBytes / 2, 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			var members []*Link
			for i := range 12 {
				var member http.RoundTripper = remembering{burster{blob, 1 << 20, 1}, digests}
				if i < 3 {
					member = liar
				}
				members = append(members, &Link{Client: &http.Client{Transport: member}, URL: "https://member"})
			}
			began, got := time.Now(), make(Buffer, len(blob))
			err := pullOf(NewLine(), blob, members).Into(t.Context(), got)
			t.Log(name, time.Since(began))
			if took := time.Since(began); err != nil || !bytes.Equal(got, blob) || took > 45*time.Second {
				t.Errorf("%s: got %v after %v", name, err, took)
			}
		})
	}
}

// M3. An honest member sends the model in 7 s. The liars are asked first, and send true bytes at just over a rate that might pass for ample.
func TestLiarsThatSendTrueBytesSlowlyCannotUseUpAHospitalsTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes gigabytes")
	}
	blob := bytes.Repeat([]byte("a model."), 32<<20)
	digests, _ := io.ReadAll(digestsOf(blob).Body)
	got := make(Buffer, len(blob))
	for _, c := range []struct{ liars, burst int }{{1, 430 << 10}, {3, 430 << 10}, {3, 1400 << 10}} {
		synctest.Test(t, func(t *testing.T) {
			var members []*Link
			for i := range 12 {
				member := burster{blob, 4 << 20, 1}
				if i < c.liars {
					member.burst = c.burst
				}
				members = append(members, &Link{Client: &http.Client{Transport: remembering{member, digests}}, URL: "https://member"})
			}
			began := time.Now()
			err := pullOf(NewLine(), blob, members).Into(t.Context(), got)
			t.Log(c, time.Since(began))
			if took := time.Since(began); err != nil || took > 45*time.Second {
				t.Errorf("%v: got %v after %v", c, err, took)
			}
		})
	}
}

// Each liar takes all the time in which an honest member may be reading the model through, and sends nothing.
func TestLiarsThatOnlyPrepareCannotUseUpAHospitalsTimeForTheLargestModel(t *testing.T) {
	if bugtest.StillOpen(t, "F452") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		members := []*Link{new(Link), new(Link), new(Link), new(Link)}
		download := Download{Line: NewLine(), Members: func() []*Link { return members }, Faulty: 3, Size: 1 << 30, Preparing: (1 << 30) * time.Second / checkRate, Held: func() int { return 0 }}
		download.Rest = func(ctx context.Context, member *Link) error {
			if member != members[3] {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		began := time.Now()
		if err := download.Run(t.Context()); err != nil || time.Since(began) > 45*time.Second {
			t.Errorf("got %v after %v, though the honest member takes no time", err, time.Since(began))
		}
	})
}

// remembering is a member that has a blob's digests at hand.
type remembering struct {
	http.RoundTripper
	answer []byte
}

func (m remembering) RoundTrip(r *http.Request) (*http.Response, error) {
	if Offset(r) == DigestsOffset {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(m.answer))}, nil
	}
	return m.RoundTripper.RoundTrip(r)
}
