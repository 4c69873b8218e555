package coordinator

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestNoLyingMemberChangesAHospitalsSample(t *testing.T) {
	const liar = 0
	c, digest := lt.New(4), wire.Hash(nil)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 1, 100
	c.Launch(spec, slices.Repeat([]uint64{100}, 5), "ada")
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "a", ledger.Day(c.At.TimeMs)), Proof: &wire.ProofDue{IntegerModel: digest, Cost: 1, MostRecords: 100}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	form := lt.Must(c.View().Form(c.Tally(1), "h0"))

	madeUp := c.Clone()
	madeUp.Commit(1, 0, digest)
	c.Accept(c.Vouch(1, &wire.Vouch{Commitments: []*wire.Signed{form.Commit(c.Key("h0"), digest), form.Commit(c.Key("h1"), digest)}}))
	wantSample, wantCoin := c.Coin(1, 0, digest, []uint32{1, 2, 3})

	falseShare := c.BlockAnswer(1, 0, liar)
	answer := lt.Must(wire.Decode[wire.CoinAnswer](falseShare.CoinAnswer.Payload))
	answer.Share[len(answer.Share)-32] ^= 1
	falseShare.CoinAnswer = c.Member(liar).Sign(c.Trust.ID, answer)
	for name, lie := range map[string]*wire.Answer{
		"a block that was never decided": madeUp.BlockAnswer(1, 0, liar),
		"another seat's path":            c.BlockAnswer(1, 1, liar),
		"a late report's toss":           {CoinAnswer: c.Member(liar).Sign(c.Trust.ID, c.CoinAnswer(1, 0, liar, digest))},
		"a false share":                  falseShare,
		"nothing":                        {},
	} {
		for place := range 3 {
			exposed := 0
			collector := &coinCollector{
				form: form, digest: digest, members: c.Trust.Latest().Members, expose: func(*wire.Signed, error) { exposed++ },
				tosses: map[string]*tossShares{}, ahead: link.NewPoll[int, bool](2), known: new(knownTosses),
			}
			for route, reply := range slices.Insert([]*wire.Answer{c.BlockAnswer(1, 0, 1), c.BlockAnswer(1, 0, 2), c.BlockAnswer(1, 0, 3)}, place, lie) {
				if enough, _ := collector.take(route, reply); enough != (route == 3) {
					t.Errorf("with %s in place %d, enough is %t after %d answers", name, place, enough, route+1)
				}
			}
			if isPlain := name == "another seat's path" || name == "nothing"; collector.isMixed == isPlain { // whose member is asked again by itself
				t.Errorf("with %s in place %d, all would be asked again: %t", name, place, collector.isMixed)
			}
			if collector.value != wantSample || !proto.Equal(collector.coin, wantCoin) || (exposed == 1) != (lie == falseShare) {
				t.Errorf("with %s in place %d, the coin is %x and not %x, or %d members are exposed", name, place, collector.value, wantSample, exposed)
			}
		}
	}
}

func TestABlocksTossIsCheckedOnceAndServesOnlyItsOwnCommitments(t *testing.T) {
	c, digest, known := lt.New(4), wire.Hash(nil), new(knownTosses)
	committedTo(c, digest) // the first seat's, in a block of its own
	formOf := func(seat uint32) *form.Form { return lt.Must(c.View().Form(c.Tally(1), lt.HospitalName(seat))) }
	c.Accept(c.Vouch(1, &wire.Vouch{Commitments: []*wire.Signed{formOf(1).Commit(c.Key("h1"), digest), formOf(2).Commit(c.Key("h2"), digest)}}))
	for _, step := range []struct {
		seat    uint32
		answers []*wire.Answer // of which the last is enough
	}{
		{1, []*wire.Answer{c.BlockAnswer(1, 1, 0), c.BlockAnswer(1, 1, 1), c.BlockAnswer(1, 1, 2)}},
		{2, []*wire.Answer{c.BlockAnswer(1, 1, 3), c.BlockAnswer(1, 2, 3)}},
		{0, []*wire.Answer{c.BlockAnswer(1, 1, 3), c.BlockAnswer(1, 0, 0), c.BlockAnswer(1, 0, 1), c.BlockAnswer(1, 0, 2)}},
	} {
		collector := &coinCollector{form: formOf(step.seat), digest: digest, members: c.Trust.Latest().Members, tosses: map[string]*tossShares{}, known: known}
		for i, answer := range step.answers {
			if enough, _ := collector.take(i, answer); enough != (i == len(step.answers)-1) {
				t.Errorf("for seat %d, enough is %t after %d answers", step.seat, enough, i+1)
			}
		}
		if sample, coin := c.Coin(1, step.seat, digest, []uint32{0, 1, 2}); collector.value != sample || !proto.Equal(collector.coin, coin) {
			t.Errorf("seat %d has the coin %x, and not %x", step.seat, collector.value, sample)
		}
	}
}
