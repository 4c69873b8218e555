package trial

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Predictions are a model's own answers, with a row for each record. Each target with classes has a column
// for the number of the predicted class, and each table with bins has one for the risk or the number.
type Predictions struct {
	Columns []string    `json:"columns"`
	Rows    [][]float32 `json:"rows"`
	// Scales are those to which the scored form rounds and clips some columns' numbers.
	Scales map[string]Scale `json:"scales,omitempty"`
}

// A Scale is the range of a number, and the step to which it is rounded.
type Scale struct {
	Least float64 `json:"least"`
	Most  float64 `json:"most"`
	Step  float64 `json:"step"`
}

// Predict runs a model on some records. Its errors are as those of [Machine.Run].
func (on Machine) Predict(ctx context.Context, spec *wire.ChallengeSpec, file []byte, set *records.Set) (*Predictions, error) {
	if len(target.WithoutMasks(spec.Targets)) == 0 {
		return nil, fmt.Errorf(`%s predicts only masks, which do not fit a table; "tallyboard model check" gives their figures on the sample`, spec.Name)
	}
	admitted, err := model.Admit(file, model.TaskOf(spec))
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model would be refused: %v", err)
	}
	return predictOwn(spec, set, func(set *records.Set) ([]readout.Prediction, error) { return on.predict(ctx, admitted, set) })
}

func predictOwn(spec *wire.ChallengeSpec, set *records.Set, run func(*records.Set) ([]readout.Prediction, error)) (*Predictions, error) {
	predictions, err := run(set)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCannotRun, err)
	}
	p := &Predictions{Rows: make([][]float32, set.Len())}
	p.addAnswers(target.Tables(target.WithoutMasks(spec.Targets)), answersOf(spec, predictions), "")
	return p, nil
}

// PredictScored is [Machine.Predict] for a model that was converted from a file, followed by what the form that is scored makes of the records
// before its bins. Those columns end in ":scored". Each table with bins also has one that ends in ":order", with each
// record's place among the values that the bins will cut, since an integer model parts risks that a float32 ties.
func (on Machine) PredictScored(ctx context.Context, m *prepare.Model, set *records.Set) (*Predictions, error) {
	if m.Original == nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "this is an integer model; give its ONNX file")
	}
	run := remembering(func(set *records.Set) ([]readout.Prediction, error) { return on.predict(ctx, m.Original, set) })
	p, err := predictOwn(m.Spec, set, run)
	if err != nil {
		return nil, err
	}
	scored, err := beforeBins(m, set, run)
	if err != nil {
		return nil, err
	}
	var scores [][]int64
	if m.Integer != nil {
		features, err := challenge.Integers(m.Spec, set)
		if err != nil {
			return nil, err
		}
		scores = m.Integer.Scores(features)
	}
	tables := target.Tables(target.WithoutMasks(m.Spec.Targets))
	p.addAnswers(tables, scored, ":scored")
	p.Scales = map[string]Scale{}
	counted := asCounted(tables, scored)
	for t, table := range tables {
		if !table.HasBins() {
			continue
		}
		risks := everyNth(counted, t, len(tables))
		order := placesAmong(risks, risks)
		if scores != nil && m.Ranks(t) {
			order = placesAmong(scores[t], m.SampleOfScores(t, table, scores[t]).Keys)
		}
		p.add(table.Name()+":order", order)
		if s := table.ErrorScale; s != nil && m.Integer != nil {
			p.Scales[table.Name()] = Scale{scale.Value(s, s.Low), scale.Value(s, s.High), scale.Value(s, 1)}
		}
	}
	return p, nil
}

// placesAmong returns, for each record, how many levels are at most its value.
func placesAmong[T cmp.Ordered](values, levels []T) func(record int) float32 {
	levels = slices.Sorted(slices.Values(levels))
	return func(record int) float32 {
		return float32(sort.Search(len(levels), func(i int) bool { return levels[i] > values[record] }))
	}
}

func (p *Predictions) addAnswers(tables []target.Table, a answers, suffix string) {
	for t, table := range tables {
		if table.HasClasses() && !table.AgainstRest {
			p.add(table.Label+":class"+suffix, func(record int) float32 { return float32(a.classes[record*len(tables)+t]) })
		}
		if table.HasBins() {
			p.add(table.Name()+suffix, func(record int) float32 { return a.risks[record*len(tables)+t] })
		}
	}
}

func (p *Predictions) add(name string, value func(record int) float32) {
	p.Columns = append(p.Columns, name)
	for record := range p.Rows {
		p.Rows[record] = append(p.Rows[record], value(record))
	}
}

// Lines returns the header and then each row, as text.
func (p *Predictions) Lines() [][]string {
	lines := [][]string{p.Columns}
	for _, row := range p.Rows {
		line := lists.Map(row, func(value float32) string { return strconv.FormatFloat(float64(value), 'g', -1, 32) })
		lines = append(lines, line)
	}
	return lines
}
