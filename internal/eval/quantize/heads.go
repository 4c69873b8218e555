package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A head is what decides a record's outcome in one table. It becomes an [intmodel.Head].
type head struct {
	// One for each class. With two classes, only the margin by which class 1 leads, and for a number, only that.
	scores []form
	ranks  []int // of the classes in a tie, or nil if that goes to the first
	link   stepmodel.Link
	// tolerance is how much of a score counts as much as 1 in a logit does, in the limits of drift.
	tolerance float64
	// isMargin means that its one score decides between two classes, at 0.
	isMargin bool

	first int     // the unit of its first score, once those have been added
	step  float64 // the real number that 1 stands for in a score, once those have been rounded
}

// readOutputs sets the network's heads. It reads the outputs as [readout.Predict] does.
func (t *tracer) readOutputs(errorScales []*wire.Scale) {
	outputs := t.model.Outputs
	label, scores := t.tensors[outputs.Label].elements, t.tensors[outputs.Scores].elements
	if scores == nil && (label == nil || outputs.Heads[0].AgainstRest) {
		t.fail(errors.New("its outputs are constants, which do not depend on the record"))
		return
	}
	for i, h := range outputs.Heads {
		own := scores
		if len(outputs.Heads) > 1 {
			own, scores = scores[:h.Width()], scores[h.Width():]
		}
		if i < len(errorScales) && errorScales[i] != nil {
			t.heads = append(t.heads, t.headOnScale(own[0], errorScales[i]))
			continue
		}
		if h.Classes == 0 {
			t.heads = append(t.heads, t.numberHead(own[0], h))
			continue
		}
		t.heads = append(t.heads, t.classHead(label, own, h))
		if h.AgainstRest {
			t.heads = append(t.heads, t.headsAgainstRest(own)...)
		}
	}
}

func (t *tracer) numberHead(e element, wanted model.Head) head {
	switch e.kind {
	case sigmoid:
		return headOf(e.form, stepmodel.Logistic)
	case exponential:
		return headOf(e.form, stepmodel.Exponential)
	}
	h := headOf(t.number(e), stepmodel.Identity)
	h.tolerance = max(float64(wanted.Range)/8, 1) // logits mostly lie within ±4
	return h
}

func headOf(score form, curve stepmodel.Curve) head {
	return head{scores: []form{score}, link: stepmodel.Link{Slope: 1, Curve: curve}, tolerance: 1}
}

// curveOfRisk takes whether a score is a risk's logit, or the risk itself.
func curveOfRisk(logit bool) stepmodel.Curve {
	if logit {
		return stepmodel.Logistic
	}
	return stepmodel.Held
}

// integer gives a head with one score the cut at which the model's own label changes.
func (h *head) integer() intmodel.Head {
	switch {
	case len(h.scores) > 1:
		return intmodel.Head{Scores: len(h.scores)}
	case h.ranks != nil: // a tie goes to class 1
		return intmodel.Head{Scores: 1, Cuts: []int64{-1}, Negative: 1}
	}
	return intmodel.Head{Scores: 1, Cuts: []int64{0}, Negative: 1}
}

func (t *tracer) classHead(label, scores []element, wanted model.Head) head {
	h := head{tolerance: 1}
	switch {
	case label != nil && label[0].test != nil && (scores == nil || label[0].among == nil):
		h.scores = []form{constantForm(0.5), t.number(label[0])}
	case label != nil:
		h.scores, h.ranks = label[0].among, label[0].ranks
	case len(scores) == 1:
		h.scores = t.contest(constantElement(0.5), scores[0])
	default:
		h.scores = t.ordered(scores)
	}
	switch {
	case len(h.scores) != wanted.Classes:
		t.fail(errors.New("its label is not the greatest of a score for each class"))
	case len(h.scores) == 2:
		h.scores, h.isMargin = []form{t.minus(h.scores[1], h.scores[0])}, true
		if scores != nil {
			t.setRisk(&h, scores)
		}
	}
	return h
}

// headsAgainstRest returns a head for the risk of each of three or more classes. A probability is that risk itself.
// For a softmax, the risk's logit is the class's own, less the logarithm of the sum of the others' exponentials.
func (t *tracer) headsAgainstRest(scores []element) (heads []head) {
	var forms []form
	probabilities := false
	if first := scores[0]; first.isLogit && !slices.ContainsFunc(scores, func(e element) bool { return e.from != first.from }) {
		forms = t.ordered(scores)
	} else {
		forms = t.numbers(tensor{shape: []int{len(scores)}, elements: scores})
		probabilities = t.areProbabilities(forms)
	}
	if t.err != nil {
		return nil
	}
	if !probabilities {
		others := t.logSumsOfOthers(forms)
		for class := range forms {
			forms[class] = t.minus(forms[class], others[class])
		}
	}
	return lists.Map(forms, func(f form) head { return headOf(f, curveOfRisk(!probabilities)) })
}

// areProbabilities reports whether some forms add up to 1 for every record, and are never negative. It can tell that
// of forests' sums. It fails where that may hold for many records but not for all, since the file is then read both ways.
func (t *tracer) areProbabilities(forms []form) bool {
	total := t.combine(forms, slices.Repeat([]float64{1}, len(forms)))
	totals, leastLeaf, ofForests := t.overLeaves(total)
	positive := leastLeaf >= 0 && !slices.ContainsFunc(forms, func(f form) bool {
		return f.bias < 0 || slices.ContainsFunc(f.terms, func(t term) bool { return t.weight < 0 })
	})
	isOne := max(1-totals.least, totals.most-1) <= probabilitySlack
	mayBeOne := totals.least-1 <= model.RoundedSlack && 1-totals.most <= model.RoundedSlack
	switch {
	case ofForests && positive && isOne:
		return true
	case ofForests && (isOne || (positive && mayBeOne)), t.staysNearOne(total):
		t.fail(errors.New("its scores nearly add up to 1, or do for some records, so they could be probabilities or logits; end it with a Softmax"))
	}
	return false
}

type extent struct{ least, most float64 }

// overLeaves returns the bounds of a form of nothing but forests' sums, and their least leaf. For any other form, ok is false.
func (n *network) overLeaves(total form) (bounds extent, leastLeaf float64, ok bool) {
	bounds = extent{total.bias, total.bias}
	for terms := total.terms; len(terms) > 0; {
		f := n.units[terms[0].unit].forest
		if f == nil {
			return extent{}, 0, false
		}
		weights := make([]float64, f.width)
		for ; len(terms) > 0 && n.units[terms[0].unit].forest == f; terms = terms[1:] {
			weights[terms[0].unit-f.first] = terms[0].weight
		}
		for _, tree := range f.trees {
			var sums []float64
			for leaf := range slices.Chunk(tree.leaves, tree.width) {
				sum := 0.0
				for j, value := range leaf {
					sum, leastLeaf = sum+float64(weights[tree.first+j]*value), min(leastLeaf, value)
				}
				sums = append(sums, sum)
			}
			bounds = extent{bounds.least + slices.Min(sums), bounds.most + slices.Max(sums)}
		}
	}
	return bounds, leastLeaf, len(total.terms) > 0
}

// A logSum is the logarithm of the sum of some forms' exponentials, with the same for each half of them.
type logSum struct {
	form
	halves [2]*logSum
}

// logSumsOfOthers returns, for each of at least two forms, the logarithm of the sum of the others' exponentials.
// It adds them up in a binary tree and comes down that again, which takes under three additions for each.
func (n *network) logSumsOfOthers(forms []form) (others []form) {
	var up func(forms []form) *logSum
	up = func(forms []form) *logSum {
		if len(forms) == 1 {
			return &logSum{form: forms[0]}
		}
		left, right := up(forms[:len(forms)/2]), up(forms[len(forms)/2:])
		return &logSum{n.logAdd(left.form, right.form), [2]*logSum{left, right}}
	}
	var down func(inside *logSum, outside form)
	down = func(inside *logSum, outside form) {
		if inside.halves[0] == nil {
			others = append(others, outside)
			return
		}
		down(inside.halves[0], n.logAdd(outside, inside.halves[1].form))
		down(inside.halves[1], n.logAdd(outside, inside.halves[0].form))
	}
	left, right := up(forms[:len(forms)/2]), up(forms[len(forms)/2:])
	down(left, right.form)
	down(right, left.form)
	return others
}

// logAdd returns log(exp(a) + exp(b)), which is the greater of the two, plus a bump where they are near each other.
func (n *network) logAdd(a, b form) form {
	const bumpBits = 13
	difference := n.minus(a, b)
	positive, bump := n.relu(difference), n.curved(bumpCurve, difference)
	return n.plus(n.plus(b, positive), n.add(unit{kind: intmodel.Linear, sum: bump, size: bump.size, bits: bumpBits}))
}

func bump(x float64) float64 { return math.Log1p(math.Exp(-math.Abs(x))) }
