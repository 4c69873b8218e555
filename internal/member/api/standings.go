package api

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/standings"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
)

// KeepStandings ranks the long boards for GetStandings, until ctx ends.
func (s *Server) KeepStandings(ctx context.Context) { s.standings.Run(ctx) }

// GetStandings needs no poll, since the first rows of a board never change.
func (api publicAPI) GetStandings(ctx context.Context, request *wire.StandingsRequest) (*wire.Standings, error) {
	if err := api.Replica.Reach(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	answer := new(wire.Standings)
	return answer, api.limits.ranking.Do(ctx, accountOf(ctx).ownerOrNil(), func() error {
		return api.Replica.ReadCertified(func(v *ledger.View, reading *replica.Reading) (err error) {
			answer.Ranking, err = api.standings.Rank(ctx, request)
			if err != nil || !request.WithRows {
				return err
			}
			size := 0
			for _, n := range board.RowsOf(answer.Ranking) {
				row, err := v.EncodedRow(request.Challenge, n)
				if err != nil {
					return err
				}
				size += len(row)
				if size > maxPageBytes {
					return standings.ErrNotRanked
				}
			}
			answer.Rows, err = reading.StateProof()
			return err
		})
	})
}
