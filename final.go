package tallyboard

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/client"
)

// Choose sends one of the team's submissions to its challenge's final, in place of the latest. It can be changed until the close.
func (t *Team) Choose(ctx context.Context, id string) error {
	defer t.keep()
	binary, err := parseID(id)
	if err != nil {
		return err
	}
	status, err := t.client.Status(ctx, binary)
	if err != nil {
		return exported(err)
	}
	return exported(t.client.Choose(ctx, status))
}

// Finalist is a team's result in a final.
type Finalist struct {
	// Rank counts from 1, among the proved scores or else among the others. It is 0 only in a final that is not sealed, if noise hides the figure.
	Rank int
	// Tied is the best and the worst place that noise cannot tell from that one, even if a hospital widened its noise, and TiedIfFair if none did.
	// Each is zero if there is no tie, and only a sealed final gives the second.
	Tied, TiedIfFair [2]int
	// Centred is the Brier score by which it is ranked, if it was in the last step of a centred round, and otherwise nil. The Score is then that of the first round.
	Centred *float64
	*Score
}

// WaitFinal waits for a challenge's close and its final, checks every finalist's receipt, and returns them best first.
// Unless progress is nil, it gets a line whenever there is news.
func (t *Team) WaitFinal(ctx context.Context, challenge string, progress func(string)) (ranking []Finalist, _ error) {
	defer t.keep()
	if progress == nil {
		progress = func(string) {}
	}
	scores := map[uint64]*Score{}
	b, err := t.client.WaitFinal(ctx, challenge, progress, func(r *client.Receipt) (err error) {
		if r.Score != nil {
			scores[r.Tally], err = scoreOf(r.Proved, r.Data)
		}
		return err
	})
	if err != nil {
		return nil, exported(err)
	}
	for _, group := range b.Groups {
		for _, s := range group.Scores {
			if checked := scores[s.Tally]; checked != nil { // a postponed finalist may have come since
				finalist := Finalist{Rank: s.Rank, Tied: s.Tied, TiedIfFair: s.TiedIfFair, Score: checked}
				if s.Centred != nil {
					finalist.Centred = &s.Centred.Brier
				}
				ranking = append(ranking, finalist)
			}
		}
	}
	return ranking, nil
}
