package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A borrowing is a worker's end of one job. It is that job's [worker.Lender] and [worker.Place].
type borrowing struct {
	conn     call
	log      *slog.Logger
	number   uint64 // of the tally, once that is saved
	giveBack context.CancelCauseFunc
	standing atomic.Pointer[ww.Standing]
	calls    atomic.Uint32
	answers  sync.Map // by call, each chan answer
}

type answer struct {
	*ww.Message
	follows []byte
}

// borrow computes a task, and returns once the node has hung up.
func (s *server) borrow(ctx context.Context, conn call, task *ww.Task, set *recordset.Set) {
	ctx, giveBack := context.WithCancelCause(ctx)
	defer giveBack(nil)
	b := &borrowing{conn: conn, log: s.Log, giveBack: giveBack}
	b.standing.Store(task.Standing)
	var listening sync.WaitGroup
	defer listening.Wait()
	listening.Go(b.listen)

	form, err := task.Form.Parse()
	b.number = form.Tally.GetNumber()
	if set == nil {
		err = errors.New("the worker lacks these records")
	}
	if err == nil {
		turn := schedule.Turn{Due: time.UnixMilli(task.DueMs), Latest: time.UnixMilli(task.LatestMs)}
		err = s.Worker.Attempt(ctx, worker.Job{Coordinator: b, Form: form, Set: set, Turn: turn, Place: b})
	}
	if errors.Is(context.Cause(ctx), errClaimed) {
		err = errClaimed
	} else if ctx.Err() != nil {
		return
	}
	if err != nil {
		s.Log.Warn("giving a job back to the node", "tally", form.Tally.GetNumber(), "reason", err)
		b.tell(ww.Failed(err))
	}
}

func (b *borrowing) listen() {
	for {
		m, follows, err := b.conn.Receive(form.MaxModelBytes)
		if err != nil {
			b.giveBack(errLinkLost)
			return
		}
		if m.GetStanding() != nil {
			b.standing.Store(m.GetStanding())
		} else if waiting, found := b.answers.LoadAndDelete(m.Call); found {
			waiting.(chan answer) <- answer{m, follows}
		}
	}
}

func (b *borrowing) ask(ctx context.Context, question *ww.Message, follows []byte) (answer, error) {
	answered := make(chan answer, 1)
	question.Call = b.calls.Add(1)
	b.answers.Store(question.Call, answered)
	if err := b.conn.Send(question, follows); err != nil {
		return answer{}, err
	}
	select {
	case a := <-answered:
		if a.GetFailure().GetHasNoCoin() {
			return a, fmt.Errorf("%w: %w", worker.ErrNoCoin, a.Err())
		}
		return a, a.Err()
	case <-ctx.Done():
		return answer{}, ctx.Err()
	}
}

// tell leaves a lost link for listen to find.
func (b *borrowing) tell(m *ww.Message) { _ = b.conn.Send(m, nil) }

func (b *borrowing) Model(ctx context.Context) ([]byte, error) {
	a, err := b.ask(ctx, &ww.Message{Is: &ww.Message_WantModel{WantModel: new(ww.Empty)}}, nil)
	return a.follows, err
}

func (b *borrowing) Terms(ctx context.Context) (*wire.ChallengeSpec, error) {
	a, err := b.ask(ctx, &ww.Message{Is: &ww.Message_WantTerms{WantTerms: new(ww.Empty)}}, nil)
	return a.GetTerms(), err
}

func (b *borrowing) Duty() *wire.Duty {
	s := b.standing.Load()
	return &wire.Duty{IdleMs: s.GetIdleMs(), GraceMs: s.GetGraceMs()}
}

func (b *borrowing) SuspectsTeam() bool { return b.standing.Load().GetSuspectsTeam() }

// TossCoin returns an empty proof. The node has kept the real one.
func (b *borrowing) TossCoin(ctx context.Context, digest []byte) (value coin.Value, _ *wire.Coin, _ error) {
	a, err := b.ask(ctx, &ww.Message{Is: &ww.Message_WantCoin{WantCoin: digest}}, nil)
	copy(value[:], a.GetCoin())
	return value, new(wire.Coin), err
}

func (b *borrowing) Seed(ctx context.Context) (_ form.Form, seed [32]byte, _ error) {
	a, err := b.ask(ctx, &ww.Message{Is: &ww.Message_WantSeed{WantSeed: new(ww.Empty)}}, nil)
	if err != nil {
		return form.Form{}, seed, err
	}
	form, err := a.GetSeed().GetForm().Parse()
	b.number = form.Tally.GetNumber()
	copy(seed[:], a.GetSeed().GetSeed())
	return form, seed, err
}

func (b *borrowing) HandBack(draft *worker.Draft) error {
	b.log.Debug("computed a job", "tally", b.number)
	return b.conn.Send(&ww.Message{Is: &ww.Message_Computed{Computed: &ww.Computed{IsSampled: draft.Coin != nil}}}, append(draft.Parts(), draft.Inference)...)
}

func (b *borrowing) Reach(s worker.Stage) {
	b.tell(&ww.Message{Is: &ww.Message_Reached{Reached: uint32(s)}})
}

var errClaimed = errors.New("the model has overrun or failed on the worker")

// Claim ends the job here. The node makes the claim if the model does the same there.
func (b *borrowing) Claim(bool) { b.giveBack(errClaimed) }

func (b *borrowing) SetAside() {
	b.tell(&ww.Message{Is: &ww.Message_SetAside{SetAside: new(ww.Empty)}})
}

// Leave needs no message, since the result follows at once.
func (b *borrowing) Leave() {}
