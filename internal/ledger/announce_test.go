package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// announced returns the announcement of ada's model, if there is one when it has so long to live.
func announced(c *lt.Consortium, challenge, model string, proof *wire.ProofDue, lifeMs int64) *wire.Announcement {
	ref := &wire.OfferRef{Submission: c.Submission("ada", challenge, model, ledger.Day(c.At.TimeMs)), Proof: proof}
	request := lt.Must(c.View().CheckSubmission(ref.Submission))
	return lt.Must(c.View().Announcement(ref, request, request.Submission.ExpiresMs-lifeMs))
}

func TestOnlyWhatWillBeSavedAndSampledIsAnnounced(t *testing.T) {
	const life = ledger.RequestLifeMs
	c, _ := sampledTally(4)
	withFinal := samplingSpec(c, "final", 300)
	withFinal.ClosesMs, withFinal.FinalPatienceMs = c.At.TimeMs+3_600_000, withFinal.StallMs
	for _, spec := range []*wire.ChallengeSpec{samplingSpec(c, "exact", 0), samplingSpec(c, "vetted", 300), withFinal} {
		c.Launch(spec, tenThousand, "ada")
	}
	lt.Forge(c, "challenge/vetted", func(challenge *wire.Challenge) { challenge.Approvers = []string{"h0"} })
	lt.Forge(c, "hospital/h0", func(h *wire.Hospital) { h.Revoked = true }) // so the team needs no approval to be saved
	for name, a := range map[string]*wire.Announcement{
		"one that is saved":           announced(c, "sepsis", "a", roomFor(5000), life),
		"one with no proof":           announced(c, "sepsis", "b", nil, life),
		"a proof that is not allowed": announced(c, "sepsis", "b", roomFor(0), life),
		"an exact proof":              announced(c, "exact", "b", roomFor(5000), life),
		"one that is about to expire": announced(c, "sepsis", "b", roomFor(5000), 1000),
		"one that lasts for a day":    announced(c, "sepsis", "b", roomFor(5000), 86_400_000),
		"the first before a final":    announced(c, "final", "b", roomFor(5000), life),
		"a newcomer where some vet":   announced(c, "vetted", "b", roomFor(5000), life),
	} {
		if a != nil {
			t.Errorf("%s is announced", name)
		}
	}
	offer(c, c.Quorum(), "final", "a", roomFor(5000))
	if a := announced(c, "final", "b", roomFor(5000), life); !slices.Equal(a.GetSeats(), seatsUpTo(0, 5)) {
		t.Errorf("the second before a final is announced as %v", a)
	}
}

func TestACommitmentByItsTermsCountsOnlyOnASavedTallyWithThose(t *testing.T) {
	c, _ := sampledTally(4)
	a, results, others := announced(c, "sepsis", "b", roomFor(5000), ledger.RequestLifeMs), wire.Hash([]byte("a")), wire.Hash([]byte("b"))
	byTerms := func(digest []byte, change func(*wire.Tally)) *wire.Signed {
		terms := proto.CloneOf(a.Tally)
		change(terms)
		return lt.Must(c.View().Form(terms, "h0")).Commit(c.Key("h0"), digest)
	}
	bring := func(signed *wire.Signed) error {
		return c.Block(c.Vouch(0, &wire.Vouch{Commitments: []*wire.Signed{signed}})).Verdicts[0]
	}
	expose := func(first, second *wire.Signed) error {
		two := &wire.TwoCommitments{First: first, Second: second}
		return c.Block(c.Entry("m0", &wire.Entry{Step: &wire.Entry_TwoCommitments{TwoCommitments: two}})).Verdicts[0]
	}
	early := byTerms(results, func(*wire.Tally) {})
	if bring(early) == nil {
		t.Fatal("it was taken before its submission was saved")
	}
	form := lt.Must(c.View().Form(offer(c, c.Quorum(), "sepsis", "b", roomFor(5000)), "h0"))
	for name, change := range map[string]func(*wire.Tally){
		"strides":       func(t *wire.Tally) { t.Sampling.Stride++ },
		"integer model": func(t *wire.Tally) { t.Proof.IntegerModel[0]++ },
		"figures":       func(t *wire.Tally) { t.Figures = 1 },
	} {
		if stale := byTerms(others, change); bring(stale) == nil || expose(stale, form.Commit(c.Key("h0"), results)) == nil {
			t.Errorf("an honest commitment for other %s uses up the coin, or is held against its hospital", name)
		}
	}
	if bring(early) != nil || bring(form.Commit(c.Key("h0"), others)) == nil {
		t.Error("the first was refused, or a second was taken")
	}
	block := lt.Must(c.View().BlockOf(form))
	path := lt.Must(c.View().Paths(form.Tally, block))[0]
	if kept := lt.Must(c.View().FirstCommitment(form)); !proto.Equal(kept, early) || !bytes.Equal(form.Root(results, path), block.Root) {
		t.Errorf("the ledger has %v, under %x", kept, block.Root)
	}
	if expose(early, form.Commit(c.Key("h0"), results)) == nil || expose(early, form.Commit(c.Key("h0"), others)) != nil {
		t.Error("the two forms are not judged by their digests alone")
	}
}

func TestTheBlockThatSavesASubmissionCanEndWithItsCommitments(t *testing.T) {
	for name, flaw := range map[string]struct {
		lacking      int // vouches
		otherTerms   bool
		saved, taken bool
	}{
		"none":            {saved: true, taken: true},
		"a vouch too few": {lacking: 1},
		"other terms":     {otherTerms: true, saved: true},
	} {
		c, _ := sampledTally(4)
		a := announced(c, "sepsis", "b", roomFor(5000), ledger.RequestLifeMs)
		var entries [][]byte
		for _, member := range c.Quorum()[flaw.lacking:] {
			entries = append(entries, c.Vouch(member, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: a.Tally.Submission, Proof: a.Tally.Proof}}, ClockMs: c.At.TimeMs}))
		}
		terms := proto.CloneOf(a.Tally)
		if flaw.otherTerms {
			terms.Sampling.Stride++
		}
		results := wire.Hash([]byte("a"))
		early := lt.Must(c.View().Form(terms, "h0")).Commit(c.Key("h0"), results)
		verdicts := c.Block(append(entries, c.Vouch(0, &wire.Vouch{Commitments: []*wire.Signed{early}}))...).Verdicts
		// An entry that has saved something must be kept, or a replay would save it later in the block.
		saved, err := c.View().Submission(a.Tally.Id)
		if (err == nil) != flaw.saved || (verdicts[len(entries)] == nil) != flaw.saved {
			t.Fatalf("%s: looking for the submission gives %v, and the verdicts are %v", name, err, verdicts)
		}
		if !flaw.saved {
			continue
		}
		form := lt.Must(c.View().Form(saved, "h0"))
		block := lt.Must(c.View().BlockOf(form))
		if (block != nil) != flaw.taken || (flaw.taken && !bytes.Equal(form.Root(results, lt.Must(c.View().Paths(saved, block))[0]), block.Root)) {
			t.Errorf("%s: the commitment is under %v", name, block)
		}
	}
}
