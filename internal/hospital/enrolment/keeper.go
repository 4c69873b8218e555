package enrolment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// commandsEvery is how soon a node finds what a command has left for it. That is most of what an idle node does.
	commandsEvery = time.Second
	// lookEvery is how soon a withdrawal ends a report that is waiting for the members.
	lookEvery = 250 * time.Millisecond
	// While something is wrong, the ledger is read again after a quarter of the time
	// since anything last changed, within these bounds.
	soonestRetry = 200 * time.Millisecond
	latestRetry  = 20 * time.Second
)

// A Keeper gives a running node its seats: the sets that the ledger has, whose records are here, and that the settings do not rule out.
// It posts no new records and no policy, so settings that are old or half saved can commit the hospital to nothing.
type Keeper struct {
	Seats *wait.Latest[Seats]

	log        *slog.Logger
	fail       func(error) // stops the hospital
	duties     *wait.Latest[*duties.State]
	configPath string
	surveyDue  chan struct{} // is nudged when only a survey could give a seat back
	memoDue    chan struct{}
	settled    atomic.Bool   // every listed set is enrolled and in order
	heeded     atomic.Uint64 // the seats allow for every recovery up to this height

	// Only Run uses these.
	registrar *registrar
	asked     map[string]bool   // panels on which a report has been owed
	said      map[string]string // the last news on each subject, so that none is repeated

	mu       sync.Mutex // guards these, and is held while the seats are set from them
	rereader settings.Rereader
	read     *settings.Config     // what that gave last
	joined   []settings.Challenge // in the last settings that could be read
	gate
}

// NewKeeper returns a keeper with no seats until it runs. The site has checked cfg.
func NewKeeper(s *site.Site, m *history.Memory, cfg *settings.Config, owed *wait.Latest[*duties.State], log *slog.Logger, fail func(error)) *Keeper {
	listed, _ := settings.Listings(cfg.Joined())
	return &Keeper{
		Seats: new(wait.Latest[Seats]), log: log, fail: fail, duties: owed, configPath: cfg.Path, surveyDue: make(chan struct{}, 1), memoDue: make(chan struct{}, 1),
		registrar: newRegistrar(s, m, cfg), asked: map[string]bool{}, said: map[string]string{}, joined: cfg.Joined(), gate: gate{listed: listed},
	}
}

// Run finds the seats at the start, after each [Enrol], when work first comes for a set that is not ready, and for as long as anything is wrong.
func (k *Keeper) Run(ctx context.Context) {
	var (
		data            = k.registrar.site.Data
		notice, changed = readNotice(data), time.Now()
		retry           <-chan time.Time // nil when all is settled
		look            = time.After(wait.ToTick(commandsEvery))
		before          = new(duties.State)
	)
	for due := true; ctx.Err() == nil; {
		if due {
			began := time.Now()
			k.settled.Store(k.settle(ctx))
			retry = nil
			if !k.settled.Load() {
				retry = time.After(max(min(time.Since(changed)/4, latestRetry)-time.Since(began), soonestRetry))
			}
		}
		d, newDuties := k.duties.Get()
		if !bytes.Equal(d.Generation, before.Generation) {
			wait.Nudge(k.memoDue)
		}
		before = d
		k.sayExclusions(d.Record)
		due = k.newlyAsked(d)
		if due {
			changed = time.Now()
			continue
		}
		select {
		case <-retry:
			due = true
		case <-k.surveyDue:
			due, changed = true, time.Now()
		case <-look:
			look = time.After(wait.ToTick(commandsEvery))
			if now := readNotice(data); now != notice {
				due, notice, changed = true, now, time.Now()
			}
		case <-newDuties:
		case <-ctx.Done():
		}
	}
}

// ConfirmConsent takes away the seats that the settings now rule out, and must precede each report. It asks no member and reads no records:
// what the operator withdraws cannot wait for either, since a sum that has been decrypted cannot be taken back.
// Settings that cannot be read may hold a withdrawal, so they rule out every seat until they are put right.
func (k *Keeper) ConfirmConsent() {
	k.heedRecovery()
	_, _ = k.readSettings()
}

// heedRecovery takes away the seats that a recovery of the ledger has put in doubt.
func (k *Keeper) heedRecovery() {
	d, _ := k.duties.Get()
	if d == nil || !slices.ContainsFunc(d.Record.GetDuties(), func(duty *wire.Duty) bool { return duty.DoubtedHeight > k.heeded.Load() }) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	retired, err := k.registrar.memory.RetireDoubted(d.Record)
	if err != nil {
		k.Seats.Set(Seats{})
		k.fail(err)
		return
	}
	for _, challenge := range retired {
		k.log.Error("not reporting", "challenge", challenge, "reason", errRetired)
	}
	k.setSeats()
	k.heeded.Store(d.Height)
}

// ConfirmWhileOwing repeats that for as long as any report is owed, since one can wait for the members for any time.
func (k *Keeper) ConfirmWhileOwing(ctx context.Context) {
	owes := func(d *duties.State) bool { return slices.ContainsFunc(d.Record.GetDuties(), isAwaited) }
	for k.duties.Await(ctx, owes) && wait.For(ctx, wait.ToTick(lookEvery)) {
		k.ConfirmConsent()
	}
}

// isAwaited reports whether the ledger wants a report. A hospital that was away for the whole wait owes nothing any more, and only the timer tells.
func isAwaited(duty *wire.Duty) bool { return len(duty.Owed) > 0 || duty.IdleMs > 0 }

func (k *Keeper) readSettings() ([]settings.Listing, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	hasNews := k.heedLedger()
	if seats, _ := k.Seats.Get(); hasNews || seats.anyIsDamaged() {
		k.setSeats()
	}
	if k.configPath == "" {
		return k.listed, k.registrar.memory.HeedSettings(k.listed)
	}
	var withdrawn []string
	changed := false
	cfg, err := k.rereader.Read(k.configPath)
	if err == nil {
		cfg.Data = k.registrar.site.Data // another takes a restart
		if cfg != k.read && !reflect.DeepEqual(cfg.Joined(), k.joined) {
			earlier := k.listed
			k.joined, changed = cfg.Joined(), true
			k.listed, _ = settings.Listings(k.joined) // they were checked as they were read
			if !slices.EqualFunc(earlier, k.listed, func(a, b settings.Listing) bool { return a.Retired == b.Retired }) {
				wait.Nudge(k.memoDue)
			}
			// The ids are read again now, and not when the next patient withdraws.
			if !slices.EqualFunc(earlier, k.listed, func(a, b settings.Listing) bool { return a.Limits.IDColumn == b.Limits.IDColumn }) {
				wait.Nudge(k.surveyDue)
			}
		}
		k.read = cfg
		withdrawn, err = cfg.ReadWithdrawn()
		err = errors.Join(err, k.registrar.memory.HeedSettings(k.listed))
	}
	if err != nil {
		if k.mistake != err.Error() {
			k.mistake = err.Error()
			k.log.Error("not reporting until the settings can be read", "reason", err)
			k.setSeats()
		}
		return k.listed, err
	}
	withdrawn = settings.Distinct(slices.Concat(k.withdrawn, withdrawn)) // the lists may have been restored under the node
	if changed || k.mistake != "" || !slices.Equal(withdrawn, k.withdrawn) || cfg.WithdrawnReplaces != k.replaces {
		k.withdrawn, k.replaces, k.mistake = withdrawn, cfg.WithdrawnReplaces, ""
		k.setSeats()
	}
	return k.listed, nil
}

// newlyAsked reports whether work has come for the first time on a panel whose seat is not ready.
// Most often, that is how the hospital learns that the challenge has opened.
func (k *Keeper) newlyAsked(d *duties.State) (found bool) {
	seats, _ := k.Seats.Get()
	for _, duty := range d.Record.GetDuties() {
		if isAwaited(duty) && !k.asked[duty.Panel] {
			k.asked[duty.Panel] = true
			found = found || seats.Ready(duty.Panel) == nil
		}
	}
	return found
}

func (k *Keeper) hasReported(challenge string) bool {
	d, _ := k.duties.Get()
	return slices.ContainsFunc(d.Record.GetDuties(), func(duty *wire.Duty) bool { return showsReport(duty, challenge) })
}

// settle reports whether the hospital is ready for every challenge that it lists.
func (k *Keeper) settle(ctx context.Context) bool {
	listed, mistake := k.readSettings()
	standings, err := k.registrar.settle(ctx, listed, k.publish)
	if err != nil {
		if ctx.Err() == nil {
			k.say(slog.LevelWarn, "ledger", "waiting for the consortium", "reason", err)
		}
		return false
	}
	delete(k.said, "ledger")
	return k.sayStandings(standings) && mistake == nil
}

// sayStandings logs what has changed for each set, and reports whether no survey need follow.
func (k *Keeper) sayStandings(standings []*standing) (settled bool) {
	settled = true
	for _, st := range standings {
		if st.enrolment != nil && st.Path != "" && !st.Retired && !bytes.Equal(wire.Encode(st.Policy), wire.Encode(st.consent.GetPolicy())) {
			k.say(slog.LevelWarn, "policy in "+st.Panel, "the ledger has another policy than the settings, and allows no more than its own; "+
				`if the settings are right, run "tallyboard hospital enrol", which lifts an approval only for require_approval = false`, "panel", st.Panel)
		}
		if st.problem == nil {
			if !k.refuses(st.Panel) { // or the gate has said why, and says when that is over
				k.say(slog.LevelInfo, st.Panel, Ready, "panel", st.Panel, "revision", st.enrolment.Revision)
			}
			continue
		}
		k.say(slog.LevelWarn, st.Panel, "not reporting", "panel", st.Panel, "reason", st.problem)
		settled = settled && (st.problem == errNotListed || st.problem == errRetired)
	}
	return settled
}

// Ready is what a node logs for each set, once it has read the enrolled records and nothing rules them out.
const Ready = "enrolled and ready to report"

func (k *Keeper) publish(standings []*standing) {
	found := Seats{}
	for _, st := range standings {
		if err := k.registrar.noteStanding(st); err != nil {
			k.fail(err)
			return
		}
		if st.problem == nil {
			form := form.Form{Consortium: k.registrar.site.Trust.ID, Spec: st.set.Spec, Enrolment: st.enrolment, Key: st.key}
			found[st.Panel] = &Seat{Set: st.set, Form: form, Frozen: st.open, surveyedUnder: st.Limits, roster: k.registrar.roster, vetted: st.NeedsApproval || st.hasReported(standings)}
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	allows := slices.ContainsFunc(standings, (*standing).allowsWithdrawals)
	if k.found == nil || (allows && !k.anyMayWithdraw) {
		wait.Nudge(k.memoDue)
	}
	k.found, k.holdings, k.memo, k.anyMayWithdraw = found, holdingsOf(standings), k.registrar.memo, allows
	k.setSeats()
}

func (k *Keeper) say(level slog.Level, subject, message string, args ...any) {
	if news := fmt.Sprint(message, args); k.said[subject] != news {
		k.said[subject] = news
		k.log.Log(context.Background(), level, message, args...)
	}
}

// IsReady reports why this hospital could not report now on every challenge that it lists.
// What is wrong with its records is for its log alone.
func (k *Keeper) IsReady(ctx context.Context) error {
	if _, _, err := k.registrar.site.ReadSelf(ctx); err != nil {
		return err
	}
	if _, err := k.readSettings(); err != nil {
		return errors.New("the settings cannot be read; the log says why")
	}
	if seats, _ := k.Seats.Get(); !k.settled.Load() || len(seats) == 0 || k.refusesAny() {
		return errors.New(`not enrolled in every challenge that the settings list; the log, or "tallyboard hospital enrol", says why`)
	}
	return nil
}
