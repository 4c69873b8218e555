package binning

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var severalTargets = []*wire.Target{
	{Label: "stay", Grid: []float32{-4, 0, 10}, Bins: 5}, target.Numbered(3, 4), {Label: "days", Event: "died", Grid: []float32{1, 2}, Bins: 8},
}

func TestFalseBinsOfALaterTableAreRefused(t *testing.T) {
	tables := target.Tables(severalTargets)
	each := make([]*wire.Bins, len(tables))
	for i, table := range tables {
		if table.HasBins() {
			each[i] = placeholders(table.Target)
		}
	}
	good := Join(tables, each)
	good.Tied = []uint32{1, 24}
	if all := must(All(tables, good)); !slices.Equal(all[0].Edges, []float32{-3, -1, 2.5, 7.5}) || all[1] != nil || !slices.Equal(all[5].Tied, []uint32{7}) {
		t.Errorf("got %+v and %+v", all[0], all[5])
	}
	for says, spoil := range map[string]func(b *wire.Bins){
		"give 20 edges and 25 risks":              func(b *wire.Bins) { b.Risks = b.Risks[1:] },
		"numbers from 0 to 24":                    func(b *wire.Bins) { b.Tied[1] = 25 },
		"for label=0, the edges":                  func(b *wire.Bins) { b.Edges[4] = -0.5 },
		"for days, the edges":                     func(b *wire.Bins) { b.Edges[19] = float32(math.Inf(1)) },
		"for days, the risk of bin 7":             func(b *wire.Bins) { b.Risks[24] = 0 },
		"for stay, the risk of bin 0 is -Inf":     func(b *wire.Bins) { b.Risks[0] = float32(math.Inf(-1)) },
		"for stay, the edges of the bins must be": func(b *wire.Bins) { b.Edges[0] = float32(math.NaN()) },
	} {
		bins := proto.CloneOf(good)
		spoil(bins)
		if _, err := All(tables, bins); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, got %v", says, err)
		}
	}
}
