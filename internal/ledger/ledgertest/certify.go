package ledgertest

import (
	"crypto/ed25519"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// Certify has a quorum sign a checkpoint, true or not.
func (c *Consortium) Certify(at *wire.Checkpoint) *wire.Certificate {
	certificate := &wire.Certificate{Checkpoint: proto.CloneOf(at)}
	if at.Roster > 0 {
		certificate.Handovers = Must(c.View().Handovers())
	}
	for _, member := range c.Quorum() {
		certificate.Endorsements = append(certificate.Endorsements, &wire.Endorsement{Member: member, Signature: checkpoint.Sign(c.Member(member), at)})
	}
	return certificate
}

// StateProof returns certified proof of what a function reads from the present state.
func (c *Consortium) StateProof(read func(*ledger.View)) *wire.StateProof {
	tree := merkletree.New(c.Store)
	keys := merkletree.NewRecorder(tree)
	read(ledger.NewView(c.At, keys))
	return &wire.StateProof{Certificate: c.Certify(c.At), Proof: Must(tree.Prove(keys.Keys()))}
}

// Receipt gathers whatever evidence there is for a published tally, without checking it.
func (c *Consortium) Receipt(number uint64) *wire.Receipt {
	t := c.Tally(number)
	r := &wire.Receipt{Tally: number, StateProof: c.StateProof(func(v *ledger.View) {
		if records, err := receipt.Read(v.View, number); err == nil {
			_ = records.ReadFeatures(v.View)
		}
	})}
	for _, hash := range t.GetSeal().GetReports() {
		r.Reports = append(r.Reports, c.Blobs[string(hash)])
	}
	for _, hash := range t.GetResult().GetShareSets() {
		if blob := c.Blobs[string(hash)]; blob != nil {
			r.Shares = Must(wire.Decode[wire.ShareSet](blob))
		}
	}
	return r
}

// SealedReceipt is [Consortium.Receipt] for a tally that is sealed and not published.
func (c *Consortium) SealedReceipt(number uint64) *wire.Receipt {
	r, decryption := c.Receipt(number), c.Decryption(number)
	r.Plaintext = &wire.Plaintext{Counts: decryption.Counts, Coin: decryption.Coin}
	r.StateProof = c.StateProof(func(v *ledger.View) { _ = Must(receipt.ReadSealed(v.View, number, r.Plaintext)).ReadFeatures(v.View) })
	r.Shares = Must(wire.Decode[wire.ShareSet](c.Blobs[string(decryption.ShareSet)]))
	return r
}

// ShortReceipt is [Consortium.Receipt] for a short one.
func (c *Consortium) ShortReceipt(number uint64) *wire.Receipt {
	stateProof := c.StateProof(func(v *ledger.View) { _, _ = receipt.ReadShort(v.View, number) })
	return &wire.Receipt{Tally: number, Short: true, StateProof: stateProof, Shares: c.Receipt(number).Shares}
}

// Forge changes the record under a key of the state behind the rules' back, as a quorum of liars could.
func Forge[T any, P wire.Pointer[T]](c *Consortium, key string, change func(P)) {
	c.ForgeBytes(key, func(value []byte) []byte {
		record := Must(wire.Decode[T, P](value))
		change(record)
		return wire.Encode(record)
	})
}

// ForgeBytes is [Forge] for a value that need not be a record at all.
func (c *Consortium) ForgeBytes(key string, change func([]byte) []byte) {
	tree := merkletree.New(c.Store)
	root, writes, err := tree.Update([]merkle.Write{{Key: []byte(key), Value: change(Must(tree.Get([]byte(key))))}})
	c.Store.Apply(Must(writes, err))
	c.At = proto.CloneOf(c.At)
	c.At.Root = root[:]
}

// Recover returns the generation after another, which a quorum starts from the present checkpoint.
func (c *Consortium) Recover(before checkpoint.Generation, attendees ...*wire.Attendee) checkpoint.Generation {
	recovery := &wire.Recovery{Plan: &wire.RecoveryPlan{Previous: before.ID(), Base: proto.CloneOf(c.At), Attendees: attendees}}
	recovery.Plan.Base.Generation = before.At(c.At.Height).ID()
	for _, member := range c.Quorum() {
		signature := ed25519.Sign(c.Member(member).Signer(), checkpoint.PlanID(recovery.Plan))
		recovery.Endorsements = append(recovery.Endorsements, &wire.Endorsement{Member: member, Signature: signature})
	}
	return append(slices.Clone(before), recovery)
}
