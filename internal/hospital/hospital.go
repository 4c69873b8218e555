package hospital

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An Option is for programs that wrap a hospital, such as tests. No setting leads to one.
type Option struct {
	request RequestSwap
	cost    func(*model.Model)
	results ResultsSwap
	noise   func(form *ledger.Form, noise []uint64)
	pace    func(slot time.Duration) (length, delay time.Duration)
}

// A RequestSwap returns what to send to one member in place of a request, or the failure that the hospital
// is to see instead. Members are numbered from 0. It may block, and must not change the request itself.
type RequestSwap func(ctx context.Context, member int, request *wire.Request) (*wire.Request, error)

// WithRequests passes every request on the hospital's streams, such as a report, through swap.
func WithRequests(swap RequestSwap) Option { return Option{request: swap} }

// A ResultsSwap returns what a hospital commits to, counts and proves in place of a model's true results.
type ResultsSwap func(ctx context.Context, tally uint64, results *proving.Results) (*proving.Results, error)

// WithResults passes the results of every proved model through swap.
func WithResults(swap ResultsSwap) Option { return Option{results: swap} }

// WithNoise lets change alter the noise that the hospital has drawn for a report.
func WithNoise(change func(form *ledger.Form, noise []uint64)) Option { return Option{noise: change} }

// WithPace lets pace change the time slot of each step of an ordinary proof, and add a delay to the work in it.
func WithPace(pace func(slot time.Duration) (length, delay time.Duration)) Option {
	return Option{pace: pace}
}

// WithCosts lets change alter the costs of each model that is to run in the sandbox.
func WithCosts(change func(*model.Model)) Option { return Option{cost: change} }

// hospital is what the parts of a running hospital share. Each field is safe for concurrent use.
type hospital struct {
	*site
	options     []Option
	log         *slog.Logger
	fail        context.CancelCauseFunc // stops it
	pool        *sandbox.Pool
	slowness    float64 // of this machine, against the costs of models
	claims      claims
	auditLog    *auditLog
	scheduler   *scheduler
	broadcaster *broadcaster
	duties      *latest[*duties] // set by the follower
	window      *window          // likewise
	seats       *latest[seats]   // set by the watcher
	proverSpeed proverSpeed
	sharings    sync.Map           // by epoch, each *tally.Key that has been read again since a seat was
	reading     singleflight.Group // of those
	exposed     sync.Map           // the keys of the members whose false coin shares have been sent to the ledger
	settled     atomic.Bool        // likewise: every listed set is enrolled and in order
}

// Run is the hospital, until ctx ends. It returns an error only if it cannot start, its disk fails, or the ledger forks or outgrows it:
// other trouble is logged and waited out.
//
// If cfg came from [ReadConfig], its list of challenges follows that file.
func Run(ctx context.Context, cfg *Config, log *slog.Logger, options ...Option) error {
	if err := version.MarkFolder(cfg.Data, version.HospitalData); err != nil {
		return err
	}
	identity.WarnIfExposed(cfg.Key, log)
	s, err := openSite(cfg)
	if err != nil {
		return err
	}
	defer s.close()
	lock, err := durable.Lock(cfg.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	s.memory.ownsFolder = true
	health := new(monitor.Health)
	stopMonitor, err := monitor.Serve(cfg.Monitor, health, log)
	if err != nil {
		return err
	}
	defer stopMonitor()

	outer := ctx
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	follower := newFollower(s, log)
	h := &hospital{site: s, options: options, log: log, fail: fail, scheduler: newScheduler(cfg.cores()), broadcaster: newBroadcaster(s, options), duties: &follower.duties, window: &follower.window, seats: new(latest[seats])}
	h.scheduler.heavy.size = cfg.heavyBytes()
	h.auditLog, err = openAuditLog(cfg.Data)
	if err != nil {
		return err
	}
	defer h.auditLog.close()
	h.auditLog.seen = s.client.Seen
	h.pool, err = newPool(cfg)
	if err != nil {
		return err
	}
	defer h.pool.Close()
	h.slowness, err = h.pool.Slowness(ctx)
	if err != nil && outer.Err() == nil {
		return err
	}
	support := sandbox.Probe()
	log.Info("hospital started", "name", cfg.Name, "cores", cfg.cores(), "slowness", fmt.Sprintf("%.1f", h.slowness), "sandbox", support.String())
	if !support.Sufficient() {
		log.Warn("models run without a sandbox, as the settings allow")
	}

	health.Ask(h.isReady)
	var parts sync.WaitGroup
	watcher := newWatcher(h, cfg)
	parts.Go(func() { watcher.run(ctx) })
	parts.Go(func() { watcher.heedSettings(ctx) })
	parts.Go(func() { watcher.postLists(ctx, cfg.joined()) })
	parts.Go(func() { h.work(ctx) })
	parts.Go(func() { h.rehearse(ctx) })
	parts.Go(func() { h.stayPresent(ctx) })
	parts.Go(func() { h.stayReachable(ctx) })
	parts.Go(func() { h.guardHistory(ctx) })
	parts.Go(func() { h.keepOriginal(ctx) })
	parts.Go(func() { h.broadcaster.run(ctx) })
	if h.awaitEnrolment(ctx) {
		follower.run(ctx)
	}
	parts.Wait()
	if outer.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// isReady reports why this hospital could not report now on every challenge that it lists.
// What is wrong with its records is for its log alone.
func (h *hospital) isReady(ctx context.Context) error {
	if _, _, err := h.readSelf(ctx); err != nil {
		return err
	}
	if seats, _ := h.seats.get(); !h.settled.Load() || len(seats) == 0 {
		return errors.New(`not enrolled in every challenge that the settings list; the log, or "tallyboard hospital enrol", says why`)
	}
	return nil
}

// awaitEnrolment reports whether the hospital came to have a seat, before ctx ended.
func (h *hospital) awaitEnrolment(ctx context.Context) bool {
	for {
		seats, changed := h.seats.get()
		if len(seats) > 0 {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func newPool(cfg *Config) (*sandbox.Pool, error) {
	pool, err := sandbox.NewPool(sandbox.Options{AllowUnconfined: cfg.RunModelsWithoutASandbox, Warm: min(cfg.cores()+1, warmChildren), IdleTimeout: idleAfter})
	if errors.Is(err, sandbox.ErrUnsupported) {
		return nil, fmt.Errorf("%w; move to a system that does, or accept the risk with run_models_without_a_sandbox = true", err)
	}
	return pool, err
}
