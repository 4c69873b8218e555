package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func linearClassifier(s step) ([]element, error) {
	if len(s.floats("intercepts")) == 1 {
		return nil, errors.New("it has one row of coefficients for two classes; give each class its own")
	}
	scores, err := linearScores(s)
	if err != nil {
		return nil, err
	}
	return s.classified(formsOf(scores))
}

// classified returns the output of a classifier that is being traced: its label, or its scores.
func (s step) classified(scores []form) ([]element, error) {
	if s.output == s.Output[0] {
		return []element{{kind: class, among: scores}}, nil
	}
	return s.transformed(scores)
}

func (s step) transformed(scores []form) ([]element, error) {
	switch string(s.attribute("post_transform").GetS()) {
	case "SOFTMAX":
		return shares(s.Node, scores)
	case "LOGISTIC":
		return marked(sigmoid, nil, scores), nil
	}
	return marked(linear, nil, scores), nil
}

func marked(k kind, from *onnx.Node, forms []form) []element {
	row := make([]element, len(forms))
	for i, f := range forms {
		row[i] = element{kind: k, form: f, from: from}
	}
	return row
}

func logistic(s step) ([]element, error) {
	forms, err := s.forms(0, s.width)
	return marked(sigmoid, nil, forms), err
}

func softmax(s step) ([]element, error) {
	forms, err := s.forms(0, s.width)
	if err == nil {
		err = s.onLastAxis(-1)
	}
	if err != nil || s.OpType == "LogSoftmax" {
		return marked(logShare, s.Node, forms), err
	}
	return shares(s.Node, forms)
}

// shares returns the softmax of some forms. That of two is the logistic function of their difference.
func shares(from *onnx.Node, forms []form) ([]element, error) {
	if len(forms) != 2 {
		return marked(share, from, forms), nil
	}
	logit, err := forms[1].minus(forms[0])
	return marked(sigmoid, nil, []form{logit.times(-1), logit}), err
}

// normalizer divides probabilities by their sum, which keeps their order.
func normalizer(s step) ([]element, error) {
	row := s.in[0].row
	forms, err := ordered(row)
	switch {
	case err != nil || string(s.attribute("norm").GetS()) != "L1" || row[0].kind != sigmoid && row[0].kind != share:
		return nil, errors.New("it normalises something other than probabilities")
	case complementary(row):
		return row, nil
	}
	return marked(share, s.Node, forms), nil
}

// complementary reports whether a row is two probabilities that add up to 1.
func complementary(row []element) bool {
	return len(row) == 2 && row[0].kind == sigmoid && row[1].kind == sigmoid && row[0].form.opposite(row[1].form)
}

// ordered returns forms that are in the same order of size as a row's elements, for every record.
func ordered(row []element) ([]form, error) {
	if slices.ContainsFunc(row, func(e element) bool { return e.kind == class || e.kind != row[0].kind || e.from != row[0].from }) {
		return nil, errAfterOutputs
	}
	return formsOf(row), nil
}

func argMax(s step) ([]element, error) {
	if err := s.onLastAxis(0); err != nil {
		return nil, err
	}
	if s.attribute("select_last_index").GetI() != 0 {
		return nil, errors.New("it gives a tie to the last class")
	}
	forms, err := ordered(s.in[0].row)
	if err != nil {
		return nil, err
	}
	return []element{{kind: class, among: forms}}, s.spend(16 * len(forms))
}

func greater(a, b element) (element, error) {
	if a.kind == sigmoid && b.isConstant() {
		if b.form.bias != 0.5 {
			return element{}, errors.New("it compares a probability with something other than 0.5; compare the logit, or move the bias")
		}
		return element{kind: class, among: []form{{}, a.form}}, nil
	}
	difference, err := sum(a, b, -1)
	return element{kind: class, among: []form{{}, difference.form}}, err
}

// A network is a model as real numbers: scores that are linear in the features, in one layer of ReLUs,
// or in the leaves of some trees.
type network struct {
	hidden []form
	trees  [][]treeNode
	// One for each class. With two classes, only the margin by which class 1 leads.
	scores []form
	risk   risk
}

// A risk is slope·margin + offset, through the logistic function if it is a logit.
// A slope of 0 means that the risk is the class.
type risk struct {
	slope, offset float64
	logit         bool
}

// network reads the outputs as [model.Outputs.Predict] does.
func (t *tracer) network() (*network, error) {
	var label, scores value
	var err error
	outputs := t.model.Outputs
	if outputs.Label != "" {
		label, err = t.value(outputs.Label)
	}
	if outputs.Scores != "" && err == nil {
		scores, err = t.value(outputs.Scores)
	}
	if err != nil {
		return nil, err
	}
	among, err := contenders(label.row, scores.row)
	if err != nil {
		return nil, err
	}
	if len(among) != outputs.Classes {
		return nil, errors.New("its label is not the greatest of a score for each class")
	}
	n := &network{hidden: t.hidden, trees: t.trees, scores: among}
	if len(among) == 2 {
		if err := n.setMargin(scores.row); err != nil {
			return nil, err
		}
	}
	if n.hidden != nil && n.trees != nil {
		return nil, errors.New("it has both a hidden layer and trees")
	}
	if (n.hidden != nil || n.trees != nil) && slices.ContainsFunc(n.scores, func(f form) bool { return f.layer == featureLayer }) {
		return nil, errShortcut
	}
	return n, nil
}

// contenders returns the forms of which the first greatest is a record's class.
func contenders(label, scores []element) ([]form, error) {
	switch {
	case label != nil:
		return label[0].among, nil
	case len(scores) == 1:
		above, err := greater(scores[0], element{form: form{bias: 0.5}})
		return above.among, err
	}
	return ordered(scores)
}

func (n *network) setMargin(scores []element) error {
	margin, err := n.scores[1].minus(n.scores[0])
	if n.scores = []form{margin}; err != nil || scores == nil {
		return err
	}
	given, logit, err := riskOf(scores)
	if err != nil {
		return err
	}
	if !isFinite(margin.bias) || slices.ContainsFunc(margin.weights, func(w float64) bool { return !isFinite(w) }) {
		return errNotFinite
	}
	// Exporters give the margin itself, or half of it if the two scores are opposites.
	for _, slope := range []float64{1, 0.5} {
		if n.risk = (risk{slope, given.bias - float64(slope*margin.bias), logit}); given.parallel(margin.times(slope)) && isFinite(n.risk.offset) {
			return nil
		}
	}
	return errors.New("its label and its risk do not come from the same score")
}

// riskOf returns the risk that a model's scores stand for, or its logit.
func riskOf(scores []element) (_ form, logit bool, err error) {
	last := scores[len(scores)-1]
	_, err = ordered(scores)
	switch {
	case err != nil:
	case len(scores) == 1 && (last.kind == linear || last.kind == sigmoid), complementary(scores):
		return last.form, last.kind == sigmoid, nil
	case len(scores) == 2 && last.kind == linear && last.form.opposite(scores[0].form.plus(-1)):
		return last.form, false, nil
	case len(scores) == 2 && (last.kind == linear || last.kind == logShare):
		difference, err := last.form.minus(scores[0].form)
		return difference, true, err
	}
	return form{}, false, errors.New("its scores are not two logits, two probabilities that add up to 1, or one risk")
}

func isFinite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }
