package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func isFinalist(t *wire.Tally) bool { return t.Entered != 0 }

// times checks each score's tally against the times of its challenge.
func (r *Record) times(scores []*wire.Tally) Check {
	c := Check{Name: "times", Claim: "every submission was saved between its challenge's opening and closing times, and no final began before the close"}
	for _, t := range scores {
		spec, at := r.challenges[submissionOf(t).Challenge].GetSpec(), t.Saved.GetTimeMs()
		if closed := spec.GetClosesMs() != 0 && at >= spec.ClosesMs; closed != isFinalist(t) || at < spec.GetOpensMs() {
			c.find("tally %d began at a time when %s did not allow it", t.Number, spec.GetName())
		}
	}
	return c
}

func choiceOf(team *wire.Team, challenge string) uint64 {
	return lists.Find(team.GetEntrants(), func(entrant *wire.Entrant) bool { return entrant.Challenge == challenge }).GetChosen()
}

func (r *Record) teamChanged(at *wire.Checkpoint, old, team *wire.Team) {
	for _, entrant := range slices.Concat(old.GetEntrants(), team.Entrants) {
		name := entrant.Challenge
		if choiceOf(old, name) != choiceOf(team, name) && at.TimeMs >= r.challenges[name].GetSpec().GetClosesMs() {
			r.choices.find("the choice of %s for %s changed at height %d, after the close", team.Card.GetName(), name, at.Height)
		}
	}
}

// checkFinals works out from the submissions and the choices who should be in each final.
func (r *Record) checkFinals(scores []*wire.Tally) Check {
	c := Check{Name: "finals", Findings: slices.Clone(r.choices.Findings)}
	due := map[string]*wire.Tally{}                                // the submission that each team sends, by panel and team
	began, named := map[string]*wire.Moment{}, map[string]uint32{} // by challenge
	cohorts, finalists := map[string][]uint32{}, 0
	for _, t := range scores {
		name := submissionOf(t).Challenge
		challenge, place := r.challenges[name], name+"/final/"+t.Team
		if !isFinalist(t) && submissionOf(t).Bins.GetPair() { // which no team can send to a final
			continue
		}
		if !isFinalist(t) {
			if (t.ForFinal && t.Seal != nil) || (challenge.GetSpec().GetNoBoard() && !t.ForFinal) {
				c.find("tally %d may be scored only in the final of %s", t.Number, name)
			}
			chosen := choiceOf(r.teams[t.Team], name)
			if challenge.GetClosed() && !challenge.Withdrawn && challenge.Spec.GetFinalPatienceMs() != 0 && (chosen == 0 || chosen == t.Number) {
				due[place] = t
			}
			continue
		}
		if sent := due[place]; sent.GetNumber() != t.Entered || t.Panel != form.PanelOfFinal(challenge.GetSpec()) || string(wire.Encode(sent.Submission)) != string(wire.Encode(t.Submission)) {
			c.find("tally %d is not the one submission that %s sent to the final of %s", t.Number, t.Team, name)
		}
		delete(due, place)
		finalists++
		began[name], named[name] = cmp.Or(began[name], t.Saved), named[name]+1
		if most := mostFinalists(challenge.GetSpec(), began[name]); (most > 0 && named[name] > most) || !proto.Equal(began[name], t.Saved) {
			c.find("tally %d joined the final of %s late, or beyond its shortlist", t.Number, name)
		}
		if cohorts[name] == nil {
			cohorts[name] = t.Seal.GetCohort()
		}
		if t.Seal != nil && !slices.Equal(t.Seal.Cohort, cohorts[name]) {
			c.find("tally %d has another cohort than the rest of the final of %s", t.Number, name)
		}
	}
	for _, place := range slices.Sorted(maps.Keys(due)) {
		if name := submissionOf(due[place]).Challenge; mostFinalists(r.challenges[name].Spec, began[name]) == 0 {
			c.find("%s is missing from its final", due[place].Team)
		}
	}
	c.Claim = fmt.Sprintf("each of %d finalists is what its team had chosen by the close, or else its latest; no team is missing, unless the terms have a shortlist, and each final has one cohort", finalists)
	return c
}

// mostFinalists returns the length of the shortlist for a final that began at a moment, or has not begun. It is 0 if every team must be in it.
func mostFinalists(spec *wire.ChallengeSpec, began *wire.Moment) uint32 {
	if began != nil && began.TimeMs >= spec.GetClosesMs()+(30*24*time.Hour).Milliseconds() {
		return 0
	}
	return spec.GetFinalShortlist()
}

// keepsTerms reports whether a challenge's terms are as they were, but for what an amendment on record may change before the close.
func keepsTerms(old, c *wire.Challenge) bool {
	if old.Closed || len(c.Amended) <= len(old.Amended) {
		return proto.Equal(old.Spec, c.Spec) && old.Withdrawn == c.Withdrawn && len(c.Amended) == len(old.Amended)
	}
	was, is := old.Spec, proto.CloneOf(c.Spec)
	onlyRise := is.ClosesMs >= was.ClosesMs && (is.ClosesMs == 0) == (was.ClosesMs == 0) && is.MaxModelBytes >= was.MaxModelBytes && is.MaxModelCost >= was.MaxModelCost
	is.Title, is.Description, is.Contact = was.Title, was.Description, was.Contact
	is.ClosesMs, is.EarlierClosesMs, is.MaxModelBytes, is.MaxModelCost = was.ClosesMs, was.EarlierClosesMs, was.MaxModelBytes, was.MaxModelCost
	return onlyRise && proto.Equal(was, is)
}

// boardOf returns the name of the board that a tally's score belongs on.
func boardOf(t *wire.Tally) string {
	if isFinalist(t) {
		return form.FinalPanel(form.ChallengeOf(t.Panel))
	}
	return strings.TrimSuffix(t.Panel, "/test")
}
