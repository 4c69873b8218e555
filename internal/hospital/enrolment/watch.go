package enrolment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	lookAtFiles = 2 * time.Second
	// stillFor is how long a running node takes a file that has changed to be still being written.
	stillFor = 3 * time.Second
	// While something is wrong, the ledger is read again after a quarter of the time
	// since anything last changed, within these bounds.
	soonestRetry = 200 * time.Millisecond
	latestRetry  = 30 * time.Second
)

// A Watcher runs the registrar whenever the operator's files change or something is still to be
// settled, and tells the operator where the hospital stands. It is for one goroutine, apart from [Watcher.HeedSettings] and [Watcher.PostLists].
type Watcher struct {
	log       *slog.Logger
	fail      func(error) // stops the hospital
	duties    *wait.Latest[*duties.State]
	Seats     *wait.Latest[Seats]
	settled   atomic.Bool // every listed set is enrolled and in order
	registrar *registrar

	configPath string
	listed     []settings.Challenge
	asked      map[string]bool   // panels on which a report has been owed
	said       map[string]string // the last news on each subject, so that none is repeated
	unsettled  chan struct{}     // tells run that a list of teams was posted beside it

	mu       sync.Mutex           // guards these two, and is held while the hospital's seats are set from them
	settings []settings.Challenge // as they were last read, by either goroutine
	found    Seats                // by the last reading of the ledger, under the settings of that time
}

func NewWatcher(s *site.Site, m *history.Memory, cfg *settings.Config, owed *wait.Latest[*duties.State], log *slog.Logger, fail func(error)) *Watcher {
	w := &Watcher{log: log, fail: fail, duties: owed, Seats: new(wait.Latest[Seats]),
		configPath: cfg.Path, listed: cfg.Joined(), settings: cfg.Joined(), asked: map[string]bool{}, said: map[string]string{},
		unsettled: make(chan struct{}, 1)}
	w.registrar = newRegistrar(s, m, cfg, w.tellExposure)
	w.registrar.atStart, w.registrar.stillFor = map[string]string{}, stillFor
	if w.configPath != "" {
		w.registrar.isOutdated = w.isOutdated
	}
	listed, _ := settings.Listings(w.listed) // settling reports a list that is wrong
	for _, l := range listed {
		w.registrar.atStart[l.Panel] = l.ApprovalText()
	}
	return w
}

func (w *Watcher) tellExposure(e *Exposure) {
	level := slog.LevelInfo
	if len(e.Warnings) > 0 {
		level = slog.LevelWarn
	}
	w.say(level, "exposure of "+e.Panel, "about to enrol", "panel", e.Panel, "exposure", strings.Join(slices.Concat(e.Warnings, e.Notes), "; "))
}

func (w *Watcher) Run(ctx context.Context) {
	var (
		stamp   string
		changed time.Time
		retry   <-chan time.Time // nil when all is settled
		looks   = time.Tick(lookAtFiles)
	)
	for due := true; ctx.Err() == nil; {
		if due {
			// The settings that are about to be read are as new as any list that has been posted.
			w.registrar.posting.Lock()
			w.registrar.overtaken = nil
			w.registrar.posting.Unlock()
			if now := w.look(); now != stamp {
				stamp, changed = now, time.Now()
			}
			began := time.Now()
			settled, err := w.settle(ctx)
			w.settled.Store(settled)
			retry = nil
			if err != nil && time.Since(began) >= site.AskTimeout {
				// The members are out of reach, and must get a new policy as soon as they are back. The try was pause enough.
				retry = time.After(soonestRetry)
			} else if !settled {
				retry = time.After(min(max(time.Since(changed)/4, soonestRetry), latestRetry))
			}
		}
		d, newDuties := w.duties.Get()
		due = w.newlyAsked(d)
		if due {
			changed = time.Now()
			continue
		}
		select {
		case <-retry:
			due = true
		case <-w.unsettled:
			due = true
		case <-looks:
			due = w.look() != stamp
		case <-newDuties:
		case <-ctx.Done():
		}
	}
}

// newlyAsked reports whether work has come for the first time on a panel whose seat is not ready.
// Most often, that is how the hospital learns that the challenge has opened.
func (w *Watcher) newlyAsked(d *duties.State) (found bool) {
	seats, _ := w.Seats.Get()
	for _, duty := range d.Record.GetDuties() {
		// One that was away for the whole wait owes nothing any more, and only the timer tells.
		if (len(duty.Owed) > 0 || duty.IdleMs > 0) && !w.asked[duty.Panel] {
			w.asked[duty.Panel] = true
			found = found || seats.Ready(duty.Panel) == nil
		}
	}
	return found
}

// look reads the list of challenges again. It returns text that changes when the list or its files do.
func (w *Watcher) look() string {
	if w.configPath != "" {
		var err error
		w.listed, err = w.readSettings()
		if err != nil {
			w.say(slog.LevelError, "settings", "keeping the earlier list of challenges", "reason", err)
		} else {
			delete(w.said, "settings")
		}
	}
	stamp := fmt.Sprint(w.listed)
	listed, _ := settings.Listings(w.listed) // settling reports a list that is wrong
	for _, l := range listed {
		stamp += stampOf(l.Path)
	}
	return stamp
}

// HeedSettings reads the settings beside [Watcher.Run], which can be kept for minutes by the members or by a large file.
// What the operator withdraws must not wait for either, since a sum that has been decrypted cannot be taken back.
func (w *Watcher) HeedSettings(ctx context.Context) {
	for w.configPath != "" && wait.For(ctx, lookAtFiles) {
		_, _ = w.readSettings() // run reports settings that are wrong
	}
}

// PostLists posts each list of approved teams that the operator changes, beside [Watcher.Run], since a team that joins meanwhile stays for good.
// It lifts no requirement, and leaves the settings of the node's start to run, since they may be an old copy.
func (w *Watcher) PostLists(ctx context.Context, atStart []settings.Challenge) {
	handled := map[string]string{} // by panel
	listed, _ := settings.Listings(atStart)
	for _, l := range listed {
		handled[l.Panel] = l.ApprovalText()
	}
	w.atEachChange(ctx, func() bool { return w.postNewLists(ctx, handled) })
}

// atEachChange calls try whenever the seats are set, as they are when the settings change. After a failure it only pauses, and tries again:
// a list that the ledger refuses leads to a survey, which sets the seats, so it would otherwise try without a pause.
func (w *Watcher) atEachChange(ctx context.Context, try func() (done bool)) {
	for ctx.Err() == nil {
		_, changed := w.Seats.Get()
		var retry <-chan time.Time
		if !try() {
			changed, retry = nil, time.After(lookAtFiles)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (w *Watcher) postNewLists(ctx context.Context, handled map[string]string) (done bool) {
	w.registrar.posting.Lock()
	defer w.registrar.posting.Unlock()
	w.mu.Lock()
	listed, _ := settings.Listings(w.settings) // they were checked as they were read
	w.mu.Unlock()
	done = true
	for _, l := range listed {
		if l.Policy.GetRequiresApproval() && handled[l.Panel] != l.ApprovalText() {
			if w.registrar.postList(ctx, l) != nil { // run meets the same trouble, and reports it
				delete(handled, l.Panel) // the ledger may yet get this list, so the one before must be posted again if it comes back
				done = false
				continue
			}
		}
		handled[l.Panel] = l.ApprovalText()
	}
	if len(w.registrar.overtaken) > 0 {
		select {
		case w.unsettled <- struct{}{}:
		default:
		}
	}
	return done
}

// isOutdated reads the settings, and reports whether they differ from those of the last look.
func (w *Watcher) isOutdated() bool {
	listed, _ := w.readSettings() // look reports settings that are wrong
	return fmt.Sprint(listed) != fmt.Sprint(w.listed)
}

// readSettings returns the list of challenges, once the seats are within it. With an error, it returns the last good list.
func (w *Watcher) readSettings() ([]settings.Challenge, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	cfg, err := settings.ReadConfig(w.configPath)
	if err != nil {
		return w.settings, err
	}
	if listed := cfg.Joined(); !reflect.DeepEqual(listed, w.settings) {
		w.settings = listed
		w.Seats.Set(w.allowedSeats())
	}
	return w.settings, nil
}

// allowedSeats returns the seats that were found, less those that the latest settings rule out, and with the policies of those settings.
func (w *Watcher) allowedSeats() Seats {
	allowed := Seats{}
	listed, _ := settings.Listings(w.settings) // they were checked as they were read
	for _, l := range listed {
		found := w.found[l.Panel]
		if found == nil || w.registrar.memory.IsRetired(l, listed) || (l.IsScored() && l.Limits.Allow(found.Form.Spec) != nil) {
			continue
		}
		// A first report cannot be taken back, so it waits until a survey has looked for teams that are not on the list.
		if l.NeedsApproval && !found.vetted && !w.hasReported(l.Challenge) {
			continue
		}
		now := *found
		now.Policy = l.Policy
		allowed[l.Panel] = &now
	}
	return allowed
}

func (w *Watcher) hasReported(challenge string) bool {
	d, _ := w.duties.Get()
	return slices.ContainsFunc(d.Record.GetDuties(), func(duty *wire.Duty) bool { return showsReport(duty, challenge) })
}

// settle reports whether the hospital is ready for every challenge that it lists.
func (w *Watcher) settle(ctx context.Context) (bool, error) {
	standings, err := w.registrar.settle(ctx, w.listed, w.publish)
	if err != nil {
		if ctx.Err() == nil {
			w.say(slog.LevelWarn, "ledger", "waiting for the consortium", "reason", err)
		}
		return false, err
	}
	delete(w.said, "ledger")
	settled := true
	for _, st := range standings {
		if st.keepsApproval && !st.IsScored() {
			w.say(slog.LevelWarn, "policy in "+st.Panel, "the settings allow more training than the ledger has, and may be an old copy, so no more is allowed; "+
				"if they are right, run \"tallyboard hospital enrol\"", "panel", st.Panel)
		} else if st.keepsApproval {
			w.say(slog.LevelWarn, "approval in "+st.Panel, "teams still need this hospital's approval as the ledger lists it; "+
				"to change that, set require_approval and approved_teams, and run \"tallyboard hospital enrol\"", "panel", st.Panel)
		}
		if st.problem == nil {
			w.say(slog.LevelInfo, st.Panel, "enrolled and ready to report", "panel", st.Panel, "revision", st.enrolment.Revision)
			continue
		}
		w.say(slog.LevelWarn, st.Panel, "not reporting", "panel", st.Panel, "reason", st.problem)
		settled = settled && (st.problem == errNotListed || st.problem == errRetired)
	}
	return settled, nil
}

func (w *Watcher) publish(standings []*standing) {
	found := Seats{}
	for _, st := range standings {
		if err := w.registrar.noteStanding(st); err != nil {
			w.fail(err)
			return
		}
		if st.problem == nil {
			form := ledger.Form{Consortium: w.registrar.site.Trust.ID, Spec: st.set.Spec, Enrolment: st.enrolment, Key: st.key}
			found[st.Panel] = &Seat{Set: st.set, Form: form, Frozen: st.open, vetted: st.NeedsApproval || st.hasReported(standings)}
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.found = found
	w.Seats.Set(w.allowedSeats())
}

func (w *Watcher) say(level slog.Level, subject, message string, args ...any) {
	if news := fmt.Sprint(message, args); w.said[subject] != news {
		w.said[subject] = news
		w.log.Log(context.Background(), level, message, args...)
	}
}

// IsReady reports why this hospital could not report now on every challenge that it lists.
// What is wrong with its records is for its log alone.
func (w *Watcher) IsReady(ctx context.Context) error {
	if _, _, err := w.registrar.site.ReadSelf(ctx); err != nil {
		return err
	}
	if seats, _ := w.Seats.Get(); !w.settled.Load() || len(seats) == 0 {
		return errors.New(`not enrolled in every challenge that the settings list; the log, or "tallyboard hospital enrol", says why`)
	}
	return nil
}
