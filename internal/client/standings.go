package client

import (
	"context"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// standingsTimeout is how long a client waits for a long board's top, before it fetches all the rows.
const standingsTimeout = 10 * time.Second

// Top is [Client.Leaderboard] and then [board.Board.Top], but that the result's Scores may lack any which are not shown.
// Of a long board it fetches only those, with proof, and takes their places from a quorum of members, who have each ranked all the rows.
func (c *Client) Top(ctx context.Context, challenge string, n int) (*board.Board, error) {
	view, err := c.Read(ctx, aboutChallenge(challenge))
	if err != nil {
		return nil, err
	}
	if end, err := view.Board(challenge); err == nil && end.Rows >= board.LongBoard && n <= board.MostPlaces {
		if top, err := c.standings(ctx, view, challenge, end.Rows, uint32(n)); err == nil {
			return top, nil
		}
	}
	whole, err := c.Leaderboard(ctx, challenge)
	if err != nil {
		return nil, err
	}
	return whole.Top(n), nil
}

func (c *Client) standings(ctx context.Context, view *ledger.View, challenge string, rows uint64, n uint32) (*board.Board, error) {
	admitted, err := view.Challenge(challenge)
	if err != nil {
		return nil, err
	}
	panel, err := view.Panel(form.TestPanel(challenge))
	if err != nil {
		return nil, err
	}
	base, err := board.BaseOf(view.View, challenge)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, standingsTimeout)
	defer cancel()
	get := func(withRows bool) func(context.Context, *member) (*wire.Standings, error) {
		request := &wire.StandingsRequest{Challenge: challenge, Rows: rows, Top: n, WithRows: withRows, MinHeight: view.At().Height}
		return func(ctx context.Context, m *member) (*wire.Standings, error) { return m.api.GetStandings(ctx, request) }
	}
	digest := func(s *wire.Standings) string { return string(wire.Hash(wire.Encode(s.GetRanking()))) }
	members := c.present().members
	agreed, err := link.Gather(ctx, members, identity.Quorum(len(members)), digest, get(false))
	if err != nil {
		return nil, err
	}
	ranking := agreed[0].Ranking
	if ranking.GetEpoch() != base.Epoch {
		return nil, errors.New("the board has just moved to another base")
	}
	return ask(ctx, c, &c.downloads, get(true), func(answer *wire.Standings) (*board.Board, error) {
		at, state, err := c.checkpoints.Fresh(answer.Rows)
		if err != nil {
			return nil, err
		}
		if string(at.Generation) != string(view.At().Generation) || at.Height < view.At().Height {
			return nil, errGivenUp
		}
		var scores []*score.Score
		for _, row := range board.RowsOf(ranking) {
			s, err := board.ScoreIn(ledger.NewView(at, state).View, challenge, row, func(row *wire.Row) (*score.Score, error) { return score.Of(admitted.Spec, panel, row) }, scores)
			if err != nil {
				return nil, err
			}
			scores = append(scores, s)
		}
		top := board.FromRanking(admitted.Spec, base, ranking, scores)
		top.Height, top.Provisional = view.At().Height, top.Provisional && !admitted.Withdrawn
		return top, nil
	})
}
