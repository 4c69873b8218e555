package openingprover

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/halving/halvingprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// sendAnswer takes a(x), and ξ·b(x). It returns what the halvings leave of the generators.
func sendAnswer(workers parallel.Pool, w *tape.Writer, width int, x *group.Scalar, a, b []group.Scalar) ([]group.Point, error) {
	rounds, _ := opening.AnswerShape(width, true)
	k := opening.Blocks(width)
	g, all, powers := make(generators, len(a)), pedersen.Generators(width), scalars.Powers(x, k)
	if err := workers.Split(len(g), opening.Word/2, func(from, to int) {
		group.VarTimeCombine(g[from:to], powers, all[from/opening.Word*k*opening.Word+from%opening.Word:], opening.Word)
	}); err != nil {
		return nil, err
	}
	group.VarTimeNormalise(g)
	w.Vector("answer", halvingprover.Prove(a, b, &g, rounds, func(sent []group.Point) *group.Scalar {
		w.Points("halves", sent...)
		return w.Challenge("h")
	}))
	return g, nil
}

// generators depend on x, so they have no tables.
type generators []group.Point

func (g *generators) Commit(whole, second, onU []group.Scalar) []group.Point {
	sums := make([]group.Point, 2)
	for n, factors := range [][]group.Scalar{whole, second} {
		var terms group.Terms
		terms.AddAll(scalars.One(), factors, (*g)[len(*g)-len(factors):])
		terms.Add(&onU[n], pedersen.U)
		sums[n].VarTimeSum(&terms)
	}
	return sums
}

func (g *generators) Halve(s *group.Scalar) {
	halved := make(generators, len(*g)/2)
	group.VarTimeCombine(halved, []group.Scalar{*scalars.One(), *s}, *g, len(halved))
	group.VarTimeNormalise(halved)
	*g = halved
}
