package tallies_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The published bound rests on one coin for each hospital. One member of four lies, and an honest one comes back on an empty disk.
func TestAnEmptyDiskGivesNoHospitalASecondCoin(t *testing.T) {
	const number, liar = 1, 3
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 1, 100
	c.Launch(spec, slices.Repeat([]uint64{100}, hospitals), "ada")
	before := startRig(t, c)
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "a", ledger.Day(c.At.TimeMs)), Proof: &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 100}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	before.CatchUp()
	f := lt.Must(c.View().Form(c.Tally(number), "h0"))

	// The hospital asks member 0, the liar, and one other honest member, who has not been asked before.
	coinFor := func(results string, member0 rig, other uint32) (coin.Value, error) {
		digest := wire.Hash([]byte(results))
		signed, err := member0.askForCoin("h0", f.Commit(c.Key("h0"), digest))
		if err != nil {
			return coin.Value{}, err
		}
		answer := lt.Must(identity.Verify[wire.CoinAnswer](c.Trust.ID, signed))
		answers := []tally.SentShare{{Member: 0, Bytes: answer.Share}}
		for _, member := range []uint32{other, liar} {
			answers = append(answers, tally.SentShare{Member: member, Bytes: lt.Must(identity.Verify[wire.CoinAnswer](c.Trust.ID, c.BlockAnswer(number, 0, member).CoinAnswer)).Share})
		}
		toss := lt.Must(f.BlockToss(form.Sharing(f.Key), answer.Root))
		shares, _ := toss.CheckShares(answers)
		value, _, err := toss.Combine(shares)
		return f.SampleCoin(&wire.Coin{InBlock: true}, lt.Must(value, err), digest), nil
	}
	first, err := coinFor("some lies", before, 1)
	lt.Must(0, err)
	if second, err := coinFor("other lies", startRig(t, c), 2); err == nil && second != first {
		t.Error("the hospital saw one sample, and then got a quorum's coin for other results; no honest member holds both, so nothing goes on record")
	}
}
