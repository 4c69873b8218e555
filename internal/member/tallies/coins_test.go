package tallies_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const sampledTally, unprovedTally, unsavedTally = 1, 2, 3

func withASample() *lt.Consortium {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 1, 100
	c.Launch(spec, slices.Repeat([]uint64{100}, 5), "ada")
	for model, proof := range []*wire.ProofDue{{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 100}, nil} {
		offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", string(rune('a'+model)), ledger.Day(c.At.TimeMs)), Proof: proof}
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	}
	return c
}

func (r rig) commitment(hospital string, tally uint64, results byte) *wire.Signed {
	return r.Key(hospital).Sign(r.Trust.ID, &wire.ResultCommitment{Tally: tally, TallyId: r.Tally(min(tally, unprovedTally)).Id, Digest: wire.Hash([]byte{results})})
}

// askForCoins sends some commitments at once, and makes blocks until each has an answer or a refusal.
func (r rig) askForCoins(hospital string, commitments ...*wire.Signed) ([]*wire.Signed, []error) {
	answers, errs, caller := make([]*wire.Signed, len(commitments)), make([]error, len(commitments)), r.Key(hospital).Public()
	var done atomic.Int32
	for i, signed := range commitments {
		go func() {
			defer done.Add(1)
			answer, err := r.AnswerCommitment(r.t.Context(), caller, signed)
			answers[i], errs[i] = answer.GetCoinAnswer(), err
		}()
	}
	r.Await("its answers", func() bool { return int(done.Load()) == len(commitments) })
	return answers, errs
}

func (r rig) askForCoin(hospital string, commitment *wire.Signed) (*wire.Signed, error) {
	answers, errs := r.askForCoins(hospital, commitment)
	return answers[0], errs[0]
}

func TestAMemberAnswersForOneCommitment(t *testing.T) {
	r := rigOn(t, withASample())
	ask := func(hospital string, tally uint64, results byte) error {
		_, err := r.askForCoin(hospital, r.commitment(hospital, tally, results))
		return err
	}
	for name, err := range map[string]error{
		"a tally that is not saved": ask("h0", unsavedTally, 0), "a tally with no sample": ask("h0", unprovedTally, 0), "a team": ask("ada", sampledTally, 0),
	} {
		if err == nil {
			t.Errorf("there is a coin for %s", name)
		}
	}

	// Of many commitments that race, one wins. It still does on an empty disk.
	var racing []*wire.Signed
	for results := range byte(20) {
		racing = append(racing, r.commitment("h0", sampledTally, results))
	}
	_, errs := r.askForCoins("h0", racing...)
	first := slices.Index(errs, nil)
	if first < 0 || slices.Contains(errs[first+1:], nil) {
		t.Fatalf("the answers are %v", errs)
	}
	r.Await("the lie to go on record", func() bool { return lt.Must(r.View().Directory()).Lies == 1 })
	r = startRig(t, r.Consortium)
	if err := ask("h0", sampledTally, byte(first+1)); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("another commitment after a restart: %v", err)
	}
	lt.Must(0, ask("h0", sampledTally, byte(first)))
	lt.Must(0, ask("h1", sampledTally, byte(first+1)))

	// They are kept until the seal, and no longer. A late report may then have any coin.
	vouch := new(wire.Vouch)
	for seat := range uint32(5) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(sampledTally, seat, ""))
	}
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	r.CatchUp()
	kept := lt.Must(r.View().FirstCommitment(lt.Must(r.View().Form(r.Tally(sampledTally), "h0"))))
	if kept != nil || ask("h0", sampledTally, byte(first+1)) != nil {
		t.Errorf("%v is kept after the seal, or a late one is refused", kept)
	}
}

// Only the ledger is sure to outlast that, so no answer comes without a block, and another member's word there binds this one.
func TestAnAnsweredCommitmentOutlastsALossOfPower(t *testing.T) {
	r := rigOn(t, withASample())
	own, other := r.commitment("h0", sampledTally, 0), r.commitment("h0", sampledTally, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := r.AnswerCommitment(ctx, r.Key("h0").Public(), own); err == nil {
		t.Fatal("it answered for a commitment that is on no ledger")
	}
	r.Consortium.Accept(r.Vouch(1, &wire.Vouch{Commitments: []*wire.Signed{other}}))
	r.CatchUp()
	if _, err := r.askForCoin("h0", own); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("the commitment that it saw first, and the ledger did not: %v", err)
	}
	lt.Must(r.askForCoin("h0", other))
	r.Await("the lie to go on record", func() bool { return lt.Must(r.View().Directory()).Lies == 1 })
}

// hold sends a commitment, and lets so much time pass with no block. It returns a function that makes blocks until there is an answer.
func (r rig) hold(signed *wire.Signed, outage time.Duration) func() (*wire.CoinAnswer, error) {
	var (
		answer *wire.Answer
		err    error
		done   atomic.Bool
	)
	go func() {
		answer, err = r.AnswerCommitment(r.t.Context(), signed.Author, signed)
		done.Store(true)
	}()
	time.Sleep(outage)
	if done.Load() {
		r.t.Fatalf("it is turned away while the ledger is slow: %v", err)
	}
	return func() (*wire.CoinAnswer, error) {
		r.Await("its answer", done.Load)
		return lt.Must(wire.Decode[wire.CoinAnswer](answer.GetCoinAnswer().GetPayload())), err
	}
}

func TestACommitmentWaitsOutASlowLedgerAndIsAnsweredUnderTheSharingThatHoldsByThen(t *testing.T) {
	c := withASample()
	synctest.Test(t, func(t *testing.T) {
		r := startRig(t, c)
		await := r.hold(r.commitment("h0", sampledTally, 0), 10*time.Minute)
		r.Change(r.Replacement(3, 4))
		r.CatchUp()
		now := form.Sharing(lt.Must(r.View().Form(r.Tally(sampledTally), "h0")).Key)
		if answer, err := await(); err != nil || answer.Sharing != now {
			t.Errorf("under sharing %d, the answer is %v, %v", now, answer, err)
		}
	})
}

func TestAnEarlyCommitmentWaitsForItsSubmissionOnlyWhileThatIsOnItsWay(t *testing.T) {
	for _, isSaved := range []bool{true, false} {
		c := announcing()
		synctest.Test(t, func(t *testing.T) {
			r := startRig(t, c)
			a := r.offerProved(1, func(*wire.Announcement) {})
			await := r.hold(lt.Must(r.View().Form(a.Tally, "h0")).Commit(r.Key("h0"), wire.Hash(nil)), 30*time.Second)
			if isSaved {
				ref := &wire.OfferRef{Submission: a.Tally.Submission, Proof: a.Tally.Proof}
				r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Offers: []*wire.OfferRef{ref}, ClockMs: r.At.TimeMs})...)
			}
			if _, err := await(); (err == nil) != isSaved || wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED {
				t.Errorf("saved %t: %v", isSaved, err)
			}
		})
	}
}
