package teamcmd

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// lateScore answers so many questions from a ledger on which ada leads, and the rest from one on which bob's score has overtaken hers.
type lateScore struct {
	before, after *lt.Consortium
	earlyAnswers  int
}

func (l *lateScore) next() *lt.Consortium {
	l.earlyAnswers--
	if l.earlyAnswers >= 0 {
		return l.before
	}
	return l.after
}

func (l *lateScore) Final(_ context.Context, challenge string) (*client.Final, error) {
	view := l.next().View()
	return &client.Final{Final: lt.Must(view.Final(challenge)), Challenge: lt.Must(view.Challenge(challenge))}, nil
}

func (l *lateScore) Consortium(context.Context) (*ledger.View, error) { return l.next().View(), nil }

func (l *lateScore) Read(context.Context, *wire.Query) (*ledger.View, error) {
	return l.next().View(), nil
}

func (l *lateScore) TallyStatus(context.Context, uint64) (*client.Status, error) {
	return &client.Status{Challenge: "sepsis"}, nil
}

func (l *lateScore) Leaderboard(context.Context, string) (*board.Board, error) {
	teams := []string{"ada"}
	if l.next() == l.after {
		teams = []string{"bob", "ada"}
	}
	var group board.Group
	for i, team := range teams {
		group.Scores = append(group.Scores, board.Ranked{TeamRank: i + 1, Score: &score.Score{Team: team}})
	}
	return &board.Board{Groups: []board.Group{group}}, nil
}

func TestNoShortlistLacksAScoreThatIsPublishedWhileItIsRead(t *testing.T) {
	pending := lt.New(4)
	spec := pending.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs, spec.FinalShortlist = pending.At.TimeMs+60_000, 3_600_000, 1
	pending.Launch(spec, slices.Repeat([]uint64{100}, 5), "ada", "bob")
	pending.Pretend("ada", "sepsis", "first")
	late := pending.Save("bob", "sepsis", "better")
	pending.BlockAt(spec.ClosesMs, pending.NextProposer())
	after := pending.Clone()
	after.Collect(late)
	after.Publish(late)

	// No score is pending here, but bob is owed a second one.
	behind := after.Clone()
	lt.Forge(behind, "epochs/sepsis/test", func(e *wire.Epochs) { e.Result, e.Behind = false, 1 })

	a := &app{&cli.App{Stderr: io.Discard}}
	for refusal, before := range map[string]*lt.Consortium{"still on their way": pending, "the order is not known": behind} {
		for early := range 5 {
			teams, err := a.proposeShortlist(t.Context(), &lateScore{before, after, early}, "sepsis")
			waits := early > 0 && err != nil && strings.Contains(err.Error(), refusal)
			if !waits && !slices.Equal(teams, []string{"bob"}) {
				t.Errorf("with the score after %d answers, it gives %v, %v", early, teams, err)
			}
		}
	}
}
