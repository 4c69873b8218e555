package state

import (
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// SubmissionID names a submission. It leaves out the title and the day, so that a team which sends
// the same model again, whenever and through whichever member, is counted once against its quota.
// It covers the bins, since other bins tell more of the records, and every proof on a tally covers its id.
func SubmissionID(consortium, teamKey []byte, submission *wire.Submission) []byte {
	return wire.Digest("submission", consortium, teamKey, []byte(submission.Challenge), submission.Model, wire.Encode(submission.Bins))
}

// MaxRescores bounds the tallies that score one submission again, dropped ones included.
const MaxRescores = 128

// RescoreID is the id of the first tally that scores a submission again. Given the id of such a tally, it is that of the next.
func RescoreID(previous []byte) []byte { return wire.Digest("rescore", previous) }

// IsFirstScore reports whether a tally is a submission's own, and none that the rules began.
func IsFirstScore(t *wire.Tally) bool { return t.Job == nil && !form.IsInFinal(t) && t.Rescores == 0 }

// IsCollecting reports whether a tally still takes reports.
func IsCollecting(t *wire.Tally) bool { return t.Seal == nil && t.Dropped == nil && !t.ForFinal }

// NotScored returns the refusal of anything that needs the score of a submission which was saved only for the final.
func NotScored(t *wire.Tally) error {
	return wire.Refuse(wire.Reason_REASON_NOT_FOUND,
		"submission %d is saved for the final of %s, and has no score of its own; \"tallyboard status %[1]d\" shows its part in that", t.Number, form.ChallengeOf(t.Panel))
}

// FinalistID is the id of the tally that scores a submission in the final.
func FinalistID(submission []byte) []byte { return wire.Digest("finalist", submission) }

// EntrantOf returns a team's place in a challenge's final, or nil if it has no submission there.
func EntrantOf(team *wire.Team, challenge string) *wire.Entrant {
	return lists.Find(team.GetEntrants(), func(entrant *wire.Entrant) bool { return entrant.Challenge == challenge })
}

// Entered returns the tally of the submission that an entrant sends to the final. Without a choice it is
// the latest, not the best: scores over different cohorts have no best, and some may be pending at the close.
func Entered(entrant *wire.Entrant) uint64 {
	if entrant.GetChosen() != 0 {
		return entrant.Chosen
	}
	return entrant.GetLatest()
}

// IsFixedAtSeal reports whether a tally's seal and plaintext give the whole of its row, so that a receipt need not wait for its publication.
func IsFixedAtSeal(t *wire.Tally) bool { return t.Job == nil && t.Figures >= 2 }

// RowOf returns the row of a published tally.
func RowOf(t *wire.Tally) (*wire.Row, error) {
	submission, err := form.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	dated := t.GetResult().GetAt()
	if IsFixedAtSeal(t) {
		dated = t.GetSeal().GetAt()
	}
	return &wire.Row{
		Tally:       t.Number,
		Id:          t.Id,
		Entered:     t.Entered,
		Rescores:    t.Rescores,
		Team:        t.Team,
		Title:       submission.Title,
		Model:       submission.Model,
		SavedMs:     t.GetSaved().GetTimeMs(),
		PublishedMs: dated.GetTimeMs(),
		Cohort:      t.GetSeal().GetCohort(),
		Counts:      t.GetResult().GetCounts(),
		Bins:        submission.Bins,
		Figures:     t.Figures,
		Sampling:    form.SamplingOfScore(t),
		Seats:       t.GetSeal().GetSeats(),
		WithoutCoin: t.GetSeal().GetWithoutCoin(),
		Dropouts:    t.GetSeal().GetDropouts(),
		AfterResult: t.GetSeal().GetAfterResult(),

		NoiseWidth: t.NoiseWidth,
		Spent:      t.GetSeal().GetSpent(),
		Coin:       t.GetResult().GetCoin(),
	}, nil
}

// WasGivenUp reports whether a tally is a second score, a finalist or a step that the rules dropped as hopeless. Its submission's own score stands.
func WasGivenUp(t *wire.Tally) bool {
	return (t.GetRescores() != 0 || t.GetEntered() != 0 || t.GetStep() != nil) && t.Dropped != nil && t.Grounds == wire.Grounds_GROUNDS_UNSPECIFIED
}

// WhyGivenUp says why the rules dropped a tally that [WasGivenUp].
func WhyGivenUp(t *wire.Tally) string {
	if t.Entered != 0 {
		return WhyNeverRanked
	}
	if t.Step != nil {
		return "a hospital of the final's cohort did not finish it in time, or the ledger was recovered"
	}
	return "the ranking no longer needed it, or its model is not proved and a hospital could not finish it; the first score stands"
}

// WhyNeverRanked is [WhyGivenUp] for a finalist.
const WhyNeverRanked = "the final was sealed without this model, and one of its hospitals was revoked, or excluded from further sums, before it had finished it; so it can never be ranked"

// DescribeGrounds says why a submission was set aside, or is "" for grounds that the rules do not know.
func DescribeGrounds(grounds wire.Grounds) string {
	return map[wire.Grounds]string{
		wire.Grounds_GROUNDS_OVERRUN:   "its model runs far longer than its cost says",
		wire.Grounds_GROUNDS_HOSTILE:   "its model was built to harm hospitals or to probe their records",
		wire.Grounds_GROUNDS_REQUESTED: "its team asked for that",
	}[grounds]
}

// WasSetAside returns the refusal of anything that needs the score of a submission which was set aside.
func WasSetAside(number uint64, grounds wire.Grounds) error {
	return wire.Refuse(wire.Reason_REASON_SET_ASIDE,
		"the members set submission %d aside, since %s; it will never be scored, so submit another model", number, DescribeGrounds(grounds))
}

// WasDropped returns the refusal of anything that needs the score of a tally which was set aside or given up, and nil for any other.
func WasDropped(t *wire.Tally) error {
	switch {
	case t.Dropped == nil:
		return nil
	case !WasGivenUp(t):
		return WasSetAside(t.Number, t.Grounds)
	case t.Entered != 0:
		return wire.Refuse(wire.Reason_REASON_SET_ASIDE, "the finalist %d was dropped, since %s", t.Number, WhyGivenUp(t))
	}
	return wire.Refuse(wire.Reason_REASON_SET_ASIDE, "the second score %d was dropped, since %s", t.Number, WhyGivenUp(t))
}

// Numbered returns the tallies that a record names, or nil for none. Like [Table.Must], it needs a [Catch].
func (v *View) Numbered(numbers []uint64) []*wire.Tally {
	return lists.Map(numbers, func(number uint64) *wire.Tally { return Tallies.Must(v, NumberID(number)) })
}
