package checker

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// checkSubmissions holds what teams sent and were told against what the ledger saved.
func (q *inquiry) checkSubmissions() {
	sent := map[string]string{} // the team, by submission
	for _, c := range q.Calls {
		if c.Kind != Submit {
			continue
		}
		sent[c.Submission] = c.Team
		switch t, refused := q.tallies[c.Submission], c.Refused != 0 && !q.byLiar(&c); {
		case t != nil && c.MustRefuse == wire.Reason_REASON_QUOTA:
			q.broken(TwentyADay, "%s got it saved, over quota, as tally %d", q.describe(&c), t.Number)
		case t != nil && c.MustRefuse != 0:
			q.broken(TrueRefusals, "%s got it saved as tally %d, and should have got %v", q.describe(&c), t.Number, c.MustRefuse)
		case t != nil && refused:
			q.broken(TrueRefusals, "%s gave %v, and it is tally %d", q.describe(&c), c.Refused, t.Number)
		case refused && c.Refused != c.MustRefuse && (c.MustRefuse != 0 || c.Refused != wire.Reason_REASON_QUOTA):
			q.broken(TrueRefusals, "%s gave %v, which is not so", q.describe(&c), c.Refused)
		}
	}
	for _, t := range q.Ledger.submissions() {
		s := new(wire.Submission)
		switch {
		case !open(q.Consortium, t.Submission, s) || !bytes.Equal(t.Id, submissionID(q.Consortium, t.Submission.Author, s)) || t.Panel != testPanel(s.Challenge):
			q.broken(OnlyWhatWasSent, "tally %d is not what its team signed", t.Number)
		case int64(s.Day) != day(timeOf(t.Saved)):
			q.broken(OnlyWhatWasSent, "tally %d was signed for day %d, and saved on another", t.Number, s.Day)
		case sent[idOf(t)] != t.Team:
			q.broken(OnlyWhatWasSent, "tally %d is in the name of %s, which never sent it", t.Number, t.Team)
		}
	}
}

// A quotaStep is a call as the model of a quota sees it. That model's state is how much is used.
type quotaStep struct {
	saved int // the submission was the team's nth
	used  int // or else, exactly so much was used
}

var quotaModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, _ any) (bool, any) {
		used, step := state.(int), input.(quotaStep)
		if step.saved == 0 {
			return used == step.used, used
		}
		return step.saved == used+1, step.saved
	},
}

// checkQuotas asks whether each team's calls, through whichever members, could have met one counter.
// A run stays within one day.
func (q *inquiry) checkQuotas() {
	used, nth := map[string]int{}, map[string]int{}
	for _, t := range q.Ledger.submissions() {
		used[t.Team]++
		nth[idOf(t)] = used[t.Team]
		if used[t.Team] == quota+1 {
			q.broken(TwentyADay, "%s has a submission saved beyond its %d, as tally %d", t.Team, quota, t.Number)
		}
	}
	steps, firstSent, confirmed := map[string][]porcupine.Operation{}, q.firstSent(), map[string]time.Duration{}
	add := func(team string, step quotaStep, sent time.Time, returned time.Duration) {
		steps[team] = append(steps[team], porcupine.Operation{Input: step, Call: int64(sent.Sub(q.Start)), Return: int64(returned)})
	}
	for _, c := range q.Calls {
		switch returned := c.Returned.Sub(q.Start); {
		case c.Kind == Submit && c.answered():
			confirmed[c.Submission] = min(cmp.Or(confirmed[c.Submission], returned), returned)
		case q.byLiar(&c):
		case c.Kind == Submit && c.Refused == wire.Reason_REASON_QUOTA:
			add(c.Team, quotaStep{used: quota}, c.Sent, returned)
		case c.Kind == Quota && c.answered():
			add(c.Team, quotaStep{used: c.Used}, c.Sent, returned)
		}
	}
	// However often it was sent, a submission takes one unit, between its first sending and its first confirmation.
	for _, t := range q.Ledger.submissions() {
		if sent, known := firstSent[idOf(t)]; known {
			add(t.Team, quotaStep{saved: nth[idOf(t)]}, sent, cmp.Or(confirmed[idOf(t)], math.MaxInt64))
		}
	}
	for team, history := range steps {
		if verdict := porcupine.CheckOperationsTimeout(quotaModel, history, 20*time.Second); verdict != porcupine.Ok {
			q.broken(TwentyADay, "no order was found in which the %d calls of %s meet one quota (Porcupine: %s)", len(history), team, verdict)
		}
	}
}
