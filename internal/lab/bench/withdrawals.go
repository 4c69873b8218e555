package bench

import (
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// mayLeaveOut returns each choice of withdrawals that a score could rightly have heeded. It must heed those that were confirmed
// before it began, and cannot those that were asked for after a client had it.
func (h *history) mayLeaveOut(a *attempt, s *score.Score) [][]int {
	choices := [][]int{nil}
	for _, w := range h.withdrawals {
		from, to := h.lifeOf(a, s)
		switch {
		case w.Challenge != a.records || !slices.Contains(s.Hospitals, h.hospitals[w.Hospital]) || w.Asked.After(to):
		case !w.Confirmed.IsZero() && w.Confirmed.Before(from):
			for i, choice := range choices {
				choices[i] = append(slices.Clip(choice), w.Index)
			}
		default:
			for _, choice := range choices {
				choices = append(choices, append(slices.Clip(choice), w.Index))
			}
		}
	}
	return choices
}

// lifeOf returns two times between which a score's reports were made.
func (h *history) lifeOf(a *attempt, s *score.Score) (from, to time.Time) {
	from, to = h.record.Start.Add(a.sent), h.record.End
	if l := h.record.Ledger; s.Rescores != 0 && l != nil && s.Tally <= uint64(len(l.Tallies)) {
		from = time.UnixMilli(l.Tallies[s.Tally-1].Saved.GetTimeMs())
	}
	if s.Rescores == 0 && a.checked != 0 {
		to = h.record.Start.Add(a.checked)
	}
	return from, to
}
