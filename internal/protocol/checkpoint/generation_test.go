package checkpoint_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestACertificateNeedsTheRecoveriesOfItsGeneration(t *testing.T) {
	c := ledgertest.New(4)
	first := c.Recover(nil)
	c.Block()
	second, sibling := c.Recover(first), c.Recover(nil)
	base := proto.CloneOf(c.At)
	c.Block()
	certify := func(at *wire.Checkpoint, g checkpoint.Generation) *wire.Certificate {
		at = proto.CloneOf(at)
		at.Generation = g.ID()
		certificate := c.Certify(at)
		certificate.Recoveries = g
		return proto.CloneOf(certificate)
	}
	if err := checkpoint.NewVerifier(c.Trust).Certificate(certify(c.At, second)); err != nil {
		t.Fatal(err)
	}
	bad := map[string]*wire.Certificate{
		"a checkpoint at the base": certify(base, second),
		"a broken line":            certify(c.At, checkpoint.Generation{sibling[0], second[1]}),
		"an empty recovery":        certify(c.At, checkpoint.Generation{{}}),
	}
	for name, spoil := range map[string]func(*wire.Certificate){
		"no recoveries":        func(x *wire.Certificate) { x.Recoveries = nil },
		"another generation's": func(x *wire.Certificate) { x.Recoveries = sibling },
		"only the last":        func(x *wire.Certificate) { x.Recoveries = x.Recoveries[1:] },
		"too few operators":    func(x *wire.Certificate) { x.Recoveries[0].Endorsements = x.Recoveries[0].Endorsements[1:] },
		"a false signature":    func(x *wire.Certificate) { x.Recoveries[1].Endorsements[0].Signature[0]++ },
		"a hidden generation":  func(x *wire.Certificate) { x.Recoveries, x.Checkpoint.Generation = nil, nil },
	} {
		bad[name] = certify(c.At, second)
		spoil(bad[name])
	}
	for name, certificate := range bad {
		verifier := checkpoint.NewVerifier(c.Trust)
		ledgertest.Must(0, verifier.Certificate(certify(c.At, second))) // which it may remember
		if verifier.Certificate(certificate) == nil {
			t.Errorf("it took %s", name)
		}
	}
}

func TestOnlyHonestIntactFoldersOrOperatorsShowThatNothingWasLost(t *testing.T) {
	plan := func(base uint64, intact int, nothingLost bool) *wire.Recovery {
		return &wire.Recovery{Plan: &wire.RecoveryPlan{
			Base: &wire.Checkpoint{Height: base}, NothingLost: nothingLost, Attendees: slices.Repeat([]*wire.Attendee{{Intact: true}}, intact),
		}}
	}
	for name, c := range map[string]struct {
		line checkpoint.Generation
		want bool
	}{
		"one of two may be a liar's":    {checkpoint.Generation{plan(5, 2, false)}, true},
		"three are enough":              {checkpoint.Generation{plan(5, 3, false)}, false},
		"operators say so":              {checkpoint.Generation{plan(5, 0, true)}, false},
		"intact by an earlier plan":     {checkpoint.Generation{plan(5, 0, false), plan(5, 3, false)}, true},
		"an earlier loss had its block": {checkpoint.Generation{plan(5, 0, false), plan(6, 3, false)}, false},
	} {
		if got := c.line.MayHaveLost(1); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
