package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/coin/coinprover"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// All the first commitments of a block share one toss, which is named by the root of a Merkle tree over them. So a member makes and signs
// one share for a block, and a report's path shows by itself that its coin came after its commitment. No height is in the name,
// since a recovery can use a height again for other commitments.

// BlockToss returns the toss that draws the samples of the commitments under a root. Its proof needs a quorum's shares.
func BlockToss(consortium []byte, key *tally.Key, root []byte) *coin.Toss {
	return coin.New(key, "samples", consortium, root).Needing(identity.Quorum(len(key.Members())))
}

func commitmentLeaf(tallyID []byte, seat uint32, digest []byte) []byte {
	return wire.Digest("commitment leaf", tallyID, binary.LittleEndian.AppendUint64(nil, uint64(seat)), digest)
}

// Root returns the root to which a path leads from a commitment of the form's hospital.
func (f *Form) Root(digest, path []byte) []byte {
	return merkle.SetRoot(commitmentLeaf(f.Tally.Id, f.Enrolment.Seat, digest), path)
}

// BlockToss is [BlockToss] under the key of the form's challenge, in any sharing that it has had.
func (f *Form) BlockToss(sharing uint32, root []byte) (*coin.Toss, error) {
	key, err := f.keyToToss(sharing)
	if err != nil {
		return nil, err
	}
	return BlockToss(f.Consortium, key, root), nil
}

// SampleCoin returns the coin that picks a commitment's sample, given the value that c proves.
func (f *Form) SampleCoin(c *wire.Coin, value coin.Value, digest []byte) coin.Value {
	if !c.GetInBlock() {
		return value
	}
	return coin.Value(wire.Digest("sample", value[:], commitmentLeaf(f.Tally.Id, f.Enrolment.Seat, digest)))
}

// AnswerBlock returns a member's share of a block's toss. The member must answer only for a root that [View.BlockOf] gives.
func (f *Form) AnswerBlock(keyShare *tally.KeyShare, root []byte) (*wire.CoinAnswer, error) {
	share, err := coinprover.Share(BlockToss(f.Consortium, keyShare.Key(), root), keyShare)
	return &wire.CoinAnswer{Root: root, KeyEpoch: f.Enrolment.KeyEpoch, Sharing: Sharing(keyShare.Key()), Share: share}, err
}

// BlockOf returns the block that brought the first commitment of a form's hospital, or nil if that is under no root.
func (v *View) BlockOf(f *Form) (_ *wire.CommitmentBlock, err error) {
	defer catch(&err)
	record := commitments.get(v, numberID(f.Tally.Number))
	i, found := findFirst(record.GetFirsts(), f.Enrolment.Seat)
	if !found || record.Firsts[i].Height == 0 {
		return nil, nil
	}
	for _, block := range record.Blocks {
		if block.Height == record.Firsts[i].Height {
			return block, nil
		}
	}
	return nil, fmt.Errorf("the ledger's state lacks the block of a commitment on tally %d", f.Tally.Number)
}

// CheckOwnToss refuses a report with a [SampleToss] while its tally is collecting, unless version 1 of the rules took its seat's commitment.
func (v *View) CheckOwnToss(f *Form) (err error) {
	defer catch(&err)
	t, firsts := tallies.must(v, numberID(f.Tally.Number)), commitments.get(v, numberID(f.Tally.Number)).GetFirsts()
	if i, found := findFirst(firsts, f.Enrolment.Seat); t.Seal != nil || t.Dropped != nil || (found && firsts[i].Height == 0) {
		return nil
	}
	return wire.Refuse(wire.Reason_REASON_MALFORMED, "this coin is for a late report, and its tally is not sealed; ask for the coin again")
}

// Paths returns, by seat, the path to a block's root from each commitment on a tally that it brought.
func (v *View) Paths(t *wire.Tally, block *wire.CommitmentBlock) (_ map[uint32][]byte, err error) {
	defer catch(&err)
	seats, set := v.broughtAt(t, block.Height)
	paths := make(map[uint32][]byte, len(seats))
	for i, seat := range seats {
		paths[seat] = append(set.Path(i), block.Path...)
	}
	return paths, nil
}

func (v *View) broughtAt(t *wire.Tally, height uint64) (seats []uint32, _ merkle.Set) {
	var leaves [][]byte
	for _, first := range commitments.get(v, numberID(t.Number)).GetFirsts() {
		if first.Height == height {
			seats, leaves = append(seats, first.Seat), append(leaves, commitmentLeaf(t.Id, first.Seat, first.Digest))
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
		if record := commitments.get(s.View, numberID(number)); record != nil { // a later entry may have set the tally aside
			_, set := s.broughtAt(tallies.must(s.View, numberID(number)), s.at.Height)
			records, roots = append(records, record), append(roots, set.Root())
		}
	}
	all := merkle.NewSet(roots)
	for i, record := range records {
		record.Blocks = append(record.Blocks, &wire.CommitmentBlock{Height: s.at.Height, Root: all.Root(), Path: all.Path(i)})
	}
}
