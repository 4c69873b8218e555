package hospital

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

const (
	lookAtFiles = 2 * time.Second
	// While something is wrong, the ledger is read again after a quarter of the time
	// since anything last changed, within these bounds.
	soonestRetry = 200 * time.Millisecond
	latestRetry  = 30 * time.Second
)

// A watcher runs the registrar whenever the operator's files change or something is still to be
// settled, and tells the operator where the hospital stands. It is for one goroutine.
type watcher struct {
	*hospital
	registrar *registrar

	configPath string
	listed     []Challenge
	asked      map[string]bool   // panels on which a report has been owed
	said       map[string]string // the last news on each subject, so that none is repeated
}

func newWatcher(h *hospital, cfg *Config) *watcher {
	w := &watcher{hospital: h, configPath: cfg.path, listed: cfg.joined(), asked: map[string]bool{}, said: map[string]string{}}
	w.registrar = newRegistrar(h.site, cfg.cores(), w.tellExposure)
	w.registrar.atStart = map[string]string{}
	listed, _ := listings(w.listed) // settling reports a list that is wrong
	for _, l := range listed {
		w.registrar.atStart[l.panel] = l.approvalText()
	}
	return w
}

func (w *watcher) tellExposure(e *Exposure) {
	level := slog.LevelInfo
	if len(e.Warnings) > 0 {
		level = slog.LevelWarn
	}
	w.say(level, "exposure of "+e.Panel, "about to enrol", "panel", e.Panel, "exposure", strings.Join(slices.Concat(e.Warnings, e.Notes), "; "))
}

func (w *watcher) run(ctx context.Context) {
	var (
		stamp   string
		changed time.Time
		retry   <-chan time.Time // nil when all is settled
		looks   = time.Tick(lookAtFiles)
	)
	for due := true; ctx.Err() == nil; {
		if due {
			if now := w.look(); now != stamp {
				stamp, changed = now, time.Now()
			}
			w.settled.Store(w.settle(ctx))
			retry = nil
			if !w.settled.Load() {
				retry = time.After(min(max(time.Since(changed)/4, soonestRetry), latestRetry))
			}
		}
		d, newDuties := w.duties.get()
		due = w.newlyAsked(d)
		if due {
			changed = time.Now()
			continue
		}
		select {
		case <-retry:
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
func (w *watcher) newlyAsked(d *duties) (found bool) {
	seats, _ := w.seats.get()
	for _, duty := range d.record.GetDuties() {
		// One that was away for the whole wait owes nothing any more, and only the timer tells.
		if (len(duty.Owed) > 0 || duty.IdleMs > 0) && !w.asked[duty.Panel] {
			w.asked[duty.Panel] = true
			found = found || seats.ready(duty.Panel) == nil
		}
	}
	return found
}

// look reads the list of challenges again. It returns text that changes when the list or its files do.
func (w *watcher) look() string {
	if w.configPath != "" {
		if cfg, err := ReadConfig(w.configPath); err != nil {
			w.say(slog.LevelError, "settings", "keeping the earlier list of challenges", "reason", err)
		} else {
			w.listed = cfg.joined()
			delete(w.said, "settings")
		}
	}
	stamp := fmt.Sprint(w.listed)
	listed, _ := listings(w.listed) // settling reports a list that is wrong
	for _, l := range listed {
		stamp += stampOf(l.path)
	}
	return stamp
}

// settle reports whether the hospital is ready for every challenge that it lists.
func (w *watcher) settle(ctx context.Context) bool {
	standings, err := w.registrar.settle(ctx, w.listed, w.publish)
	if err != nil {
		if ctx.Err() == nil {
			w.say(slog.LevelWarn, "ledger", "waiting for the consortium", "reason", err)
		}
		return false
	}
	delete(w.said, "ledger")
	settled := true
	for _, st := range standings {
		if st.keepsApproval && !st.isScored() {
			w.say(slog.LevelWarn, "policy in "+st.panel, "the settings allow more training than the ledger has, and may be an old copy, so no more is allowed; "+
				"if they are right, run \"tallyboard hospital enrol\"", "panel", st.panel)
		} else if st.keepsApproval {
			w.say(slog.LevelWarn, "approval in "+st.panel, "teams still need this hospital's approval as the ledger lists it; "+
				"to change that, set require_approval and approved_teams, and run \"tallyboard hospital enrol\"", "panel", st.panel)
		}
		if st.problem == nil {
			w.say(slog.LevelInfo, st.panel, "enrolled and ready to report", "panel", st.panel, "revision", st.enrolment.Revision)
			continue
		}
		w.say(slog.LevelWarn, st.panel, "not reporting", "panel", st.panel, "reason", st.problem)
		settled = settled && (st.problem == errNotListed || st.problem == errRetired)
	}
	return settled
}

func (w *watcher) publish(standings []*standing) {
	found := seats{}
	for _, st := range standings {
		if err := w.noteStanding(st); err != nil {
			w.fail(err)
			return
		}
		if st.problem == nil {
			form := ledger.Form{Consortium: w.trust.ID, Spec: st.set.spec, Enrolment: st.enrolment, Key: st.key}
			found[st.panel] = &seat{set: st.set, form: form, policy: st.policy, frozen: st.open}
		}
	}
	w.seats.set(found)
}

func (w *watcher) say(level slog.Level, subject, message string, args ...any) {
	if news := fmt.Sprint(message, args); w.said[subject] != news {
		w.said[subject] = news
		w.log.Log(context.Background(), level, message, args...)
	}
}
