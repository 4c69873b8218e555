package quantize

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Promise 130. The scores are small on real records, so the error from the file's constants is under its absolute
// limit. A large unit that real records leave at 0 widens the spread, so it is under the relative one too.
func TestAFileThatGivesTheOppositeClassesIsNotProved(t *testing.T) {
	wide := &wire.Scale{Decimals: 3, Low: -8_000_000, High: 8_000_000} // the default scale
	scales := []*wire.Scale{wide, wide}
	content := file(func(g graph) string {
		idle := g.op("Relu", g.op("Sub", g.x, g.list(1000, 1000)))
		return g.op("Add", g.scaled(g.withGap(g.lost(g.list(1<<28))), 0x1p-14), idle)
	})
	m, err := Convert(must(model.Admit(content, model.Task{Shape: []int{2}, Heads: model.Classifier(2)})), scales, nil)
	if err != nil {
		t.Log(err)
		return
	}
	const records = 2000
	features, same := randomRecords(records), 0
	logits, evaluator := run(t, content, features, 2)[0], m.Integer.Evaluator()
	for i := range records {
		if (logits[2*i+1] > logits[2*i]) == (outcomeOf(t, evaluator, scales, features[2*i:][:2]) == 1) {
			same++
		}
	}
	if same < records*995/1000 {
		t.Errorf("the model is proved, with a drift of %+v, and its file gives the class that is scored on %d of %d records", m.Drift, same, records)
	}
}
