package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/coin/coinprover"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// All the first commitments of a block share one toss, which is named by the root of a Merkle tree over them. So a member makes and signs
// one share for a block, and a report's path shows by itself that its coin came after its commitment. No height is in the name,
// since a recovery can use a height again for other commitments.

// AnswerBlock returns a member's share of a block's toss. The member must answer only for a root that [View.BlockOf] gives.
func AnswerBlock(f *form.Form, keyShare *tally.KeyShare, root []byte) (*wire.CoinAnswer, error) {
	share, err := coinprover.Share(form.BlockToss(f.Consortium, keyShare.Key(), root), keyShare)
	return &wire.CoinAnswer{Root: root, KeyEpoch: f.Enrolment.KeyEpoch, Sharing: form.Sharing(keyShare.Key()), Share: share}, err
}

// BlockOf returns the block that brought the first commitment of a form's hospital, or nil if it has none.
func (v *View) BlockOf(f *form.Form) (_ *wire.CommitmentBlock, err error) {
	defer state.Catch(&err)
	record := state.Commitments.Get(v, state.NumberID(f.Tally.Number))
	i, found := findFirst(record.GetFirsts(), f.Enrolment.Seat)
	if !found {
		return nil, nil
	}
	for _, block := range record.Blocks {
		if block.Height == record.Firsts[i].Height {
			return block, nil
		}
	}
	return nil, fmt.Errorf("the ledger's state lacks the block of a commitment on tally %d", f.Tally.Number)
}

// CheckOwnToss refuses a report with a [form.SampleToss] while its tally is collecting.
func (v *View) CheckOwnToss(f *form.Form) (err error) {
	defer state.Catch(&err)
	if t := state.Tallies.Must(v, state.NumberID(f.Tally.Number)); t.Seal != nil || t.Dropped != nil {
		return nil
	}
	return wire.Refuse(wire.Reason_REASON_MALFORMED, "this coin is for a late report, and its tally is not sealed; ask for the coin again")
}

// Paths returns, by seat, the path to a block's root from each commitment on a tally that it brought.
func (v *View) Paths(t *wire.Tally, block *wire.CommitmentBlock) (_ map[uint32][]byte, err error) {
	defer state.Catch(&err)
	seats, set := v.broughtAt(t, block.Height)
	paths := make(map[uint32][]byte, len(seats))
	for i, seat := range seats {
		paths[seat] = append(set.Path(i), block.Path...)
	}
	return paths, nil
}

func (v *View) broughtAt(t *wire.Tally, height uint64) (seats []uint32, _ merkle.Set) {
	var leaves [][]byte
	for _, first := range state.Commitments.Get(v, state.NumberID(t.Number)).GetFirsts() {
		if first.Height == height {
			seats, leaves = append(seats, first.Seat), append(leaves, form.CommitmentLeaf(t.Id, first.Seat, first.Digest))
		}
	}
	return seats, merkle.NewSet(leaves)
}

// rootCommitments puts the first commitments that this block's entries have brought under one root.
func (s *step) rootCommitments() {
	var (
		records []*wire.Commitments
		roots   [][]byte
	)
	for _, number := range slices.Sorted(maps.Keys(s.committedTo)) {
		if record := state.Commitments.Get(s.View, state.NumberID(number)); record != nil { // a later entry may have set the tally aside
			_, set := s.broughtAt(state.Tallies.Must(s.View, state.NumberID(number)), s.At().Height)
			records, roots = append(records, record), append(roots, set.Root())
		}
	}
	all := merkle.NewSet(roots)
	for i, record := range records {
		record.Blocks = append(record.Blocks, &wire.CommitmentBlock{Height: s.At().Height, Root: all.Root(), Path: all.Path(i)})
	}
}
