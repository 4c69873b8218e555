// Package standings keeps each long board ranked, so that a new reader need not fetch all its rows to see the top.
//
// Call [Keeper.Run], and then [Keeper.Rank] for each reader. Nothing is stored, so a member that has just started gives no rankings for a while.
package standings

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

const (
	// rowBytes is about what a ranked row takes, and poolBytes is for all boards together.
	rowBytes, poolBytes = board.RowBytes, 256 << 20
	// nearRows is how far from a board's end, as it was last read here, a reader may ask to have it ranked.
	nearRows    = 256
	followEvery = 2 * time.Second
)

// ErrNotRanked is no refusal: the reader can fetch the rows and rank them itself.
var ErrNotRanked = errors.New("this member has not ranked that board at that length; read its rows with GetBoard")

// Ledger is the member's replica.
type Ledger interface {
	Read(func(*ledger.View) error) error
	Advanced() <-chan struct{}
}

// Keeper is safe for concurrent use.
type Keeper struct {
	ledger Ledger
	pool   *fair.Pool
	boards sync.Map // by challenge, a followed
}

// followed is a board as far as it has been read. What it points to is never changed.
type followed struct {
	spec   *wire.ChallengeSpec
	claim  *fair.Claim
	ranked *board.Board   // all but the last rows
	last   []*score.Score // at least nearRows, once it has so many
}

// New returns a keeper that has read nothing.
func New(l Ledger) *Keeper { return &Keeper{ledger: l, pool: fair.Memory.Pool(poolBytes)} }

// Run follows the long boards, newest first and as many as there is room for, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for ctx.Err() == nil {
		advanced := k.ledger.Advanced()
		// Whatever fails is tried again after the next block, and its readers do without meanwhile.
		_ = k.ledger.Read(func(v *ledger.View) error {
			directory, err := v.Directory()
			for _, challenge := range slices.Backward(directory.GetChallenges()) {
				err = errors.Join(err, k.follow(ctx, v, challenge))
			}
			return err
		})
		wait.For(ctx, followEvery)
		wait.On(ctx, advanced)
	}
}

func (k *Keeper) load(challenge string) (followed, bool) {
	held, _ := k.boards.Load(challenge)
	f, ok := held.(followed)
	return f, ok
}

func (k *Keeper) follow(ctx context.Context, v *ledger.View, name string) error {
	end, err := v.Board(name)
	if err != nil || end.Rows < board.LongBoard {
		return err
	}
	challenge, err := v.Challenge(name)
	if err != nil {
		return err
	}
	f, known := k.load(name)
	if known && !(f.standsIn(v) && f.claim.Grow(int(end.Rows-f.rows())*rowBytes)) {
		k.drop(name, f)
		known = false
	}
	if !known {
		f = followed{spec: challenge.Spec, ranked: board.New(challenge.Spec, nil, false)}
		f.claim = k.pool.Claim(fair.Owner{""}, int(end.Rows)*rowBytes, func() { k.boards.Delete(name) })
		if f.claim == nil {
			return nil
		}
	}
	f.last, err = f.readUpTo(ctx, v, end.Rows)
	if err != nil {
		k.drop(name, f)
		return err
	}
	if base, err := board.BaseOf(v.View, name); err == nil { // otherwise Rank says why
		f.ranked = f.ranked.On(base)
	}
	if settled := len(f.last) - nearRows; settled >= nearRows {
		f.ranked, f.last = f.ranked.With(f.spec, f.last[:settled]), slices.Clone(f.last[settled:])
	}
	k.boards.Store(name, f)
	if !f.claim.Grow(0) { // it was evicted meanwhile
		k.drop(name, f)
	}
	return nil
}

func (k *Keeper) drop(name string, f followed) {
	k.boards.Delete(name)
	f.claim.Release()
}

// standsIn reports whether the rows that have been read would give the same scores in a later state.
func (f followed) standsIn(v *ledger.View) bool {
	challenge, _ := v.Challenge(f.spec.Name) // what cannot be read differs
	return proto.Equal(challenge.GetSpec(), f.spec)
}

func (f followed) rows() uint64 { return uint64(len(f.ranked.Scores) + len(f.last)) }

// readUpTo returns the scores that follow the ranked ones, on a board of so many rows.
func (f followed) readUpTo(ctx context.Context, v *ledger.View, rows uint64) ([]*score.Score, error) {
	panel, err := v.Panel(form.TestPanel(f.spec.Name))
	if err != nil {
		return nil, err
	}
	scores := slices.Clip(f.last)
	for n := f.rows(); n < rows; n++ {
		s, err := board.ScoreIn(v.View, f.spec.Name, n, func(row *wire.Row) (*score.Score, error) { return score.ForRanking(f.spec, panel, row) }, scores)
		if err != nil || ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
		scores = append(scores, s)
	}
	return scores[:rows-uint64(len(f.ranked.Scores))], nil
}

// Rank returns the top of a board's first rows.
func (k *Keeper) Rank(ctx context.Context, request *wire.StandingsRequest) (*wire.Ranking, error) {
	f, known := k.load(request.Challenge)
	if !known || request.Rows < uint64(len(f.ranked.Scores)) || request.Rows > f.rows()+nearRows {
		return nil, ErrNotRanked
	}
	var (
		later []*score.Score
		base  board.Base
	)
	err := k.ledger.Read(func(v *ledger.View) (err error) {
		if !f.standsIn(v) {
			return ErrNotRanked
		}
		base, err = board.BaseOf(v.View, request.Challenge)
		if err != nil {
			return err
		}
		later, err = f.readUpTo(ctx, v, request.Rows)
		return err
	})
	if err != nil {
		return nil, err
	}
	ranking := f.ranked.With(f.spec, later).On(base).Ranking(int(min(request.Top, board.MostPlaces+1)))
	if len(ranking.Places) > board.MostPlaces {
		return nil, ErrNotRanked
	}
	return ranking, nil
}
