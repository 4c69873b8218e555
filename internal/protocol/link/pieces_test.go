package link

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A pager answers with the pieces that are asked for, and breaks off after so many bytes.
type pager struct {
	pieces [][]byte
	most   int
	sent   *bytes.Buffer
}

func (p pager) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	request, _ := wire.Decode[wire.ReportsRequest](body)
	page := new(wire.Reports)
	for _, place := range request.Places {
		page.Reports = append(page.Reports, p.pieces[place])
	}
	page.Reports[0] = page.Reports[0][Offset(r):]
	answer := wire.Encode(page)
	answer = answer[:min(len(answer), p.most)]
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(io.MultiReader(io.TeeReader(bytes.NewReader(answer), p.sent), iotest.ErrReader(io.ErrUnexpectedEOF)))}, nil
}

func TestPiecesGoOnFromTheSameByteWhoeverSendsThem(t *testing.T) {
	const size = 1 << 20
	var good, bad, hashes [][]byte
	for i := range byte(5) {
		good, bad = append(good, bytes.Repeat([]byte{i}, size)), append(bad, bytes.Repeat([]byte{^i}, size))
		hashes = append(hashes, wire.Hash(good[i]))
	}
	for name, c := range map[string]struct {
		pagers []pager
		wasted int
	}{
		"no connection lasts for a piece": {[]pager{{pieces: good, most: size / 3}}, 0},
		"a liar sends a false start":      {[]pager{{pieces: bad, most: size / 3}, {pieces: good, most: 9 * size}}, size},
		"a liar sends them all":           {[]pager{{pieces: bad, most: size + 4}, {pieces: good, most: 9 * size}}, size},
	} {
		synctest.Test(t, func(t *testing.T) {
			var (
				members []*Link
				pieces  Pieces
				sent    bytes.Buffer
			)
			for _, p := range c.pagers {
				p.sent = &sent
				members = append(members, &Link{Client: &http.Client{Transport: p}, URL: "https://member"})
			}
			rest := func(ctx context.Context, member *Link) error {
				return pieces.From(ctx, member, "", hashes, func(places []int) proto.Message {
					request := new(wire.ReportsRequest)
					for _, place := range places {
						request.Places = append(request.Places, uint32(place))
					}
					return request
				})
			}
			err := Download{Line: NewLine(), Members: func() []*Link { return members }, Faulty: 1, Rest: rest, Held: pieces.Held}.Run(t.Context())
			if got, _ := pieces.Get(hashes); !slices.EqualFunc(got, good, bytes.Equal) || sent.Len() > 5*size+c.wasted+8<<10 {
				t.Errorf("%s: %v, after %d bytes", name, err, sent.Len())
			}
		})
	}
}

func FuzzAPageGivesOnlyTruePieces(f *testing.F) {
	want := [][]byte{[]byte("one"), {}, []byte("three")}
	hashes := [][]byte{wire.Hash(want[0]), wire.Hash(want[1]), wire.Hash(want[2])}
	f.Add(wire.Encode(&wire.Reports{Reports: want}))
	f.Add(wire.Encode(&wire.Reports{Reports: want[:1]}))
	f.Add(bytes.Repeat([]byte{0xfa}, 20))
	f.Fuzz(func(t *testing.T, page []byte) {
		var pieces Pieces
		err := pieces.ReadPage(bufio.NewReader(bytes.NewReader(page)), hashes)
		got, missing := pieces.Get(hashes)
		if (err == nil) != (len(missing) == 0) || !slices.EqualFunc(got[:len(got)-len(missing)], want[:len(got)-len(missing)], bytes.Equal) {
			t.Errorf("got %q, and %v", got, err)
		}
	})
}
