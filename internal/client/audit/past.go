package audit

import (
	"maps"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Past is what a [Record] has learnt by watching the ledger, and its latest state does not show.
type Past struct {
	Budgets   map[string]uint64
	Exact     map[string]bool
	KeyMakers map[uint32]uint32
	Sizes     [][2]uint64 // of each roster: the height from which it judged, and its members
	Gap       Gap
	Formats   map[uint64]uint32

	Seals, TestSets, Choices, Invitations []string
}

// Past shares its values with the record, so it lasts until that observes more.
func (r *Record) Past() *Past {
	p := &Past{
		Budgets: map[string]uint64{}, Exact: map[string]bool{}, KeyMakers: r.keyMakers, Gap: r.gap, Formats: r.formats,
		Seals: r.seals.Findings, TestSets: r.testSets.Findings, Choices: r.choices.Findings, Invitations: r.invitations.Findings,
	}
	for _, size := range r.sizes {
		p.Sizes = append(p.Sizes, [2]uint64{size.since, uint64(size.members)})
	}
	for id, allowed := range r.allowances {
		p.Budgets[id], p.Exact[id] = allowed.budget, allowed.exact
	}
	return p
}

// ResumeRecord returns the record that had this past when it had observed a checkpoint, whose state has these values.
func ResumeRecord(at *wire.Checkpoint, state []merkle.Write, p *Past) (*Record, error) {
	r, writes := NewRecord(), make([]merkle.Write, len(state))
	for i, w := range state {
		writes[i] = merkle.Write{Key: append([]byte(merkletree.ValuePrefix), w.Key...), Value: w.Value}
	}
	if err := r.Observe(at, writes); err != nil {
		return nil, err
	}
	// To that call everything seemed to happen in one block, so what it found is void.
	r.seals, r.testSets, r.choices, r.invitations = Check{Findings: p.Seals}, Check{Findings: p.TestSets}, Check{Findings: p.Choices}, Check{Findings: p.Invitations}
	r.gap = p.Gap
	maps.Copy(r.formats, p.Formats)
	maps.Copy(r.keyMakers, p.KeyMakers)
	r.sizes = nil
	for _, size := range p.Sizes {
		r.sizes = append(r.sizes, rosterSize{size[0], int(size[1])})
	}
	for id, budget := range p.Budgets {
		r.allowances[id] = allowance{budget, p.Exact[id]}
	}
	return r, nil
}
