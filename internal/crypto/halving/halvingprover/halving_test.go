package halvingprover

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/halving"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

var pointU = group.FixedPoint("test/U")

// plain works out its generators in each round.
type plain []group.Point

func commit(f []group.Scalar, g []group.Point, onU *group.Scalar) group.Point {
	return *new(group.Point).VarTimeMultiScalarMult(append(slices.Clip(f), *onU), append(slices.Clip(g), *pointU))
}

func (g *plain) Commit(whole, second, onU []group.Scalar) []group.Point {
	return []group.Point{commit(whole, *g, &onU[0]), commit(second, (*g)[len(second):], &onU[1])}
}

func (g *plain) Halve(s *group.Scalar) {
	halved := make(plain, len(*g)/2)
	for i := range halved {
		halved[i].Add(&(*g)[i], new(group.Point).ScalarMult(s, &(*g)[len(halved)+i]))
	}
	*g = halved
}

func TestTheRoundsLeadFromThePointToWhatIsLeft(t *testing.T) {
	for n, want := range map[int][2]int{1: {0, 1}, 12: {0, 12}, 13: {1, 7}, 24: {1, 12}, 25: {2, 7}, 64: {3, 8}, 134: {4, 9}} {
		rounds, entries := halving.Shape(n)
		if [2]int{rounds, entries} != want {
			t.Fatalf("%d entries: %d rounds leave %d", n, rounds, entries)
		}
		f, g := scalars.Random(entries<<rounds), group.NewGenerators("test/g").Points(entries<<rounds)
		for _, b := range [][]group.Scalar{f, scalars.Random(len(f))} {
			var sent []group.Point
			challenges := scalars.Random(rounds)
			left := Prove(f, b, new(plain(g)), rounds, func(points []group.Point) *group.Scalar {
				sent = append(sent, points...)
				return &challenges[len(sent)/2-1]
			})
			spread := halving.Spread(challenges, left)
			got := new(group.Point).VarTimeMultiScalarMult(halving.Weights(challenges), sent)
			if !got.Add(got, new(commit(f, g, scalars.Dot(f, b)))).Equal(new(commit(spread, g, scalars.Dot(spread, b)))) {
				t.Errorf("%d entries: the last equation is false", n)
			}
			if scalars.Dot(spread, f).Equal(scalars.Dot(left, left)) != 1 {
				t.Errorf("%d entries: something else is left than of f", n)
			}
		}
	}
}
