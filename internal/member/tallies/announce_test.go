package tallies_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// offerProved has the member accept a proved model of ada's, and returns what it should announce.
func (r rig) offerProved(weight float32, before func(*wire.Announcement)) *wire.Announcement {
	admitted, now := lt.Must(prepare.InBins(lt.Must(r.View().Challenge("sepsis")).Spec, membertest.Model(weight), nil)), r.Worker.Replica.Present().AgreedMs
	signed := r.Key("ada").Sign(r.Trust.ID, &wire.Submission{
		Challenge: "sepsis", Model: wire.Hash(admitted.File), Bins: new(wire.Bins), Day: ledger.Day(now), ExpiresMs: now + ledger.RequestLifeMs,
	})
	a := lt.Must(r.View().Announcement(&wire.OfferRef{Submission: signed, Proof: admitted.Due()}, lt.Must(r.View().CheckSubmission(signed)), now))
	before(a)
	lt.Must(0, r.Worker.Accept(r.t.Context(), lt.Must(r.Admit(&wire.SubmitRequest{Submission: signed, Model: admitted.File}, true))))
	return a
}

func (r rig) endorse(a *wire.Announcement, from, signer uint32) {
	digest := ledger.AnnouncementDigest(r.Trust.ID, a)
	r.TakeAnnouncement(from, &wire.AnnouncementSignature{Digest: digest, Signature: ed25519.Sign(r.Consortium.Member(signer).Signer(), digest)})
}

func announcingRig(t *testing.T) rig { return rigOn(t, announcing()) }

func announcing() *lt.Consortium {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 2_000_000, 100
	c.Launch(spec, slices.Repeat([]uint64{100}, 5), "ada")
	c.Pass(c.HospitalMotion("outsider"))
	return c
}

func TestOnlyAQuorumsAnnouncementReachesAHospitalOnThePanel(t *testing.T) {
	r := announcingRig(t)
	inside, outside := r.Announcements("h0"), r.Announcements("outsider")
	a := r.offerProved(1, func(a *wire.Announcement) { r.endorse(a, 1, 1) })
	r.endorse(a, 1, 1)
	r.endorse(a, 2, 3)
	r.endorse(a, 9, 3)
	if news, _ := inside(); len(news) > 0 {
		t.Fatalf("two members of four announced %v", news)
	}
	r.endorse(a, 3, 3)
	news, _ := inside()
	if len(news) != 1 || identity.CheckQuorum(r.Roster(), "announcement", ledger.AnnouncementDigest(r.Trust.ID, a), news[0].Endorsements) != nil {
		t.Fatalf("a quorum announced %v", news)
	}
	again, _ := inside()
	leaked, _ := outside()
	if _, err := r.AnnouncedTally(t.Context(), a.Tally.Id, "outsider"); err == nil || len(again)+len(leaked) > 0 {
		t.Errorf("it is told twice, or a hospital with no seat is told of it or gets its model: %v, %v", again, leaked)
	}
	if got, err := r.AnnouncedTally(t.Context(), a.Tally.Id, "h0"); err != nil || !bytes.Equal(got.Id, a.Tally.Id) {
		t.Errorf("its model is not served: %v", err)
	}

	r.offerProved(2, func(rival *wire.Announcement) {
		for member := range uint32(4) {
			r.endorse(rival, member, member)
		}
	})
	if news, _ := inside(); len(news) > 0 {
		t.Errorf("a team has two unsaved submissions announced: %v", news)
	}
}

func TestAnEarlyCommitmentGetsItsCoinOnlyOnceItsSubmissionIsSaved(t *testing.T) {
	r := announcingRig(t)
	a, digest := r.offerProved(1, func(*wire.Announcement) {}), wire.Hash(nil)
	early := lt.Must(r.View().Form(a.Tally, "h0")).Commit(r.Key("h0"), digest)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if answer, err := r.AnswerCommitment(ended, early.Author, early); err == nil || answer != nil || r.BringCommitments() != nil {
		t.Fatalf("before it is saved: %v, %v", answer, err)
	}
	ref := &wire.OfferRef{Submission: a.Tally.Submission, Proof: a.Tally.Proof}
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Offers: []*wire.OfferRef{ref}, ClockMs: r.At.TimeMs})...)
	first := lt.Must(r.askForCoin("h0", early))
	form := lt.Must(r.View().Form(r.Tally(1), "h0"))
	if again, err := r.askForCoin("h0", form.Commit(r.Key("h0"), digest)); err != nil || !bytes.Equal(again.Payload, first.Payload) {
		t.Errorf("after a restart, the same results get another answer: %v", err)
	}
	if _, err := r.askForCoin("h0", form.Commit(r.Key("h0"), wire.Hash(digest))); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("other results, by the tally's number: %v", err)
	}
}

func TestAProposerBringsEarlyCommitmentsInTheBlockThatSavesTheirSubmission(t *testing.T) {
	r := stoppedRig(t, announcing())
	a := r.offerProved(1, func(*wire.Announcement) {})
	other := proto.CloneOf(a.Tally)
	other.Sampling.Stride++
	answered := make(chan error, 1)
	early := lt.Must(r.View().Form(a.Tally, "h0")).Commit(r.Key("h0"), wire.Hash(nil))
	stale := lt.Must(r.View().Form(other, "h1")).Commit(r.Key("h1"), wire.Hash(nil))
	go r.AnswerCommitment(t.Context(), stale.Author, stale)
	go func() {
		_, err := r.AnswerCommitment(t.Context(), early.Author, early)
		answered <- err
	}()
	var own [][]byte
	r.Await("an entry with the commitment", func() bool {
		own = r.BringCommitments()
		return len(own) > 0
	})
	if entry, _, _ := identity.Parse[wire.Entry](r.Trust.ID, own[0]); len(own) != 1 || len(entry.GetVouch().GetCommitments()) != 1 {
		t.Fatalf("it brings %d entries, the first being %v", len(own), entry)
	}
	ref := &wire.OfferRef{Submission: a.Tally.Submission, Proof: a.Tally.Proof}
	r.Consortium.Accept(append(r.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Offers: []*wire.OfferRef{ref}, ClockMs: r.At.TimeMs}), own...)...)
	r.CatchUp()
	if kept := lt.Must(r.View().FirstCommitment(lt.Must(r.View().Form(r.Tally(1), "h0")))); !proto.Equal(kept, early) {
		t.Errorf("after that block the ledger has %v", kept)
	}
	lt.Must(0, <-answered)
}
