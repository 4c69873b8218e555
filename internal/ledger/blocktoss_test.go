package ledger_test

import (
	"bytes"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var someResults, otherResults = wire.Hash([]byte("some")), wire.Hash([]byte("other"))

func formsOn(c *lt.Consortium, t *wire.Tally, seats ...uint32) (forms []*form.Form) {
	for _, seat := range seats {
		forms = append(forms, lt.Must(c.View().Form(t, lt.HospitalName(seat))))
	}
	return forms
}

func commitmentsOf(c *lt.Consortium, digest []byte, forms ...*form.Form) []byte {
	vouch := new(wire.Vouch)
	for _, f := range forms {
		vouch.Commitments = append(vouch.Commitments, f.Commit(c.Key(lt.HospitalName(f.Enrolment.Seat)), digest))
	}
	return c.Vouch(1, vouch)
}

func TestABlocksCommitmentsShareOneTossAndNoSample(t *testing.T) {
	c, form := sampledTally(4)
	forms := append(formsOn(c, offer(c, c.Quorum(), "sepsis", "b", roomFor(5000)), 2, 0), formsOn(c, form.Tally, 0, 1, 3)...)
	c.Block(commitmentsOf(c, someResults, forms[:3]...), commitmentsOf(c, someResults, forms[2:]...), commitmentsOf(c, otherResults, forms...))
	root := lt.Must(c.View().BlockOf(forms[0])).Root

	// A later block brings one more, and takes none of those into its own tree.
	latecomer := formsOn(c, form.Tally, 2)[0]
	c.Accept(commitmentsOf(c, someResults, append(forms, latecomer)...))
	if later := lt.Must(c.View().BlockOf(latecomer)).Root; !bytes.Equal(later, latecomer.Root(someResults, nil)) {
		t.Error("the later block's root is over more than its one new commitment")
	}
	samples := map[coin.Value]bool{}
	for _, f := range forms {
		sample, tossed := c.Coin(f.Tally.Number, f.Enrolment.Seat, someResults, c.Quorum())
		if !bytes.Equal(f.Root(someResults, tossed.Path), root) || bytes.Equal(f.Root(otherResults, tossed.Path), root) {
			t.Errorf("on tally %d, the path of seat %d does not lead to the root from its first commitment alone", f.Tally.Number, f.Enrolment.Seat)
		}
		samples[sample] = true
	}
	if len(samples) != len(forms) {
		t.Errorf("%d commitments have %d samples", len(forms), len(samples))
	}
}

func TestAHeightThatIsUsedAgainGivesTheSameTossOnlyForTheSameCommitments(t *testing.T) {
	base, form := sampledTally(4)
	proofFor := func(digest []byte) []byte {
		c := base.Clone()
		c.Commit(form.Tally.Number, 0, digest)
		_, tossed := c.Coin(form.Tally.Number, 0, digest, c.Quorum())
		return tossed.Proof[:32] // V, which decides the value
	}
	if first := proofFor(someResults); !bytes.Equal(first, proofFor(someResults)) || bytes.Equal(first, proofFor(otherResults)) {
		t.Error("the toss does not follow the commitments")
	}
}

func TestABlocksTossOutlastsAChangeOfMembers(t *testing.T) {
	c, form := sampledTally(4)
	c.Commit(form.Tally.Number, 0, someResults)
	first, before := c.Coin(form.Tally.Number, 0, someResults, c.Everyone())
	c.Change(c.Replacement(0, 4))
	second, after := c.Coin(form.Tally.Number, 0, someResults, c.Everyone())
	form = formsOn(c, form.Tally, 0)[0]
	values, errs := coin.Verify([]coin.Claim{{Toss: lt.Must(form.BlockToss(before.Sharing, form.Root(someResults, before.Path))), Proof: before.Proof}})
	if before.Sharing == after.Sharing || second != first || form.SampleCoin(before, values[0], someResults) != first {
		t.Errorf("the coin was %x and is %x, and the verdict on its old proof is %v", first, second, errs[0])
	}
}

func TestAFalseShareOfABlocksTossGoesOnRecord(t *testing.T) {
	c, form := sampledTally(4)
	c.Commit(form.Tally.Number, 0, someResults)
	expose := func(signed *wire.Signed) error {
		return c.Block(c.Entry("h0", &wire.Entry{Step: &wire.Entry_FalseCoinShare{FalseCoinShare: signed}})).Verdicts[0]
	}
	good := c.BlockAnswer(form.Tally.Number, 0, 2).CoinAnswer
	if expose(good) == nil {
		t.Error("a good share went on record")
	}
	answer := lt.Must(wire.Decode[wire.CoinAnswer](good.Payload))
	answer.Share[coin.ShareSize-32] ^= 1
	if err := expose(c.Member(2).Sign(c.Trust.ID, answer)); err != nil || lt.Must(c.View().Lie(1)).Liar.Name != "m2" {
		t.Errorf("a false share: %v", err)
	}
}

func TestALateReportsTossDoesNotCountWhileItsTallyCollects(t *testing.T) {
	c, form := sampledTally(4)
	if c.View().CheckOwnToss(form) == nil {
		t.Error("it counts for a seat with no commitment")
	}
	c.Commit(form.Tally.Number, 0, someResults)
	if c.View().CheckOwnToss(form) == nil {
		t.Error("it counts beside a block's toss")
	}
	for seat := range uint32(len(tenThousand)) {
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(form.Tally.Number, seat, "")}})...)
	}
	lt.Must(0, c.View().CheckOwnToss(form))
}
