package board

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// drawnTarget has truths from 0 to 1,000.
func drawnTarget(r *rand.Rand) *wire.Target {
	kind, size := r.IntN(5), []int{8, 16, 24, 32, 48}[r.IntN(5)]
	if kind < 2 {
		return target.Numbered(2+kind, size)
	}
	t := &wire.Target{Bins: uint32(size), Resolution: float32(r.IntN(2)), Heaped: r.IntN(4) == 0, Clipped: kind > 2 && size < 32}
	if kind == 2 {
		t.Event, size = "died", 4+r.IntN(36)
	}
	for i := range size {
		t.Grid = append(t.Grid, float32(1000*i/(size-1)))
	}
	return t
}

// drawnBins are even over some of the predictions. Some are marked as tied, or reach far past the truths.
func drawnBins(r *rand.Rand, t target.Table) *wire.Bins {
	var edges []float32
	width := []int{1000, 1000, 1400, 300}[r.IntN(4)]
	for i := 1; i < t.Columns; i++ {
		edges = append(edges, float32(500+width*(2*i-t.Columns)/(2*t.Columns)))
	}
	bins := &wire.Bins{Edges: edges}
	if t.Kind == target.Risk {
		for i := range edges {
			edges[i] = (edges[i] + 250) / 1500
		}
		bins = binning.Between(edges...)
	} else {
		if r.IntN(3) > 0 {
			edges[0], edges[len(edges)-1] = -400, 1400
		}
		for i := range t.Columns {
			bins.Risks = append(bins.Risks, (edges[max(i-1, 0)]+edges[min(i, len(edges)-1)]+float32(min(i, 1)))/2)
		}
	}
	for bin, share := 0, r.IntN(3); bin < t.Columns; bin++ {
		if r.IntN(2) < share {
			bins.Tied = append(bins.Tied, uint32(bin))
		}
	}
	return bins
}

// drawnRow counts a model that knows the truth but for a miss of some size.
func drawnRow(r *rand.Rand, spec *wire.ChallengeSpec, records int) *wire.Row {
	tables, each := target.Tables(spec.Targets), []*wire.Bins{}
	for _, t := range tables {
		each = append(each, drawnBins(r, t))
	}
	row := &wire.Row{Cohort: []uint32{0}, Bins: binning.Join(tables, each), Sampling: &wire.Sampling{Stride: 2, RareStride: 2}}
	row.Bins.Tied = nil
	first := 0
	for i, t := range tables {
		for j := 0; t.HasBins() && j < t.Columns; j, first = j+1, first+1 {
			if slices.Contains(each[i].Tied, uint32(j)) {
				row.Bins.Tied = append(row.Bins.Tied, uint32(first))
			}
		}
	}
	var kinds, classes []int
	var risks []float32
	miss := []int{10, 100, 300, 600, 3000}[r.IntN(5)]
	for range records {
		truth := r.IntN(501) + r.IntN(501)
		guess := truth + r.IntN(miss) - r.IntN(miss)
		for _, t := range tables {
			classOf := func(x int) int { return t.Row(min(max(x, 0), 999) * len(t.Classes) / 1000) }
			kind, class, risk := classOf(truth), classOf(guess), float32(guess)
			switch t.Kind {
			case target.Survival:
				kind = target.Outcome(t.Target, float32(1000-truth), r.IntN(3) > 0)
			case target.Number:
				kind, _ = target.Nearest(t.Grid, float32(truth))
			default:
				risk = min(max((risk+250)/1500, 0), 1)
			}
			kinds, classes, risks = append(kinds, kind), append(classes, class), append(risks, risk)
		}
	}
	layout := lt.Must(form.LayoutWith(spec, row.Bins))
	row.Counts = lt.Must(layout.Count(kinds, classes, risks))
	if spec.Noise != nil {
		width := privacy.Width(1<<(1+r.IntN(7)) - 1)
		noisy := width.Draw([32]byte{byte(r.Uint32())}, layout.Noised())
		for i, place := range layout.NoisedPlaces() {
			noisy[i] += row.Counts[place]
		}
		row.Counts, row.NoiseWidth = noisy, uint32(width)
	}
	return row
}

// The digest was made by the formulas of version 1 before they were frozen. Never change it.
func TestVersion1KeepsEveryFigureAndRank(t *testing.T) {
	digest, decimals := sha256.New(), regexp.MustCompile(`\d+\.\d{8,}(e-\d+)?`)
	for seed := range uint64(250) {
		r := rand.New(rand.NewPCG(seed, 1))
		spec := new(wire.ChallengeSpec)
		for range 1 + r.IntN(4)/3 {
			spec.Targets = append(spec.Targets, drawnTarget(r))
		}
		if r.IntN(3) == 0 {
			spec.Noise = &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 10, ScoresPerTeam: 10}
		}
		ranking := slices.DeleteFunc(metrics.Of(target.Tables(spec.Targets)), func(m metrics.Metric) bool { return !m.Ranks })
		records := []int{200, 2000, 10_000}[r.IntN(3)]
		spec.RankBy = ranking[r.IntN(len(ranking))].Name
		var scores []*score.Score
		for tally := range uint64(5) {
			row := drawnRow(r, spec, records)
			row.Tally = tally
			scores = append(scores, lt.Must(score.Of(spec, &wire.Panel{Seats: []*wire.Seat{{Records: uint64(records)}}}, row)))
		}
		for _, s := range Rank(scores, spec.RankBy)[0].Scores {
			pinned := []any{s.Tally, s.Rank, s.NotRanked, s.Result, s.Baseline(spec.RankBy)}
			for _, table := range s.Scored() {
				if curves := table.Curves(); curves != nil && table.Figures.AUROC != nil {
					pinned = append(pinned, curves.ROC, curves.Calibration, curves.NetBenefit)
				}
			}
			shown := lt.Must(json.Marshal(pinned))
			digest.Write(decimals.ReplaceAllFunc(shown, func(number []byte) []byte { // processors can differ in the last bits
				return strconv.AppendFloat(nil, lt.Must(strconv.ParseFloat(string(number), 64)), 'f', 7, 64)
			}))
		}
	}
	if got, want := fmt.Sprintf("%x", digest.Sum(nil)), "d6743e83efc9727142e547191fe80c66b751521914e4bf50e5483ade8fb36a73"; got != want {
		t.Errorf("the boards' digest is %s, not %s", got, want)
	}
}
