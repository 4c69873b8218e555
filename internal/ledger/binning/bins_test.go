package binning

import (
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var nan, inf = float32(math.NaN()), float32(math.Inf(1))

func TestARecordsBin(t *testing.T) {
	eighths := Between(0.125, 0.25, 0.375, 0.5, 0.625, 0.75, 0.875)
	byLabel := must(New(&wire.Target{Bins: 8}, eighths))
	clinical := must(New(&wire.Target{Bins: 8, Threshold: 0.125}, eighths))
	for _, c := range []struct {
		risk     float32
		want     [2]int // by the model's label
		clinical int
	}{
		{0, [2]int{0, 4}, 0}, {0.125, [2]int{0, 4}, 0}, {math.Nextafter32(0.125, 1), [2]int{1, 4}, 1},
		{0.5, [2]int{3, 4}, 3}, {0.625, [2]int{3, 4}, 4}, {0.63, [2]int{3, 5}, 5}, {1, [2]int{3, 7}, 7},
		{-3, [2]int{0, 4}, 0}, {1e30, [2]int{3, 7}, 7}, {-inf, [2]int{0, 4}, 0}, {inf, [2]int{3, 7}, 7}, {nan, [2]int{3, 4}, 0},
	} {
		for label := range 2 {
			if got := byLabel.Of(c.risk, label); got != c.want[label] || byLabel.Class(got) != label {
				t.Errorf("risk %v with label %d is in bin %d, want %d", c.risk, label, got, c.want[label])
			}
			if got := clinical.Of(c.risk, label); got != c.clinical || (clinical.Class(got) == 1) != (c.risk > 0.125) {
				t.Errorf("under a clinical threshold, risk %v with label %d is in bin %d, want %d", c.risk, label, got, c.clinical)
			}
		}
	}
}

func TestPlaceholderBinsFitEveryChallenge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spec := &wire.Target{Bins: 2 * rapid.Uint32Range(1, Max/2).Draw(t, "half"), Threshold: rapid.Float32Range(1e-30, 0.9999).Draw(t, "threshold")}
		b, err := New(spec, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, risk := range slices.Concat(b.Edges, b.Risks, []float32{rapid.Float32Range(0, 1).Draw(t, "risk")}) {
			if want, _ := slices.BinarySearch(b.Edges, risk); b.Of(risk, 0) != want {
				t.Fatalf("risk %v is in bin %d, want %d", risk, b.Of(risk, 0), want)
			}
		}
	})
}

func TestFalseBinsAreRefused(t *testing.T) {
	for _, c := range []struct {
		says  string
		spoil func(*wire.Bins)
	}{
		{"give 3 edges and 4 risks", func(b *wire.Bins) { b.Edges = b.Edges[1:] }},
		{"give 3 edges and 4 risks", func(b *wire.Bins) { b.Risks = nil }},
		{"must rise", func(b *wire.Bins) { b.Edges[0] = b.Edges[1] }},
		{"must rise", func(b *wire.Bins) { b.Edges[0] = float32(math.Copysign(0, -1)) }},
		{"must rise", func(b *wire.Bins) { b.Edges[0] = nan }},
		{"must rise", func(b *wire.Bins) { b.Edges[2] = 1 }},
		{"must be one of the edges", func(b *wire.Bins) { b.Edges[1] = 0.49 }},
		{"outside that bin", func(b *wire.Bins) { b.Risks[1] = b.Edges[0] }},
		{"outside that bin", func(b *wire.Bins) { b.Risks[1] = 0.51 }},
		{"outside that bin", func(b *wire.Bins) { b.Risks[0] = -0.01 }},
		{"outside that bin", func(b *wire.Bins) { b.Risks[3] = 1.01 }},
		{"outside that bin", func(b *wire.Bins) { b.Risks[2] = nan }},
		{"tied bins", func(b *wire.Bins) { b.Tied = []uint32{4} }},
		{"tied bins", func(b *wire.Bins) { b.Tied = []uint32{1, 1} }},
	} {
		given := &wire.Bins{Edges: []float32{0.01, 0.5, 0.9}, Risks: []float32{0, 0.5, 0.6, 1}, Tied: []uint32{0, 3}}
		must(New(&wire.Target{Bins: 4}, given))
		c.spoil(given)
		if _, err := New(&wire.Target{Bins: 4}, given); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%v: want %q, got %v", given, c.says, err)
		}
	}
	if _, err := New(&wire.Target{}, Between(0.5)); err == nil {
		t.Error("a challenge with no histogram took bins")
	}
}

func TestLogIsTheLogarithm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := rapid.Float64Range(1e-45, 1e9).Draw(t, "x")
		if got, want := Log(x), math.Log(x); !(math.Abs(got-want) <= 1e-15*max(1, math.Abs(want))) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
