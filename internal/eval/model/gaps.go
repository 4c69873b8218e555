package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
)

// isFromOldSkl2onnx reports whether skl2onnx wrote a file before its release 1.21, which first kept where a tree sends a missing value.
func isFromOldSkl2onnx(file []byte) bool {
	const producerName, producerVersion = 2, 3
	if string(protofield.First(file, producerName).Contents) != "skl2onnx" {
		return false
	}
	version, minor := protofield.First(file, producerVersion).Contents, 0
	_, err := fmt.Sscanf(string(version[:min(len(version), 16)]), "1.%d", &minor)
	return err == nil && minor < 21
}

// CheckGaps says if such a file's trees would get a missing value, and all send it the same way, so that they are not the trees that
// were fitted. It takes, for each feature, whether that may be missing. It is for a team's program, and no part of admission.
func (m *Model) CheckGaps(mayBeMissing []bool) error {
	if !m.mayHaveLostGaps || len(m.Shape) != 1 {
		return nil
	}
	gaps, indices := map[string][]bool{m.InputName: mayBeMissing}, map[string][]float64{}
	for _, c := range m.Constants {
		if integers.has(c.DataType) {
			indices[c.Name] = c.Numbers()
		}
	}
	for _, n := range m.Nodes {
		if len(n.Input) == 0 {
			continue
		}
		in, out := gaps[n.Input[0]], []bool(nil)
		switch n.OpType {
		case "Identity", "Cast", "Scaler", "Add", "Sub", "Mul", "Div":
			out = in
		case "ArrayFeatureExtractor", "Gather":
			for _, i := range indices[n.Input[1]] {
				out = append(out, i >= 0 && int(i) < len(in) && in[int(i)])
			}
		case "Concat":
			for _, name := range n.Input {
				columns := make([]bool, m.values[name].shape.elements())
				copy(columns, gaps[name])
				out = append(out, columns...)
			}
		}
		if n.Ensemble != nil && sendsGapsOneWay(n.Ensemble, in) {
			return errors.New("skl2onnx wrote its trees before release 1.21, and so they send every missing value to the right, wherever the fitted ones do. " +
				"Export it with tallyboard.to_onnx, or submit the fitted model from Python")
		}
		gaps[n.Output[0]] = out
	}
	return nil
}

// sendsGapsOneWay reports whether some trees test a column that has gaps, as scikit-learn's do, and no test of theirs passes one.
func sendsGapsOneWay(e *ensemble.Ensemble, gaps []bool) (testsGaps bool) {
	for i := range e.Trees {
		nodes := e.Trees[i].Nodes
		if slices.ContainsFunc(nodes, func(n ensemble.Node) bool { return n.NaNIsTrue }) {
			return false
		}
		testsGaps = testsGaps || slices.ContainsFunc(nodes, func(n ensemble.Node) bool {
			return n.Mode == ensemble.AtMost && int(n.Feature) < len(gaps) && gaps[n.Feature]
		})
	}
	return testsGaps
}
