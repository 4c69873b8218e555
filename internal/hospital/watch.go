package hospital

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

const (
	lookAtFiles = 2 * time.Second
	// While something is wrong, the ledger is read again after a quarter of the time
	// since the files last changed, within these bounds.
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
	said       map[string]string // the last news on each subject, so that none is repeated
}

func (w *watcher) run(ctx context.Context) {
	var (
		stamp          string
		changed, retry time.Time // retry is zero when all is settled
	)
	for {
		if now := w.look(); now != stamp {
			stamp, changed, retry = now, time.Now(), time.Now()
		}
		wait := lookAtFiles
		if !retry.IsZero() && time.Until(retry) <= 0 {
			retry = time.Time{}
			if !w.settle(ctx) {
				retry = time.Now().Add(min(max(time.Since(changed)/4, soonestRetry), latestRetry))
			}
		}
		if !retry.IsZero() {
			wait = min(wait, time.Until(retry))
		}
		if !sleep(ctx, wait) {
			return
		}
	}
}

// look reads the list of challenges again. It returns text that changes when the list does,
// or its files, or the hospital's enrolments, which another process may have made.
func (w *watcher) look() string {
	if w.configPath != "" {
		if cfg, err := ReadConfig(w.configPath); err != nil {
			w.say(slog.LevelError, "settings", "keeping the earlier list of challenges", "reason", err)
		} else {
			w.listed = cfg.Challenges
			delete(w.said, "settings")
		}
	}
	d, _ := w.duties.get()
	revisions := map[string]uint32{}
	for panel, form := range d.forms {
		revisions[panel] = form.Enrolment.Revision
	}
	stamp := fmt.Sprint(w.listed, revisions)
	for _, c := range w.listed {
		stamp += stampOf(c.Records)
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
		panel := ledger.TestPanel(st.challenge)
		if st.problem == nil {
			w.say(slog.LevelInfo, panel, "enrolled and ready to report", "challenge", st.challenge, "revision", st.enrolment.Revision)
			continue
		}
		w.say(slog.LevelWarn, panel, "not reporting", "challenge", st.challenge, "reason", st.problem)
		settled = settled && st.problem == errNotListed
	}
	return settled
}

func (w *watcher) publish(standings []*standing) {
	sets := testSets{}
	for _, st := range standings {
		if st.problem == nil {
			sets[ledger.TestPanel(st.challenge)] = st.set
		}
	}
	w.sets.set(sets)
}

func (w *watcher) say(level slog.Level, subject, message string, args ...any) {
	if news := fmt.Sprint(message, args); w.said[subject] != news {
		w.said[subject] = news
		w.log.Log(context.Background(), level, message, args...)
	}
}
