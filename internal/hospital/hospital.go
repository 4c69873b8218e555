package hospital

import (
	"context"
	"log/slog"
	"sync"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/coordinator"
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/fleet"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
)

// These are those of package settings.
type (
	Config    = settings.Config
	Challenge = settings.Challenge
	Training  = settings.Training
)

// Run is the hospital, until ctx ends. It returns an error only if it cannot start, its disk fails, or the ledger forks or outgrows it:
// other trouble is logged and waited out.
//
// It reports on what [Enrol] has enrolled. If cfg came from [ReadConfig], it sends no report that the file has come to rule out.
func Run(ctx context.Context, cfg *settings.Config, log *slog.Logger, with ...Option) error {
	var o Hooks
	for _, apply := range with {
		apply(&o)
	}
	lock, err := datafolder.Lock(cfg.Data, version.HospitalData)
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := site.Open(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	m, err := history.Open(s, true)
	if err != nil {
		return err
	}
	health := &monitor.Health{Folder: cfg.Data, Witness: s.Witness}
	stopMonitor, err := monitor.Serve(cfg.Monitor, health, log)
	if err != nil {
		return err
	}
	defer stopMonitor()

	outer := ctx
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	w, err := worker.New(ctx, cfg, log, o.Hooks)
	if err != nil {
		return unlessEnded(outer, err)
	}
	defer w.Close()
	support := sandbox.Probe()
	log.Info("hospital started", "name", cfg.Name, "cores", cfg.UsableCores(), "sandbox", support.String())
	if !support.Sufficient() {
		log.Warn("models run without a sandbox, as the settings allow")
	}

	b := delivery.NewBroadcaster(s, cfg.WholeReports, o.Requests)
	follower := duties.NewFollower(s, b, log)
	keeper := enrolment.NewKeeper(s, m, cfg, &follower.Duties, log, fail)
	health.Ask(keeper.IsReady)
	machines := fleet.New(s.Key, w, log)
	var parts sync.WaitGroup
	parts.Go(func() { machines.Run(ctx, cfg.ReadWorkers) })
	parts.Go(func() { keeper.Run(ctx) })
	parts.Go(func() {
		if err := cfg.CopyWithdrawn(); err != nil {
			log.Warn("the data folder has no copy of the list of withdrawals", "reason", err)
		}
	})
	parts.Go(func() { keeper.ConfirmWhileOwing(ctx) })
	parts.Go(func() { keeper.KeepMemo(ctx) })
	recalls := make(chan chan struct{})
	parts.Go(func() { keeper.AnswerRecalls(ctx, recalls) })
	parts.Go(func() { m.Guard(ctx, log, fail) })
	parts.Go(func() { b.Run(ctx) })
	parts.Go(func() {
		coordinator.Run(ctx, coordinator.Parts{Site: s, Fleet: machines, Broadcaster: b,
			Duties: &follower.Duties, Window: &follower.Window, Announced: follower.Announced, Seats: keeper.Seats, ConfirmConsent: keeper.ConfirmConsent,
			History: m, Recalls: recalls, Log: log, Fail: fail})
	})
	parts.Go(func() {
		if keeper.Seats.Await(ctx, enrolment.Seats.MayProve) {
			w.Rehearse(ctx)
		}
	})
	parts.Go(func() {
		keeper.Seats.Await(ctx, func(found enrolment.Seats) bool {
			machines.Share(found.TestSets())
			return false
		})
	})
	if keeper.Seats.Await(ctx, func(found enrolment.Seats) bool { return len(found) > 0 }) {
		parts.Go(func() { m.KeepOriginal(ctx) })
		follower.Run(ctx)
	}
	parts.Wait()
	return unlessEnded(outer, context.Cause(ctx))
}

// unlessEnded returns err, unless the hospital has been told to stop.
func unlessEnded(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}
