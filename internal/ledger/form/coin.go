package form

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// SampleToss returns the toss of a commitment that has no [BlockToss]: one that version 1 of the rules took,
// or one for a late report. Its proof needs a quorum's shares.
func SampleToss(consortium []byte, key *tally.Key, t *wire.Tally, seat uint32, digest []byte) *coin.Toss {
	toss := coin.New(key, "sample", consortium, t.Id, binary.LittleEndian.AppendUint64(nil, uint64(seat)), digest)
	return toss.Needing(identity.Quorum(len(key.Members())))
}

// Toss is [SampleToss] for the form's hospital, under any sharing that the key has had.
func (f *Form) Toss(sharing uint32, digest []byte) (*coin.Toss, error) {
	key, err := f.keyToToss(sharing)
	if err != nil {
		return nil, err
	}
	return SampleToss(f.Consortium, key, f.Tally, f.Enrolment.Seat, digest), nil
}

// keyToToss takes earlier sharings too, so a coin that was tossed before a change of members is still good after it.
func (f *Form) keyToToss(sharing uint32) (*tally.Key, error) {
	key, err := f.keyAsShared(sharing)
	if err == nil && key.Collective() != f.Key.Collective() {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "sharing %d is of another key", sharing)
	}
	return key, err
}

func (f *Form) keyAsShared(sharing uint32) (*tally.Key, error) {
	if sharing == Sharing(f.Key) {
		return f.Key, nil
	}
	return KeyAsShared(f.Sharings, sharing)
}

// Exact returns the form for a proof on every record, or nil if this hospital's would not fit in a report.
//
// A hospital that once committed to other results gets no coin for its true ones. A tally that cannot be sealed without it
// would then wait for ever. So any hospital may prove every record instead, which needs no coin.
// It may have seen its sample first, like one that goes absent, so the seal counts such reports and the score's bound allows for them.
func (f *Form) Exact() *Form {
	if f.Enrolment.Records > uint64(FormatOf(f.Tally).MostRecords) {
		return nil
	}
	exact := *f
	exact.Tally = proto.CloneOf(f.Tally)
	exact.Tally.Sampling = &wire.Sampling{Stride: 1, RareStride: 1}
	return &exact
}

// For returns the form to which a report's proof of inference is held: the exact one, if the report has no coin and may do without.
func (f *Form) For(report *wire.Report) *Form {
	if f.LacksCoin(report) {
		return cmp.Or(f.Exact(), f)
	}
	return f
}

// LacksCoin reports whether the tally is sampled and a report on it has no coin.
func (f *Form) LacksCoin(report *wire.Report) bool {
	return IsSampled(f.Tally.Sampling) && report.Coin == nil
}

// Commit signs the hospital's request for its coin. The form's tally may be one that is only announced.
func (f *Form) Commit(hospital *identity.Key, digest []byte) *wire.Signed {
	return hospital.Sign(f.Consortium, f.Commitment(digest, f.Tally.Number == 0, f.Generation))
}

// Commitment names a generation only with a number, since terms mean the same in any history.
func (f *Form) Commitment(digest []byte, byTerms bool, generation []byte) *wire.ResultCommitment {
	if byTerms {
		return &wire.ResultCommitment{TallyId: f.Tally.Id, Digest: digest, Terms: f.CommitmentTerms()}
	}
	return &wire.ResultCommitment{Tally: f.Tally.Number, TallyId: f.Tally.Id, Digest: digest, Generation: generation}
}

// CommitmentTerms is a digest of all that the hospital's commitment to its results depends on, but for its secrets.
func (f *Form) CommitmentTerms() []byte {
	t := f.Tally
	terms := &wire.Tally{Proof: t.Proof, Sampling: t.Sampling, Figures: t.Figures, ReportFormat: t.ReportFormat}
	return wire.Digest("commitment terms", f.Context(), binary.LittleEndian.AppendUint64(nil, f.Enrolment.Records), wire.Encode(terms))
}

// CheckCommitment refuses a request for a coin that is not this form's, once its signature has been checked.
func (f *Form) CheckCommitment(c *wire.ResultCommitment, author []byte) error {
	switch want := f.Commitment(c.Digest, c.Tally == 0, c.Generation); {
	case c.Tally != want.Tally || !bytes.Equal(c.TallyId, want.TallyId) || !bytes.Equal(c.Terms, want.Terms) || !bytes.Equal(author, f.Enrolment.Key):
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "this commitment is for another tally or other terms, or from another hospital")
	case len(c.Generation) > 0 && len(want.Generation) != wire.HashSize:
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a commitment names a generation only with a tally's number, and by its id")
	case !IsSampled(f.Tally.Sampling) || len(c.Digest) != wire.HashSize:
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a coin is for the digest of a hospital's results, on a tally whose proofs are on a sample")
	}
	return nil
}

// BlockToss returns the toss that draws the samples of the commitments under a root. Its proof needs a quorum's shares.
func BlockToss(consortium []byte, key *tally.Key, root []byte) *coin.Toss {
	return coin.New(key, "samples", consortium, root).Needing(identity.Quorum(len(key.Members())))
}

// CommitmentLeaf returns what stands for a seat's commitment under a block's root.
func CommitmentLeaf(tallyID []byte, seat uint32, digest []byte) []byte {
	return wire.Digest("commitment leaf", tallyID, binary.LittleEndian.AppendUint64(nil, uint64(seat)), digest)
}

// Root returns the root to which a path leads from a commitment of the form's hospital.
func (f *Form) Root(digest, path []byte) []byte {
	return merkle.SetRoot(CommitmentLeaf(f.Tally.Id, f.Enrolment.Seat, digest), path)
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
	return coin.Value(wire.Digest("sample", value[:], CommitmentLeaf(f.Tally.Id, f.Enrolment.Seat, digest)))
}
