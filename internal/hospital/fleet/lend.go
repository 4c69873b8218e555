package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// standingEvery is how often a job on a worker is told of a change in the ledger's stall timer.
const standingEvery = time.Second

// A lending is the node's end of one job on a worker.
type lending struct {
	*worker.Loan
	conn call

	mu     sync.Mutex // guards the node's latest answers, of which the report is made
	report *worker.Report
	coin   *wire.Coin
}

// lend has the worker compute a job, and returns the report.
func (s *session) lend(ctx context.Context, loan *worker.Loan) (*worker.Report, error) {
	job := loan.Job()
	copied, err := job.Set.Copy()
	if err != nil {
		return nil, err
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	conn, err := s.dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLinkLost, err)
	}

	l := &lending{Loan: loan, conn: conn}
	task := &ww.Task{Form: ww.FormOf(&job.Form), Set: copied.Id, DueMs: job.Turn.Due.UnixMilli(), LatestMs: job.Turn.Latest.UnixMilli(), Standing: l.standing()}
	if err := conn.Send(&ww.Message{Is: &ww.Message_Task{Task: task}}, nil); err != nil {
		return nil, fmt.Errorf("%w: %w", errLinkLost, err)
	}
	helpers.Go(func() { l.keepTold(ctx, task.Standing) })
	for {
		m, follows, err := conn.Receive(ww.MaxResultBytes)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errLinkLost, err)
		}
		switch is := m.Is.(type) {
		case *ww.Message_Failure:
			return nil, m.Err()
		case *ww.Message_Computed:
			return l.finish(is.Computed, follows)
		case *ww.Message_Reached:
			l.Job().Coordinator.Reach(worker.Stage(min(is.Reached, uint32(worker.Running))))
		case *ww.Message_SetAside:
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

func (l *lending) keepTold(ctx context.Context, told *ww.Standing) {
	for wait.For(ctx, standingEvery) {
		if now := l.standing(); !proto.Equal(now, told) {
			told = now
			_ = l.conn.Send(&ww.Message{Is: &ww.Message_Standing{Standing: now}}, nil) // lend finds out
		}
	}
}

func (l *lending) reply(ctx context.Context, question *ww.Message, follows []byte) {
	answer, follows, err := l.answer(ctx, question, follows)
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
		l.mu.Lock()
		defer l.mu.Unlock()
		l.coin = proof
		return &ww.Message{Is: &ww.Message_Coin{Coin: value[:]}}, nil, err
	case *ww.Message_WantEncryption:
		report, err := l.Encrypt(ctx, ww.Counts(follows))
		if err != nil {
			return nil, nil, err
		}
		form := l.Job().Form
		l.mu.Lock()
		defer l.mu.Unlock()
		l.report = report
		if form.Tally.Proof == nil { // and then the worker has no use for the noise
			return &ww.Message{Is: &ww.Message_Encryption{Encryption: &ww.Encryption{Form: ww.FormOf(&form)}}}, nil, nil
		}
		encryption := &ww.Encryption{Form: ww.FormOf(&form), Encrypted: report.Encrypted, Seed: report.Kept.Seed}
		return &ww.Message{Is: &ww.Message_Encryption{Encryption: encryption}}, ww.CountBytes(report.Kept.Counts), nil
	}
	return nil, nil, errors.New("a node has no such request")
}

// finish takes only the proof of inference from the worker.
func (l *lending) finish(computed *ww.Computed, proof []byte) (*worker.Report, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.report == nil || computed.IsSampled != (l.coin != nil) || (len(proof) > 0) != (l.Job().Form.Tally.Proof != nil) {
		return nil, errors.New("the worker's result is not whole")
	}
	report := *l.report
	report.Inference, report.Coin = proof, l.coin
	return &report, nil
}
