package mesh

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A holder changes each page of blobs that it is asked for.
type holder struct {
	wireconnect.PublicServiceClient
	blobs  [][]byte
	change func([][]byte) [][]byte
	asked  []int // how many hashes each call named
}

func (h *holder) GetEvidence(_ context.Context, request *wire.EvidenceRequest) (*wire.Blob, error) {
	hashes := append([][]byte{request.Hash}, request.More...)
	page := h.change(lists.Map(hashes, func(hash []byte) []byte {
		return h.blobs[slices.IndexFunc(h.blobs, func(blob []byte) bool { return slices.Equal(wire.Hash(blob), hash) })]
	}))
	h.asked = append(h.asked, len(hashes))
	return &wire.Blob{Data: page[0], More: page[1:]}, nil
}

func TestAPageOfEvidenceKeepsOnlyTrueBlobsAndAsksTheNextPeerForTheRest(t *testing.T) {
	whole := func(page [][]byte) [][]byte { return page }
	lacksFirst := func(page [][]byte) [][]byte { return append([][]byte{nil}, page[1:]...) }
	for name, c := range map[string]struct {
		size          int
		first, second func([][]byte) [][]byte
		asked         string
		kept, deniers int
	}{
		"honest":                 {10, whole, whole, "[4] []", 4, 0},
		"one lacks a blob":       {10, lacksFirst, whole, "[4] [1]", 4, 0},
		"both lack it":           {10, lacksFirst, lacksFirst, "[4] [1]", 3, 2},
		"out of order":           {10, func(page [][]byte) [][]byte { return slices.Concat(page[1:], page[:1]) }, whole, "[4] [4]", 4, 0},
		"more than asked":        {10, func(page [][]byte) [][]byte { return append(page, []byte("junk")) }, whole, "[4] []", 4, 0},
		"doled out":              {10, func(page [][]byte) [][]byte { return page[:1] }, whole, "[4] [3]", 4, 0},
		"in pages that are full": {wire.FullReportsBytes, func(page [][]byte) [][]byte { return page[:1] }, whole, "[4 3 2 1] []", 4, 0},
	} {
		var (
			blobs [][]byte
			kept  [][]byte
			mu    sync.Mutex
		)
		for n := range byte(4) {
			blobs = append(blobs, slices.Repeat([]byte{n}, c.size))
		}
		first, second := &holder{blobs: blobs, change: c.first}, &holder{blobs: blobs, change: c.second}
		m := &Mesh{line: link.NewLine(), current: []*peer{{id: 1, public: first}, {id: 2, public: second}}}
		synctest.Test(t, func(t *testing.T) { // in whose time no peer is late
			err := m.FetchEvidence(t.Context(), nil, lists.Map(blobs, wire.Hash), []uint32{1}, func(came ...[]byte) error {
				mu.Lock()
				defer mu.Unlock()
				kept = append(kept, came...)
				return nil
			})
			isFalse := func(blob []byte) bool {
				return !slices.ContainsFunc(blobs, func(b []byte) bool { return slices.Equal(b, blob) })
			}
			if asked := fmt.Sprint(first.asked, second.asked); asked != c.asked || len(kept) != c.kept || slices.ContainsFunc(kept, isFalse) || len(link.Deniers(err)) != c.deniers || (err == nil) != (c.kept == 4) {
				t.Errorf("%s: it asked for %s, and kept %d: %v", name, asked, len(kept), err)
			}
		})
	}
}
