package checkpoint_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestCertificate(t *testing.T) {
	c := ledgertest.Found(12, 9)
	c.Block()
	endorse := func(id uint32, signer string) *wire.Endorsement {
		return &wire.Endorsement{Member: id, Signature: checkpoint.Sign(c.Key(signer), c.At)}
	}
	for name, change := range map[string]func(*wire.Certificate){
		"no checkpoint":      func(x *wire.Certificate) { x.Checkpoint = nil },
		"another height":     func(x *wire.Certificate) { x.Checkpoint.Height++ },
		"another time":       func(x *wire.Certificate) { x.Checkpoint.TimeMs++ },
		"another root":       func(x *wire.Certificate) { x.Checkpoint.Root[0]++ },
		"another history":    func(x *wire.Certificate) { x.Checkpoint.History[0]++ },
		"8 signatures":       func(x *wire.Certificate) { x.Endorsements = x.Endorsements[:8] },
		"10 signatures":      func(x *wire.Certificate) { x.Endorsements = append(x.Endorsements, endorse(9, "m9")) },
		"a signer twice":     func(x *wire.Certificate) { x.Endorsements[8] = x.Endorsements[7] },
		"out of order":       func(x *wire.Certificate) { slices.Reverse(x.Endorsements) },
		"a missing signer":   func(x *wire.Certificate) { x.Endorsements[0] = nil },
		"a stranger":         func(x *wire.Certificate) { x.Endorsements[8] = endorse(12, "m12") },
		"in another's name":  func(x *wire.Certificate) { x.Endorsements[8] = endorse(8, "m0") },
		"an entry signature": func(x *wire.Certificate) { x.Endorsements[0].Signature = c.Member(0).Sign(c.Trust.ID, c.At).Signature },
		"signed for another consortium": func(x *wire.Certificate) {
			x.Checkpoint.Consortium[0]++
			x.Endorsements = c.Certify(x.Checkpoint).Endorsements
		},
		"signed with a short root": func(x *wire.Certificate) {
			x.Checkpoint.Root = x.Checkpoint.Root[1:]
			x.Endorsements = c.Certify(x.Checkpoint).Endorsements
		},
	} {
		// The same value is checked before and after, so the verifier's memory of it must not help.
		v, certificate := checkpoint.NewVerifier(c.Trust), c.Certify(c.At)
		if err := v.Certificate(certificate); err != nil {
			t.Fatal(err)
		}
		change(certificate)
		for try := range 2 {
			if v.Certificate(certificate) == nil {
				t.Errorf("%s: accepted at try %d", name, try+1)
			}
		}
	}
}

func TestStateProof(t *testing.T) {
	c := ledgertest.New(4)
	read := func(v *ledger.View) { v.Hospital("h0") }
	before := c.StateProof(read)
	c.Pass(c.HospitalMotion("h0"))
	after, v := c.StateProof(read), checkpoint.NewVerifier(c.Trust)

	for stateProof, want := range map[*wire.StateProof]wire.Reason{before: wire.Reason_REASON_NOT_FOUND, after: wire.Reason_REASON_UNSPECIFIED} {
		at, state, err := v.StateProof(stateProof)
		if err != nil {
			t.Fatal(err)
		}
		view := ledger.NewView(at, state)
		if hospital, err := view.Hospital("h0"); wire.ReasonOf(err) != want || (hospital != nil) != (stateProof == after) {
			t.Errorf("at height %d: %v, %v", at.Height, hospital, err)
		}
		if _, err := view.Roster(); !errors.Is(err, merkle.ErrNotProved) {
			t.Errorf("a record that is not shown gives %v", err)
		}
	}
	for _, stateProof := range []*wire.StateProof{nil, {Proof: after.Proof}, {Certificate: after.Certificate}, {Certificate: after.Certificate, Proof: before.Proof}} {
		if _, _, err := v.StateProof(stateProof); err == nil {
			t.Errorf("accepted %v", stateProof)
		}
	}
}
