package prover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/host/sysmon"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	processName = "tallyboard-prover"
	// idleAfter is how long a prover with no new work keeps its spare memory.
	idleAfter = time.Minute
	// threadBytes is what each thread's stack counts towards the limit on memory.
	threadBytes = 16 << 20
	// hugePagesFrom is the room for garbage from which a prover can spare the memory that huge pages waste.
	hugePagesFrom = 256 << 20
)

// A prover does its work here and exits, without waiting for the rest of the program.
func init() {
	if len(os.Args) != 2 || os.Args[0] != processName {
		return
	}
	runtime.MemProfileRate = 0 // nobody could fetch the profile, whose tables take 2 MB
	sysmon.Calm()
	var o Options
	_, err := fmt.Sscan(os.Args[1], &o.GarbageBytes, &o.MostGarbageBytes, &o.UsualBytes, &o.MostBytes)
	if o.GarbageBytes >= hugePagesFrom {
		heap.UseHugePages(2 * o.GarbageBytes)
	}
	heap.Pace(o.GarbageBytes, o.MostGarbageBytes, 0.2, o.UsualBytes)
	s := &server{unfit: errors.Join(err, sandbox.Confine(uint64(o.MostBytes)+threadBytes*uint64(runtime.GOMAXPROCS(0))))}
	s.listen()
	unix.Exit(0)
}

// A server is the prover's own end.
type server struct {
	unfit error    // why it could not confine itself, and so refuses all work
	sets  sync.Map // by id, each *recordset.Set
	// rehearsal takes 2 MB and is needed only for the first minutes. Making it takes four times as long as running it.
	rehearsal atomic.Pointer[modelprover.Rehearsal]
}

// listen returns once the parent has gone.
func (s *server) listen() {
	idle := time.AfterFunc(idleAfter, debug.FreeOSMemory)
	parent, _ := os.NewFile(controlFD, "control").SyscallConn() // it fails only for a nil file
	var files []*os.File
	for {
		kind, control := make([]byte, 1), make([]byte, unix.CmsgSpace(4))
		size := 0 // as after any failure
		_ = parent.Read(func(uintptr) (done bool) {
			var err error
			_, size, _, _, err = unix.Recvmsg(controlFD, kind, control, 0)
			return err != unix.EAGAIN
		})
		messages, _ := unix.ParseSocketControlMessage(control[:size])
		if len(messages) != 1 {
			return
		}
		fds, _ := unix.ParseUnixRights(&messages[0])
		if len(fds) != 1 {
			return
		}
		file := os.NewFile(uintptr(fds[0]), "parent")
		if kind[0] == aFile {
			files = append(files, file)
			continue
		}
		go s.converse(ww.NewConn(file), files)
		files = nil
		idle.Reset(idleAfter)
	}
}

// converse gives back what a large circuit took, since its parent may keep this prover for the next.
func (s *server) converse(conn *ww.Conn, files []*os.File) {
	c := &conversation{server: s, conn: conn, files: files}
	c.serve()
	if c.isLarge {
		c.model, c.results, c.step = nil, nil, nil
		runtime.GC() // pools last for one collection
		debug.FreeOSMemory()
	}
}

// A conversation holds a set, or one model's proof. Only its own goroutine uses it.
type conversation struct {
	*server
	conn     *ww.Conn
	files    []*os.File
	requests chan request

	set     *recordset.Set
	model   *proving.Model
	isLarge bool
	form    form.Form // which the results point to
	results *modelprover.Results
	step    *step // or nil
}

type request struct {
	*ww.Message
	follows []byte
}

func (c *conversation) serve() {
	defer c.conn.Close()
	gate := new(parallel.Gate)
	ctx, hangUp := context.WithCancel(parallel.WithGate(context.Background(), gate))
	c.requests = make(chan request, 1)
	go func() {
		defer close(c.requests)
		defer hangUp()
		for {
			m, follows, err := c.conn.Receive(form.UsualModelBytes)
			switch pause, isPause := m.GetIs().(*ww.Message_Paused); {
			case err != nil:
				return
			case isPause && pause.Paused:
				gate.Pause()
			case isPause:
				gate.Resume()
			default:
				c.requests <- request{m, follows}
			}
		}
	}()
	for r := range c.requests {
		answer, follows, err := c.answer(ctx, r)
		if err != nil {
			answer, follows = ww.Failed(err), nil
			answer.GetFailure().IsLarge = errors.Is(err, proving.ErrLarge)
		}
		_ = c.conn.Send(answer, follows...) // the parent may have hung up
		if answer.GetDigest() != nil && !r.GetCommit().WithResults {
			_ = c.results.Prepare() // while the parent waits for the coin; proving would meet the same error
		}
	}
}

// answer trusts the parent to ask in order.
func (c *conversation) answer(ctx context.Context, r request) (_ *ww.Message, follows [][]byte, err error) {
	if c.unfit != nil {
		return nil, nil, fmt.Errorf("a prover could not confine itself: %w", c.unfit)
	}
	if c.set != nil {
		defer c.set.Read()()
	}
	switch is := r.Is.(type) {
	case *ww.Message_Set:
		return ww.Done(), nil, c.hold(ctx, is.Set)
	case *ww.Message_Rehearse:
		speed, err := c.rehearse(ctx)
		return &ww.Message{Is: &ww.Message_Speed{Speed: speed}}, nil, err
	case *ww.Message_Admit:
		if err := c.admit(is.Admit, r.follows); err != nil {
			return nil, nil, err
		}
		return c.estimate(is.Admit.Tally)
	case *ww.Message_Estimate:
		return c.estimate(is.Estimate.Tally)
	case *ww.Message_Commit:
		if err := c.commit(ctx, is.Commit); err != nil {
			return nil, nil, err
		}
		if is.Commit.WithResults {
			follows = append(c.resultsParts(), c.results.Commitment())
		}
		return &ww.Message{Is: &ww.Message_Digest{Digest: c.results.Digest()}}, follows, nil
	case *ww.Message_Prove:
		proof, err := c.prove(ctx, is.Prove)
		return ww.Done(), append(c.resultsParts(), proof), err
	}
	return nil, nil, errors.New("a prover has no such request")
}

func (c *conversation) resultsParts() [][]byte {
	return (&recordset.Results{Counts: c.results.Counts, Outcomes: c.results.Outcomes}).Parts()
}

// hold keeps a set for as long as the conversation lasts.
func (c *conversation) hold(ctx context.Context, described *ww.Set) error {
	set, err := (&recordset.Copy{Set: described, Data: c.files}).OpenToProve()
	if err != nil {
		return err
	}
	c.sets.Store(described.Id, set)
	context.AfterFunc(ctx, func() {
		c.sets.Delete(described.Id)
		time.AfterFunc(time.Second, debug.FreeOSMemory) // its files go when it is collected
	})
	return nil
}

func (c *conversation) admit(a *ww.Admit, file []byte) (err error) {
	held, _ := c.sets.Load(a.Set)
	c.set, _ = held.(*recordset.Set)
	if c.set == nil || c.set.Integers == nil {
		return errors.New("no model can be proved on these records")
	}
	c.isLarge = !a.OnlySmall
	if a.Step != nil {
		return c.admitStep(a, file)
	}
	modelOf := proving.ModelOf
	if a.OnlySmall {
		modelOf = proving.SmallModelOf
	}
	c.model, err = modelOf(a.Spec, a.Tally, file)
	if err != nil {
		return fmt.Errorf("refusing a model that the members admitted; check that all run the same version: %w", err)
	}
	return nil
}

func (c *conversation) estimate(t *wire.Tally) (*ww.Message, [][]byte, error) {
	work, err := modelprover.WorkOf(c.model, c.set.Records.Len(), t.Sampling)
	encoded, _ := json.Marshal(work) // it has only numbers
	return &ww.Message{Is: &ww.Message_ProverBytes{ProverBytes: uint64(c.model.ProverBytes())}}, [][]byte{encoded}, err
}

func (c *conversation) commit(ctx context.Context, request *ww.Commit) (err error) {
	c.form, err = request.Form.Parse()
	set := c.set.Integers
	if err == nil && c.step != nil {
		set, err = set.ForStep(ctx, &c.step.form, c.model, c.step.bins, int(request.Cores))
	}
	if err == nil {
		c.results, err = set.Commit(ctx, &c.form, c.model, int(request.Cores))
	}
	if err == nil && request.FalsifyEvery > 0 {
		c.results, err = c.results.Falsified(ctx, int(request.FalsifyEvery))
	}
	return err
}

// prove answers each request when it is ready for the next stage, and leaves the last answer to its caller.
func (c *conversation) prove(ctx context.Context, p *ww.Prove) (_ []byte, err error) {
	c.form, err = p.Form.Parse()
	if err != nil {
		return nil, err
	}
	return c.results.ProveIn(func(_ inferenceprover.Stage, work func(context.Context, int) error) error {
		if err := c.conn.Send(ww.Done(), nil); err != nil {
			return err
		}
		next, isOpen := <-c.requests
		if !isOpen {
			return ctx.Err()
		}
		return work(ctx, int(next.GetStage()))
	}, coin.Value(p.Coin), [32]byte(p.Seed))
}

func (s *server) rehearse(ctx context.Context) (_ *ww.Speed, err error) {
	rehearsal := s.rehearsal.Swap(nil)
	if rehearsal == nil {
		rehearsal, err = modelprover.NewRehearsal(ctx)
		time.AfterFunc(3*time.Minute, func() { s.rehearsal.Store(nil) })
	}
	if err != nil {
		return nil, err
	}
	defer s.rehearsal.Store(rehearsal)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := cputime.Thread()
	err = rehearsal.Run(ctx)
	proved := cputime.Thread()
	rehearsal.Evaluate()
	return &ww.Speed{
		ProvingNs:    int64(float64(proved-began) / rehearsal.Estimate.Seconds()),
		EvaluatingNs: int64(float64(cputime.Thread()-proved) / rehearsal.Evaluation.Seconds()),
	}, err
}
