package opening

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/halving"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// This file sends a(x) by halving it. That vector is uniform whatever the secrets are, so variable time shows nothing.

// answerShape returns how often the answer is halved, and how many entries are then left.
func answerShape(width int, halved bool) (rounds, left int) {
	if !halved {
		return 0, width / Blocks(width)
	}
	return halving.Shape(width / Blocks(width))
}

// sendAnswer takes a(x), and ξ·b(x). It returns what the halvings leave of the generators.
func sendAnswer(workers parallel.Pool, w *tape.Writer, width int, x *group.Scalar, a, b []group.Scalar) ([]group.Point, error) {
	rounds, _ := answerShape(width, true)
	k := Blocks(width)
	g, all, powers := make(generators, len(a)), pedersen.Generators(width), scalars.Powers(x, k)
	if err := workers.Split(len(g), Word/2, func(from, to int) {
		group.VarTimeCombine(g[from:to], powers, all[from/Word*k*Word+from%Word:], Word)
	}); err != nil {
		return nil, err
	}
	group.VarTimeNormalise(g)
	w.Vector("answer", halving.Prove(a, b, &g, rounds, func(sent []group.Point) *group.Scalar {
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

// readAnswer adds the rounds' points to e, and returns their challenges and what is left of a(x).
func readAnswer(r *tape.Reader, e *pedersen.Equation, width int, halved bool) (challenges, left []group.Scalar) {
	rounds, n := answerShape(width, halved)
	sent := make([]group.Point, 0, 2*rounds)
	for range rounds {
		sent = append(sent, r.Points("halves", 2)...)
		challenges = append(challenges, *r.Challenge("h"))
	}
	e.AddAll(scalars.One(), halving.Weights(challenges), sent)
	return challenges, r.Scalars("answer", n)
}
