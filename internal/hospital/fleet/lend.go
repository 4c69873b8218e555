package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// lookEvery is how often a job on a worker is told of a change in the ledger's stall timer.
	lookEvery = time.Second
	// No step of an ordinary job takes over a second. A worker that has such a job, and begins no step of any in so many looks,
	// is stuck or far too slow, even if it still answers.
	stuckLooks = 5
)

var errStuck = errors.New("the worker answers, and gets nothing done")

// A lending is the node's end of one job on a worker.
type lending struct {
	*worker.Loan
	conn call
	// isLong is set unless the job is ordinary, and questions counts those that the node has yet to answer.
	isLong    atomic.Bool
	questions atomic.Int32

	coin atomic.Pointer[wire.Coin] // the node's latest, which the report must have
}

// lend has the worker compute a job, and returns the draft.
func (s *session) lend(ctx context.Context, loan *worker.Loan) (*worker.Draft, error) {
	job := loan.Job()
	copied, err := job.Set.Copy()
	if err != nil {
		return nil, err
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	conn, err := s.dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLinkLost, err)
	}

	l := &lending{Loan: loan, conn: conn}
	task := &ww.Task{Form: ww.FormOf(&job.Form), Set: copied.Id, DueMs: job.Turn.Due.UnixMilli(), LatestMs: job.Turn.Latest.UnixMilli(), Standing: l.standing()}
	if err := conn.Send(&ww.Message{Is: &ww.Message_Task{Task: task}}, nil); err != nil {
		return nil, fmt.Errorf("%w: %w", errLinkLost, err)
	}
	l.isLong.Store(job.IsLarge())
	helpers.Go(func() { end(l.watch(ctx, &s.progress, task.Standing)) })
	for {
		m, follows, err := conn.Receive(ww.MaxResultBytes + job.Set.ResultsBytes())
		if err != nil {
			return nil, cmp.Or(context.Cause(ctx), fmt.Errorf("%w: %w", errLinkLost, err))
		}
		s.progress.Add(1)
		switch is := m.Is.(type) {
		case *ww.Message_Failure:
			return nil, m.Err()
		case *ww.Message_Computed:
			return l.finish(is.Computed, follows)
		case *ww.Message_Reached:
			l.Job().Coordinator.Reach(worker.Stage(min(is.Reached, uint32(worker.Running))))
		case *ww.Message_SetAside:
			l.isLong.Store(true)
			job.Place.SetAside()
		default:
			helpers.Go(func() { l.reply(ctx, m, follows) })
		}
	}
}

func (l *lending) standing() *ww.Standing {
	c := l.Job().Coordinator
	duty := c.Duty()
	return &ww.Standing{IdleMs: duty.GetIdleMs(), GraceMs: duty.GetGraceMs(), SuspectsTeam: c.SuspectsTeam()}
}

// watch keeps the job told, until ctx ends or the worker is stuck.
func (l *lending) watch(ctx context.Context, progress *atomic.Uint64, told *ww.Standing) error {
	for seen, still := progress.Load(), 0; wait.For(ctx, lookEvery); {
		still++
		if now := progress.Load(); now != seen || l.isLong.Load() || l.questions.Load() > 0 {
			seen, still = now, 0
		}
		if still >= stuckLooks {
			return errStuck
		}
		if now := l.standing(); !proto.Equal(now, told) {
			told = now
			_ = l.conn.Send(&ww.Message{Is: &ww.Message_Standing{Standing: now}}, nil) // lend finds out
		}
	}
	return nil
}

func (l *lending) reply(ctx context.Context, question *ww.Message, follows []byte) {
	l.questions.Add(1)
	answer, follows, err := l.answer(ctx, question, follows)
	l.questions.Add(-1)
	if err != nil {
		answer, follows = ww.Failed(err), nil
		answer.GetFailure().HasNoCoin = errors.Is(err, worker.ErrNoCoin)
	}
	answer.Call = question.Call
	_ = l.conn.Send(answer, follows) // lend finds out
}

func (l *lending) answer(ctx context.Context, question *ww.Message, follows []byte) (*ww.Message, []byte, error) {
	c := l.Job().Coordinator
	switch is := question.Is.(type) {
	case *ww.Message_WantModel:
		file, err := c.Model(ctx)
		return ww.Done(), file, err
	case *ww.Message_WantTerms:
		spec, err := c.Terms(ctx)
		return &ww.Message{Is: &ww.Message_Terms{Terms: spec}}, nil, err
	case *ww.Message_WantCoin:
		value, proof, err := c.TossCoin(ctx, is.WantCoin)
		l.coin.Store(proof)
		return &ww.Message{Is: &ww.Message_Coin{Coin: value[:]}}, nil, err
	case *ww.Message_WantSeed:
		seed, err := l.Seed(ctx)
		form := l.Job().Form
		return &ww.Message{Is: &ww.Message_Seed{Seed: &ww.Seed{Form: ww.FormOf(&form), Seed: seed[:]}}}, nil, err
	}
	return nil, nil, errors.New("a node has no such request")
}

// finish takes only the results and the proof of inference from the worker.
func (l *lending) finish(computed *ww.Computed, follows []byte) (*worker.Draft, error) {
	coin := l.coin.Load()
	results, proof, err := recordset.ParseResults(follows)
	if err != nil || computed.IsSampled != (coin != nil) || (len(proof) > 0) != (l.Job().Form.Tally.Proof != nil) {
		return nil, errors.New("the worker's result is not whole")
	}
	return &worker.Draft{Results: results, Inference: proof, Coin: coin}, nil
}
