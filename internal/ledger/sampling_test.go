package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func samplingSpec(c *ledgertest.Consortium, name string, sample uint32) *wire.ChallengeSpec {
	spec := provingSpec(c, name, wire.Inference_INFERENCE_PROVABLE)
	spec.ProofSample = sample
	return spec
}

func roomFor(records uint32) *wire.ProofDue {
	return &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 5000, MostRecords: records}
}

var tenThousand = []uint64{1000, 1000, 1000, 2000, 5000}

func wantStrides(t *testing.T, what string, got *wire.Tally, stride, rare uint32) {
	t.Helper()
	if want := (&wire.Sampling{Stride: stride, RareStride: rare}); !proto.Equal(got.GetSampling(), want) {
		t.Errorf("%s: the strides are {%v}, and should be {%v}", what, got.GetSampling(), want)
	}
}

func TestStridesFollowTheSampleAndWhatFits(t *testing.T) {
	c := ledgertest.New(4)
	rare, closing := samplingSpec(c, "rare", 200), samplingSpec(c, "closing", 200)
	rare.RareClasses, rare.RarePerMille = []uint32{1}, 50
	for _, spec := range []*wire.ChallengeSpec{samplingSpec(c, "sampled", 300), samplingSpec(c, "small", 10_000), samplingSpec(c, "all", 0), rare} {
		c.Launch(spec, tenThousand, "ada")
	}
	wantStrides(t, "300 of 10,000", offer(c, c.Quorum(), "sampled", "a", roomFor(1<<20)), 34, 34)
	// Each seat lengthens its own stride until its proof fits.
	at := func(hospital string, t *wire.Tally) *wire.Tally {
		return ledgertest.Must(c.View().Form(t, hospital)).Tally
	}
	large := offer(c, c.Quorum(), "sampled", "b", roomFor(50))
	wantStrides(t, "a model with room for 50 records", at("h4", large), 100, 100)
	wantStrides(t, "that model at a smaller hospital", at("h3", large), 40, 40)
	wantStrides(t, "that model where it fits", at("h0", large), 34, 34)
	countReports(c, seatsUpTo(0, 5), large.Number)
	wantStrides(t, "that model's score", &wire.Tally{Sampling: ledgertest.Must(state.RowOf(c.Tally(large.Number))).Sampling}, 100, 100)
	wantStrides(t, "a sample of every record", offer(c, c.Quorum(), "small", "a", roomFor(5000)), 1, 1)
	wantStrides(t, "no sample", offer(c, c.Quorum(), "all", "a", roomFor(5000)), 1, 1)
	wantStrides(t, "no sample, and no room", at("h4", offer(c, c.Quorum(), "all", "b", roomFor(4999))), 2, 2)
	wantStrides(t, "a rare class", offer(c, c.Quorum(), "rare", "a", roomFor(1<<20)), 95, 5)
	if unproved := offer(c, c.Quorum(), "sampled", "c", nil); unproved.Sampling != nil {
		t.Errorf("a model with no proof has the strides {%v}", unproved.Sampling)
	}

	closing.ClosesMs, closing.FinalPatienceMs = c.At.TimeMs+60_000, closing.StallMs
	c.Pass(ledgertest.ChallengeMotion(closing))
	for seat, records := range tenThousand {
		name := ledgertest.HospitalName(uint32(seat))
		c.Accept(c.Enrol(name, "closing", records, 0), c.EnrolFinal(name, "closing", records))
	}
	c.Accept(c.Invite("closing", "ada"), c.Open("closing"))
	wantStrides(t, "before the close", offer(c, c.Quorum(), "closing", "a", roomFor(5000)), 50, 50)
	c.BlockAt(closing.ClosesMs, 0)
	wantStrides(t, "in the final", c.Tally(ledgertest.Must(c.View().Final("closing")).Tallies[0]), 1, 1)
}

// A hospital learns a coin from t shares, of which f may come from liars, and its report needs a quorum's. Honest
// members answer one commitment each, so only if t is over 2f are too few of them left for a second coin.
func TestNoSampleIsDrawnUnlessTheThresholdIsOverTwiceTheLiars(t *testing.T) {
	for n := 1; n <= identity.MaxMembers; n++ {
		roster := &wire.Roster{Members: make([]*wire.Member, n)}
		for threshold := range 2*identity.Faulty(n) + 1 {
			if _, err := identity.Succeed(roster, &wire.Change{Threshold: uint32(threshold)}); wire.ReasonOf(err) != wire.Reason_REASON_NOT_ALLOWED {
				t.Fatalf("t = %d of %d gets %v", threshold, n, err)
			}
		}
	}
	c := ledgertest.New(4)
	if err := c.Block(c.Approve(0, ledgertest.ChangeMotion(&wire.Change{Threshold: 2}))).Verdicts[0]; wire.ReasonOf(err) != wire.Reason_REASON_NOT_ALLOWED {
		t.Errorf("lowering t gets %v", err)
	}
}

func sampledTally(members int) (*ledgertest.Consortium, *form.Form) {
	c := ledgertest.New(members)
	c.Launch(samplingSpec(c, "sepsis", 300), tenThousand, "ada")
	return c, ledgertest.Must(c.View().Form(offer(c, c.Quorum(), "sepsis", "a", roomFor(5000)), "h0"))
}

func TestACoinOutlastsAChangeOfMembers(t *testing.T) {
	c, f := sampledTally(4)
	digest, before := wire.Hash(nil), form.Sharing(f.Key)
	toss := func(f *form.Form) (coin.Value, []byte) {
		var sent []tally.SentShare
		for _, member := range c.Everyone() {
			sent = append(sent, tally.SentShare{Member: member, Bytes: c.CoinAnswer(f.Tally.Number, 0, member, digest).Share})
		}
		toss := ledgertest.Must(f.Toss(form.Sharing(f.Key), digest))
		shares, _ := toss.CheckShares(sent)
		value, proof, err := toss.Combine(shares)
		return value, ledgertest.Must(proof, err)
	}
	first, proof := toss(f)
	c.Change(c.Replacement(0, 4))
	f = ledgertest.Must(c.View().Form(f.Tally, "h0"))
	second, _ := toss(f)
	values, errs := coin.Verify([]coin.Claim{{Toss: ledgertest.Must(f.Toss(before, digest)), Proof: proof}})
	if form.Sharing(f.Key) == before || second != first || values[0] != first {
		t.Errorf("the coin was %x and is %x, and its old proof gives %x (%v)", first, second, values[0], errs[0])
	}
}

func TestASecondCommitmentGoesOnRecord(t *testing.T) {
	c, form := sampledTally(4)
	commit := func(hospital, results string) *wire.Signed {
		return form.Commit(c.Key(hospital), wire.Hash([]byte(results)))
	}
	expose := func(first, second *wire.Signed) error {
		two := &wire.TwoCommitments{First: first, Second: second}
		return c.Block(c.Entry(ledgertest.MemberName(1), &wire.Entry{Step: &wire.Entry_TwoCommitments{TwoCommitments: two}})).Verdicts[0]
	}
	forged := commit("h1", "b")
	forged.Author = c.Key("h0").Public()
	next := ledgertest.Must(c.View().Form(offer(c, c.Quorum(), "sepsis", "b", roomFor(5000)), "h0"))
	for name, second := range map[string]*wire.Signed{
		"the same again": commit("h0", "a"), "another hospital's": commit("h1", "b"), "a forgery": forged, "nothing": nil,
		"one for another tally": next.Commit(c.Key("h0"), wire.Hash(nil)),
	} {
		if expose(commit("h0", "a"), second) == nil {
			t.Errorf("%s was taken for a second commitment", name)
		}
	}
	if err := expose(commit("h0", "a"), commit("h0", "b")); err != nil {
		t.Fatal(err)
	}
	lie, duty := ledgertest.Must(c.View().Lie(1)), ledgertest.Must(c.View().Hospital("h0")).Duties[0]
	if lie.Liar.Name != "h0" || len(lie.Statements) != 2 || !duty.Barred {
		t.Errorf("the lie is %v, and the duty %v", lie, duty)
	}
	if err := expose(commit("h0", "a"), commit("h0", "c")); wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED {
		t.Errorf("a third commitment: %v", err)
	}
}

func TestTheLedgerKeepsOnlyASeatsFirstCommitment(t *testing.T) {
	c, form := sampledTally(4)
	bring := func(signed *wire.Signed) error {
		return c.Block(c.Vouch(0, &wire.Vouch{Commitments: []*wire.Signed{signed}})).Verdicts[0]
	}
	first := form.Commit(c.Key("h0"), wire.Hash([]byte("a")))
	forged := form.Commit(c.Key("h1"), wire.Hash([]byte("b")))
	forged.Author = first.Author
	for name, signed := range map[string]*wire.Signed{
		"nothing": {}, "a forgery": forged, "a team's": form.Commit(c.Key("ada"), wire.Hash(nil)), "a short digest": form.Commit(c.Key("h0"), []byte("a")),
		"another tally's": c.Key("h0").Sign(c.Trust.ID, &wire.ResultCommitment{Tally: form.Tally.Number, TallyId: wire.Hash(nil), Digest: wire.Hash(nil)}),
	} {
		if bring(signed) == nil {
			t.Errorf("a member can use up a hospital's coin with %s", name)
		}
	}
	if bring(first) != nil || bring(form.Commit(c.Key("h0"), wire.Hash([]byte("b")))) == nil {
		t.Error("the first was refused, or a second was taken")
	}
	if kept := ledgertest.Must(c.View().FirstCommitment(form)); !proto.Equal(kept, first) {
		t.Errorf("the ledger has %v", kept)
	}
}

func TestAFalseCoinShareGoesOnRecord(t *testing.T) {
	c, form := sampledTally(4)
	expose := func(signer string, answer *wire.CoinAnswer) error {
		signed := c.Key(signer).Sign(c.Trust.ID, answer)
		signed.Author = c.Member(2).Public()
		return c.Block(c.Entry("h0", &wire.Entry{Step: &wire.Entry_FalseCoinShare{FalseCoinShare: signed}})).Verdicts[0]
	}
	answer := c.CoinAnswer(form.Tally.Number, 0, 2, wire.Hash(nil))
	if expose("m2", answer) == nil {
		t.Error("a good share went on record")
	}
	answer.Share[coin.ShareSize-32] ^= 1
	if expose("h0", answer) == nil {
		t.Error("a hospital framed a member")
	}
	if err := expose("m2", answer); err != nil || ledgertest.Must(c.View().Lie(1)).Liar.Name != "m2" {
		t.Errorf("a false share: %v", err)
	}
	if err := expose("m2", answer); wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED {
		t.Errorf("the same member again: %v", err)
	}
}

func TestNoLiarDecidesWhetherAReportLacksItsCoin(t *testing.T) {
	c, form := sampledTally(4)
	// Seat 0 has no coin, and member 0 says the opposite of the truth about every seat.
	for seat := range uint32(len(tenThousand)) {
		for _, member := range c.Quorum() {
			ref := &wire.ReportRef{Tally: form.Tally.Number, Seat: seat, Hash: wire.Hash(nil), WithoutCoin: (seat == 0) != (member == 0)}
			c.Accept(c.Vouch(member, &wire.Vouch{Reports: []*wire.ReportRef{ref}}))
		}
	}
	if seal := c.Tally(form.Tally.Number).Seal; seal.GetWithoutCoin() != 1 {
		t.Errorf("the seal is %v", seal)
	}
}

// Its proof of every record would not fit, so without its coin it can never report. It is then gone, like any that keeps a second score waiting.
func TestALiarThatHasUsedUpItsCoinCostsNoModelItsRank(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(samplingSpec(c, "sepsis", 300), slices.Repeat([]uint64{1000}, 10), "ada")
	first := offer(c, c.Quorum(), "sepsis", "a", roomFor(999)).Number
	countReports(c, firstSeats(9), first)
	runFor(c, 52_000)
	c.PretendToPublish(first)
	c.Accept(c.Working("h9"))
	countReports(c, firstSeats(9), first+1)
	// A false report uses up no coin, and a second commitment does.
	c.Accept(c.Vouches(c.Quorum()[:2], &wire.Vouch{FalseReports: []*wire.ReportRef{{Tally: first + 1, Seat: 9, Hash: wire.Hash(nil)}}})...)
	if duty := ledgertest.Must(c.View().Hospital("h9")).Duties[0]; !duty.Barred || !slices.Contains(duty.Owed, first+1) {
		t.Errorf("after a false report, the liar's duty is %v", duty)
	}
	form := ledgertest.Must(c.View().Form(c.Tally(first+1), "h9"))
	two := &wire.TwoCommitments{First: form.Commit(c.Key("h9"), wire.Hash([]byte("a"))), Second: form.Commit(c.Key("h9"), wire.Hash([]byte("b")))}
	c.Accept(c.Entry(ledgertest.MemberName(1), &wire.Entry{Step: &wire.Entry_TwoCommitments{TwoCommitments: two}}))
	c.Rest(int64(form.Spec.PatienceMs))
	if status := ledgertest.Must(c.View().Status(c.Tally(first))); status.Standing != ledger.Ranked {
		t.Errorf("after the patience, %s", status.Unranked)
	}
}
