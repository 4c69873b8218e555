package binning

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var severalTargets = []*wire.Target{
	{Label: "stay", Grid: []float32{-4, 0, 10}, Bins: 5}, target.Numbered(3, 4), {Label: "days", Event: "died", Grid: []float32{1, 2}, Bins: 8},
}

func TestAnyPredictionsGiveBinsThatHoldThem(t *testing.T) {
	tables := target.Tables(severalTargets)
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.OneOf(rapid.Float32(), rapid.Float32Range(-3, 3), rapid.SampledFrom([]float32{0, float32(math.Copysign(0, -1)), 1}))
		predictions := rapid.SliceOfN(number, 1, 60).Draw(t, "predictions")
		var each []*wire.Bins
		for _, table := range tables {
			each = append(each, Fit(table, false, predictions))
		}
		all, err := All(tables, Join(tables, each))
		if err != nil {
			t.Fatal(err)
		}
		for _, bins := range []*Bins{all[0], all[5]} {
			for _, x := range slices.Concat(predictions, bins.Edges) {
				if want, _ := slices.BinarySearch(bins.Edges, x); bins.Of(x, 0) != want {
					t.Fatalf("%v is in bin %d of %v", x, bins.Of(x, 0), bins.Edges)
				}
			}
		}
	})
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
