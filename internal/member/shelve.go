package member

import (
	"github.com/tallyboard/tallyboard/internal/bodies"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/wire"
)

func (m *member) committed(block *wire.Block, verdicts []error) {
	m.courier.committed(block, verdicts)
	go m.shelve(block, verdicts)
}

// shelve copies a block's reports into their tallies' packs, so that a receipt need not read forty
// blocks. No vouch waits for it: the block is what holds them safe.
func (m *member) shelve(block *wire.Block, verdicts []error) {
	var items []bodies.Item
	for i, entry := range block.Entries {
		if body, ok := ledger.Filed(entry); ok && verdicts[i] == nil {
			signed, report := new(wire.Signed), new(wire.Report)
			if wire.Unmarshal(body, signed) == nil && wire.Unmarshal(signed.Payload, report) == nil {
				items = append(items, bodies.Item{Pack: bodies.Hash(report.TallyId), Data: body})
			}
		}
	}
	if err := m.evidence.Put(items...); err != nil && m.life.Err() == nil {
		m.fail(err)
	}
}
