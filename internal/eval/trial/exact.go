package trial

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// farOff is the gap in AUROC, between what would be published and the exact figure, that stops a submission.
	farOff = 0.01
	// mostTies does the same without labels. It is the share of all pairs of records that the model
	// puts in order, and that would be counted as tied. For a fair model, it costs about farOff.
	mostTies = 0.05
)

// Exact is the figures of a model's own outputs, with no bins and no rounding, by scikit-learn's definitions.
type Exact struct {
	AUROC            float64 `json:"auroc"`
	AveragePrecision float64 `json:"average_precision"`
	// Brier is nil if the outputs are not risks from 0 to 1.
	Brier *float64 `json:"brier"`
}

// asCounted returns the risks after each has moved to its label's side of one half, where the label decides.
func asCounted(spec *wire.ChallengeSpec, own answers) []float32 {
	risks := slices.Clone(own.risks)
	for i, class := range own.classes {
		switch {
		case spec.Threshold != 0:
		case class == 0:
			risks[i] = min(risks[i], 0.5)
		default:
			risks[i] = max(risks[i], math.Nextafter32(0.5, 1))
		}
	}
	return risks
}

// rawOutputs returns each record's risk as the model gave it. A single score is held between 0 and 1
// before it leaves the sandbox, so if any may have been, the model runs again with its score squeezed
// into that range by a step that can be undone.
func rawOutputs(ctx context.Context, m *model.Model, set *records.Set, predictions []model.Prediction, risks []float32) ([]float64, error) {
	outputs := widen(risks)
	held := func(p model.Prediction) bool { return !p.Failed && (p.Risk == 0 || p.Risk == 1) }
	if m.Outputs.Width != 1 || !slices.ContainsFunc(predictions, held) {
		return outputs, nil
	}
	const squeeze = 0x1p-24
	var file onnx.Model
	if err := proto.Unmarshal(m.Runnable(), &file); err != nil {
		return nil, err
	}
	g, score := file.Graph, m.Outputs.Scores
	for _, step := range []struct {
		op string
		by float64
	}{{"Mul", squeeze}, {"Add", 0.5}} {
		constant := onnx.NewTensor([]float64{step.by})
		constant.Name = score + " by"
		g.Initializer = append(g.Initializer, constant)
		g.Node = append(g.Node, &onnx.Node{OpType: step.op, Input: []string{score, constant.Name}, Output: []string{score + " " + step.op}})
		score += " " + step.op
	}
	g.Output = []*onnx.Value{onnx.Batched(score, onnx.DataType_DOUBLE, 1)}
	squeezed, err := model.Admit(file.Bytes(), model.Task{Shape: m.Shape, Classes: 2, MaxBytes: math.MaxInt32, MaxCost: 2*m.Cost + model.DefaultMaxCost})
	if err != nil {
		return nil, fmt.Errorf("reading the model's raw score: %w", err)
	}
	again, err := predict(ctx, squeezed, set)
	for i, p := range again {
		if held(predictions[i]) && !p.Failed {
			outputs[i] = (p.Risk - 0.5) / squeeze
		}
	}
	return outputs, err
}

// judge sets the exact figures beside what would be published. A gap that the team can close stops the
// submission. One that comes of coarse bins is only pointed out.
func (r *Result) judge(layout counts.Layout, labels []int, outputs []float64, counted []float32, own answers) error {
	areRisks := slices.Min(outputs) > -1e-4 && slices.Max(outputs) < 1+1e-4
	cause := "its label disagrees with risk > 0.5, and each such risk is moved to 0.5. Leave the label out, or rescale the risk so that your cut-off lies at 0.5"
	if !areRisks {
		cause = fmt.Sprintf("its one output runs from %.3g to %.3g, and a risk is held between 0 and 1. If it is a logit, end the model with a Sigmoid",
			slices.Min(outputs), slices.Max(outputs))
	}
	r.Exact = exactOf(labels, outputs)
	if r.Exact == nil {
		if lost := tiedPairs(widen(counted)) - tiedPairs(outputs); lost > mostTies {
			r.FarOff = fmt.Errorf("its AUROC would be far off, since %.0f%% of the pairs of records that it ranks would count as tied: %s", 100*lost, cause)
		}
		return nil
	}
	if !areRisks {
		r.Exact.Brier = nil
	}
	_, inBins, err := score(layout, labels, own)
	if err != nil {
		return err
	}
	published := *r.Metrics.AUROC
	gap := fmt.Sprintf("on the sample, its AUROC would be published as %.3f, and is really %.3f", published, r.Exact.AUROC)
	switch {
	case math.Abs(exactOf(labels, widen(counted)).AUROC-r.Exact.AUROC) > farOff:
		r.FarOff = fmt.Errorf("%s: %s", gap, cause)
	case math.Abs(published-*inBins.AUROC) > farOff:
		r.FarOff = fmt.Errorf("%s: the integer model, which is what is scored, differs from yours. %s", gap, integerAdvice)
	case math.Abs(published-r.Exact.AUROC) > farOff && layout.Bins > 2: // with two, nobody expects otherwise
		r.warn("%s, because its %d bins of risk are too coarse.", gap, layout.Bins)
	}
	return nil
}

// exactOf returns nil unless there are labels of both classes.
func exactOf(labels []int, outputs []float64) *Exact {
	if !slices.Contains(labels, 0) || !slices.Contains(labels, 1) {
		return nil
	}
	order := make([]int, len(labels))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(outputs[b], outputs[a]) })
	var above, tied [2]float64 // records by label: with a higher output than the present one, and with the same
	var rightPairs, precisions, squares float64
	for place, i := range order {
		tied[labels[i]]++
		squares += math.Pow(outputs[i]-float64(labels[i]), 2)
		if place+1 < len(order) && outputs[order[place+1]] == outputs[i] {
			continue
		}
		rightPairs += tied[0] * (above[1] + tied[1]/2)
		above[0], above[1] = above[0]+tied[0], above[1]+tied[1]
		precisions += tied[1] * above[1] / (above[0] + above[1])
		tied = [2]float64{}
	}
	return &Exact{rightPairs / (above[0] * above[1]), precisions / above[1], new(squares / float64(len(labels)))}
}

// tiedPairs returns the share of all pairs of the values that are equal.
func tiedPairs(values []float64) float64 {
	seen, tied := map[float64]float64{}, 0.0
	for _, value := range values {
		tied += seen[value]
		seen[value]++
	}
	n := float64(len(values))
	return tied / max(n*(n-1)/2, 1)
}

func widen(risks []float32) []float64 {
	wide := make([]float64, len(risks))
	for i, risk := range risks {
		wide[i] = float64(risk)
	}
	return wide
}
