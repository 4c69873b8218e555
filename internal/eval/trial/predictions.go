package trial

import (
	"context"
	"fmt"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Predictions are a model's own answers, with a row for each record. Each target with classes has a column
// for the number of the predicted class, and each table with bins has one for the risk or the number.
type Predictions struct {
	Columns []string    `json:"columns"`
	Rows    [][]float32 `json:"rows"`
}

// Predict runs a model on some records. Its errors are as those of [Run].
func Predict(ctx context.Context, spec *wire.ChallengeSpec, file []byte, set *records.Set) (*Predictions, error) {
	admitted, err := model.Admit(file, model.TaskOf(spec))
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model would be refused: %v", err)
	}
	predictions, err := predict(ctx, admitted, set)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCannotRun, err)
	}
	own, tables := new(Result).read(spec, predictions), target.Tables(target.WithoutMasks(spec.Targets))
	p := &Predictions{Rows: make([][]float32, set.Len())}
	for t, table := range tables {
		add := func(name string, value func(i int) float32) {
			p.Columns = append(p.Columns, name)
			for record := range p.Rows {
				p.Rows[record] = append(p.Rows[record], value(record*len(tables)+t))
			}
		}
		if table.HasClasses() && !table.AgainstRest {
			add(table.Label+":class", func(i int) float32 { return float32(own.classes[i]) })
		}
		if table.HasBins() {
			add(table.Name(), func(i int) float32 { return own.risks[i] })
		}
	}
	return p, nil
}

// Lines returns the header and then each row, as text.
func (p *Predictions) Lines() [][]string {
	lines := [][]string{p.Columns}
	for _, row := range p.Rows {
		var line []string
		for _, value := range row {
			line = append(line, strconv.FormatFloat(float64(value), 'g', -1, 32))
		}
		lines = append(lines, line)
	}
	return lines
}
