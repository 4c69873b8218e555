package link

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A sender answers every call with a blob, at so many bytes a second.
type sender struct {
	blob []byte
	rate int
}

func (s sender) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for rest := wire.Encode(&wire.Blob{Data: s.blob}); len(rest) > 0 && r.Context().Err() == nil; time.Sleep(time.Second) {
			n, _ := w.Write(rest[:min(len(rest), s.rate)])
			rest = rest[n:]
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAPullPassesOverLiarsAndSettlesForASlowLink(t *testing.T) {
	blob := bytes.Repeat([]byte("model"), 4<<20)
	other := append([]byte("M"), blob[1:]...)
	for name, c := range map[string]struct {
		senders []sender
		within  time.Duration // 0 if it must fail
	}{
		"after other bytes, too few and too many": {[]sender{{other, 1 << 30}, {blob[1:], 1 << 30}, {append(other, 0), 1 << 30}, {blob, 1 << 30}}, time.Second},
		"after three that trickle":                {[]sender{{blob, 1}, {blob, 1 << 10}, {blob, 64 << 10}, {blob, 1 << 30}}, 20 * time.Second},
		"on a slow link":                          {[]sender{{blob, 100 << 10}, {blob, 100 << 10}}, 5 * time.Minute},
		"from nobody":                             {[]sender{{other, 1 << 30}, {blob, 1}}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var members []*Link
			for _, s := range c.senders {
				members = append(members, &Link{Client: &http.Client{Transport: s}, URL: "https://member"})
			}
			began, got := time.Now(), make(Buffer, len(blob))
			err := Pull{Request: new(wire.Empty), Size: len(blob), Hash: wire.Hash(blob)}.From(t.Context(), members, got)
			if (err == nil) != (c.within > 0) || (err == nil && (!bytes.Equal(got, blob) || time.Since(began) > c.within)) {
				t.Errorf("%s: got %v after %v", name, err, time.Since(began))
			}
			time.Sleep(2 * time.Second) // for the senders to end
		})
	}
}
