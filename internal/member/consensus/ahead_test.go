package consensus

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// counting is a machine that notes the blocks that it runs, by their times. It panics on a block with no time.
type counting struct {
	Machine
	ran []int64
}

func (m *counting) Roster() *wire.Roster { return new(wire.Roster) }

func (m *counting) Execute(block *wire.Block) (*ledger.Outcome, error) {
	m.ran = append(m.ran, block.TimeMs)
	if block.TimeMs == 0 {
		panic("a broken invariant")
	}
	return &ledger.Outcome{Checkpoint: &wire.Checkpoint{TimeMs: block.TimeMs}}, nil
}

func TestAnEarlyRunServesOnlyTheBlockThatItRan(t *testing.T) {
	for name, c := range map[string]struct{ proposed, ran []int64 }{
		"the proposal is decided":       {[]int64{1}, []int64{1}},
		"it is proposed twice":          {[]int64{1, 1}, []int64{1}},
		"another is decided":            {[]int64{2}, []int64{2, 1}},
		"an earlier proposal is":        {[]int64{1, 2}, []int64{1, 2, 1}},
		"no proposal came":              {nil, []int64{1}},
		"a proposal that lost panicked": {[]int64{0}, []int64{0, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := new(counting)
			a := &app{machine: m}
			for _, time := range c.proposed {
				a.runEarly([]byte{byte(time)}, &wire.Block{TimeMs: time})
				synctest.Wait()
			}
			outcome, err := a.run([]byte{1}, &wire.Block{TimeMs: 1})
			if err != nil || outcome.Checkpoint.TimeMs != 1 || !slices.Equal(m.ran, c.ran) {
				t.Errorf("%s: it ran %v, want %v, and gave %v, %v", name, m.ran, c.ran, outcome, err)
			}
		})
	}
}
