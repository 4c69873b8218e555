package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

const (
	// The node and a worker speak this often, and each takes the other for gone after longestSilence.
	beat, longestSilence = 250 * time.Millisecond, 2 * time.Second
	// readEvery is how soon the node finds that a worker has been added or removed, or has come back.
	readEvery = time.Second
)

// errLinkLost is for trouble that says nothing of a job.
var errLinkLost = errors.New("the link was lost")

// hello describes this program and machine.
func hello(cores int) *ww.Message {
	release := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		release = info.Main.Version
	}
	x, arm := cpu.X86, cpu.ARM64
	processor := fmt.Sprint(runtime.GOARCH, x.HasAVX, x.HasAVX2, x.HasFMA, x.HasAVX512F, x.HasAVX512VNNI, x.HasAVXVNNI, x.HasAMXTile, arm.HasASIMDDP, arm.HasSVE)
	return &ww.Message{Is: &ww.Message_Hello{Hello: &ww.Hello{Release: release, Processor: processor, Cores: uint32(cores)}}}
}

// A call is one conversation between a node and a worker.
type call struct {
	*ww.Conn
	raw net.Conn
}

// callOn returns a conversation that closes at once, where TLS would wait to say goodbye to a machine that has hung.
func callOn(stream *tls.Conn) call {
	return call{ww.NewConn(struct {
		io.ReadWriter
		io.Closer
	}{stream, stream.NetConn()}), stream.NetConn()}
}

// ask sends a message, and returns the next that comes.
func (c call) ask(m *ww.Message) (*ww.Message, error) {
	if err := c.Send(m, nil); err != nil {
		return nil, err
	}
	answer, _, err := c.Receive(0)
	return answer, errors.Join(err, answer.Err())
}

// askSoon gives the other end longestSilence for that.
func (c call) askSoon(m *ww.Message) (*ww.Message, error) {
	_ = c.raw.SetDeadline(time.Now().Add(longestSilence)) // it fails only once the connection is closed
	return c.ask(m)
}

// A session is one link to a worker, on which the two agree what sets it has. Each job and each set has a connection of its own, and all end with the session.
type session struct {
	address     string
	tls         *tls.Config
	ctx         context.Context
	cores       int
	roundsAlike bool // its processor is of the node's kind
	// progress counts the messages of all its jobs, of which each step sends one.
	progress atomic.Uint64
}

// dial returns a conversation that is closed when ctx or the session ends. The caller must end ctx.
func (s *session) dial(ctx context.Context) (call, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: longestSilence}, Config: s.tls}
	stream, err := dialer.DialContext(ctx, "tcp", s.address)
	if err != nil {
		return call{}, err
	}
	c := callOn(stream.(*tls.Conn))
	stop := context.AfterFunc(s.ctx, c.Close)
	context.AfterFunc(ctx, func() {
		stop()
		c.Close()
	})
	return c, nil
}

// greet opens a session, and calls use unless the worker is not the one that is listed, or not for this hospital or this release.
func greet(ctx context.Context, key *identity.Key, w settings.Worker, use func(*session, call) error) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	s := &session{address: w.Address, tls: link.Pair(key, w.PublicKey()), ctx: ctx}
	c, err := s.dial(ctx)
	if errors.Is(err, link.ErrOtherKey) {
		return errors.New("the machine at that address has another key; give the one that the worker printed when it started")
	}
	if err != nil {
		return fmt.Errorf("no worker answers; check that \"tallyboard hospital worker run\" listens there, and that this machine can reach it: %w", err)
	}
	own := hello(0)
	answer, err := c.askSoon(own)
	theirs := answer.GetHello()
	switch {
	case err != nil:
		return fmt.Errorf("the worker hung up; check that it was started with this hospital's card: %w", err)
	case theirs.GetRelease() != own.GetHello().Release:
		return fmt.Errorf("the worker runs Tallyboard %.64q, and this is %q; install the same release on both", theirs.GetRelease(), own.GetHello().Release)
	}
	s.cores, s.roundsAlike = max(int(theirs.Cores), 1), theirs.Processor == own.GetHello().Processor
	return use(s, c)
}

// A Status is what a worker says of itself.
type Status struct {
	Cores int `json:"cores"`
	// RunsUnproved is false if its processor is of another kind than this machine's. It then gets only proved models.
	RunsUnproved bool `json:"runs_unproved"`
}

// Probe asks a worker whether it would work for the hospital with this key. It does not disturb a running node.
func Probe(ctx context.Context, key *identity.Key, w settings.Worker) (status Status, err error) {
	err = greet(ctx, key, w, func(s *session, _ call) error {
		status = Status{s.cores, s.roundsAlike}
		return nil
	})
	return status, err
}

// Run keeps a session with each worker that is listed, until ctx ends. A list that cannot be read may have removed any of them, so it counts as empty.
func (f *Fleet) Run(ctx context.Context, list func() ([]settings.Worker, error)) {
	var keepers sync.WaitGroup
	defer keepers.Wait()
	kept, said := map[settings.Worker]context.CancelFunc{}, ""
	for ok := true; ok; ok = wait.For(ctx, wait.ToTick(readEvery)) {
		listed, err := list()
		if err != nil && err.Error() != said {
			f.log.Error("using no worker until their list can be read", "reason", err)
		}
		said = fmt.Sprint(err)
		for w, drop := range kept {
			if !slices.Contains(listed, w) {
				f.log.Info("a worker is no longer listed", "worker", w.Address)
				drop()
				delete(kept, w)
			}
		}
		for _, w := range listed {
			if kept[w] == nil {
				ctx, drop := context.WithCancel(ctx)
				kept[w] = drop
				keepers.Go(func() { f.keep(ctx, w) })
			}
		}
	}
}

// keep opens one session after another. It logs only the first trouble of an outage.
func (f *Fleet) keep(ctx context.Context, w settings.Worker) {
	for ok, isNews := true, true; ok; ok = wait.For(ctx, readEvery) {
		err := greet(ctx, f.key, w, func(s *session, c call) error {
			isNews = true
			f.log.Info("a worker has joined", "worker", w.Address, "cores", s.cores, "runs_unproved", s.roundsAlike)
			m := &machine{session: s, cores: s.cores, places: map[bool]int{}}
			f.change(func() { f.machines = append(f.machines, m) })
			defer f.change(func() { f.machines = slices.DeleteFunc(f.machines, func(other *machine) bool { return other == m }) })
			return f.supply(m, c)
		})
		if isNews && ctx.Err() == nil {
			f.log.Warn("working without a worker until it answers", "worker", w.Address, "reason", err)
		}
		isNews = false
	}
}
