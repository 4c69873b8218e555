package receipt_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func TestReceiptsOutliveTheirMembers(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{6}, 5), "ada")
	early := c.Save("ada", "sepsis", "early")
	c.Collect(early)
	c.Publish(early)
	astride := c.Save("ada", "sepsis", "astride")
	c.Collect(astride)
	founders, before, oldShares := c.Clone(), c.Receipt(early), c.Blobs[string(c.Decryption(astride).ShareSet)]

	c.Change(c.Replacement(0, 4))
	c.Publish(astride)
	c.Change(&wire.Change{Roster: 1, Threshold: 3})
	c.Accept(c.Entry("ada", &wire.Entry{Step: &wire.Entry_Renounce{Renounce: new(wire.Empty)}}))

	checkpoints := checkpoint.NewVerifier(c.Trust)
	seasoned := receipt.NewVerifierOn(checkpoints)
	verify := func(r *wire.Receipt) (fresh, again error) {
		_, fresh = receipt.NewVerifier(c.Trust).Verify(wire.Encode(r))
		_, again = seasoned.Verify(wire.Encode(r))
		return fresh, again
	}
	for what, r := range map[string]*wire.Receipt{"saved before": before, "with a retired member's share": c.Receipt(early), "sealed before": c.Receipt(astride)} {
		if fresh, again := verify(r); fresh != nil || again != nil {
			t.Fatalf("a receipt %s: %v; %v", what, fresh, again)
		}
	}

	if checkpoints.Trust().Epoch() != 2 {
		t.Error("the receipts' handovers were not passed on")
	}

	// Someone who knows of the handovers is told that the founders' receipt is no longer the members' word.
	for _, c := range []struct {
		verifier   *receipt.Verifier
		receipt    *wire.Receipt
		handedOver bool
	}{{seasoned, before, true}, {seasoned, c.Receipt(early), false}, {receipt.NewVerifier(c.Trust), before, false}} {
		proved := lt.Must(c.verifier.Verify(wire.Encode(c.receipt)))
		if said := proved.Steps[len(proved.Steps)-1].Name == "signers"; said != c.handedOver || proved.HandedOver != c.handedOver {
			t.Errorf("a receipt from roster %d has the steps %v", proved.Roster, proved.Steps)
		}
	}

	type certificate = wire.Certificate
	for what, spoil := range map[string]func(*certificate){
		"no handovers":       func(x *certificate) { x.Handovers = nil },
		"only the last":      func(x *certificate) { x.Handovers = x.Handovers[1:] },
		"the first twice":    func(x *certificate) { x.Handovers[1] = x.Handovers[0] },
		"a spare":            func(x *certificate) { x.Handovers = append(x.Handovers, x.Handovers[1]) },
		"out of order":       func(x *certificate) { slices.Reverse(x.Handovers) },
		"too few signatures": func(x *certificate) { x.Handovers[0].Endorsements = x.Handovers[0].Endorsements[:2] },
		"a false signature":  func(x *certificate) { x.Handovers[1].Endorsements[2].Signature[0] ^= 1 },
		"another address":    func(x *certificate) { x.Handovers[0].Change.Admit.ApiAddress = "elsewhere:1" },
		"another threshold":  func(x *certificate) { x.Handovers[1].Change.Threshold = 2 },
		"a retired signer": func(x *certificate) {
			x.Endorsements[0] = &wire.Endorsement{Signature: checkpoint.Sign(c.Member(0), x.Checkpoint)}
		},
	} {
		r := c.Receipt(astride)
		spoil(r.StateProof.Certificate)
		if fresh, again := verify(r); fresh == nil || again == nil {
			t.Errorf("a receipt with %s: %v; %v", what, fresh, again)
		}
	}
	mixed := c.Receipt(astride)
	mixed.Shares = lt.Must(wire.Decode[wire.ShareSet](oldShares))
	if err, _ := verify(mixed); err == nil {
		t.Error("shares of the earlier sharing were accepted")
	}

	// The founders' keys can still sign, and someone who has seen the handover does not listen.
	roster := func(v *ledger.View) { _, _ = v.Roster() }
	verifier := checkpoint.NewVerifier(c.Trust)
	founders.At = proto.CloneOf(founders.At)
	founders.At.Height = c.At.Height + 1
	if _, _, err := verifier.Fresh(c.StateProof(roster)); err != nil || verifier.Trust().Cards()[3].Name != "m4" {
		t.Fatalf("the verifier did not follow the handover: %v", err)
	}
	if _, _, err := verifier.Fresh(founders.StateProof(roster)); err == nil {
		t.Error("the verifier went back to the founders")
	}
}
