package enrolment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// WithdrawalPatience is how long a withdrawal waits to be saved, unless it is told otherwise. It allows for a beat that is passed over, and then for tries that a liar drops.
const WithdrawalPatience = 5 * memoEvery / 2

// Withdrawal is how many patients have withdrawn from one set.
type Withdrawal struct {
	Challenge string `json:"challenge"`
	Use       string `json:"use"` // test, final or training
	Withdrawn int    `json:"withdrawn"`
	Most      int    `json:"most"`
	// Unchecked means that the challenge's terms were not at hand, so Most is not known. The node reports on the set only if they allow this.
	Unchecked bool `json:"unchecked,omitempty"`
}

// Withdraw leaves some patients out of every later report on any of the hospital's sets, for good. It takes all of them or none.
// That is in force at once, and needs no member. It returns nil only once the node has no report with them on its way, and the withdrawal would outlast
// the machine. It tells the members nothing. With no ids it only says how the sets stand.
func Withdraw(ctx context.Context, cfg *settings.Config, ids []string) ([]Withdrawal, error) {
	r, err := openRegistrar(cfg, nil)
	if err != nil {
		return nil, err
	}
	defer r.site.Close()
	holdings, err := r.holdings(ctx, r.listed)
	if err != nil {
		return nil, fmt.Errorf("nobody was withdrawn: %w", err)
	}
	// The lists are read again in this turn.
	endTurn := sync.OnceFunc(cfg.TakeTurn())
	defer endTurn()
	patience := cmp.Or(cfg.Patience, WithdrawalPatience)
	cfg, err = settings.ReadConfig(cfg.Path)
	if err != nil {
		return nil, err
	}
	earlier, err := cfg.ReadWithdrawn()
	if err != nil {
		return nil, err
	}
	withdrawals, refusal := planWithdrawals(holdings, ids, earlier)
	if len(ids) == 0 {
		return withdrawals, refusal
	}
	// A repeat can refuse nothing, since those patients are out already, and that must still be saved.
	if refusal != nil && slices.ContainsFunc(ids, func(id string) bool { return !slices.Contains(earlier, id) }) {
		return nil, fmt.Errorf("nobody was withdrawn: %w", refusal)
	}
	if err := cfg.WriteWithdrawn(settings.Distinct(slices.Concat(earlier, ids))); err != nil {
		return nil, err
	}
	unnamed := cfg.NameWithdrawn()
	endTurn()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := awaitRecall(ctx, cfg.Data); err != nil {
		return nil, fmt.Errorf("the patients are withdrawn, but the running node may still send reports that it has queued: %w; run this again, or stop the node", err)
	}
	if unnamed != nil {
		return nil, fmt.Errorf("the patients are withdrawn; now %w", unnamed)
	}
	if err := awaitSaved(ctx, r.site, cfg, ids); err != nil {
		return nil, fmt.Errorf("the patients are withdrawn, but that is not yet saved, and a loss of this machine would undo it: %w", err)
	}
	if refusal != nil {
		return nil, fmt.Errorf("the patients are withdrawn, and that is saved, but it has stopped a set: %w", refusal)
	}
	return withdrawals, nil
}

// holdings reads the hospital's sets. The data folder has the terms of each that was ever reported on from it.
// The members are not asked for those of the others, since they would see when a patient withdraws.
func (r *registrar) holdings(ctx context.Context, listed []settings.Listing) ([]holding, error) {
	served, err := r.memory.Served()
	if err != nil {
		return nil, err
	}
	all := slices.Clone(listed)
	for _, panel := range slices.Sorted(maps.Keys(served)) {
		if !slices.ContainsFunc(listed, func(l settings.Listing) bool { return l.Panel == panel }) {
			all = append(all, settings.Listing{Challenge: form.ChallengeOf(panel), Panel: panel})
		}
	}
	readings := make([]*reading, len(all))
	for i, l := range all {
		l.Retired = l.Path != "" && r.memory.IsRetired(l.Challenge)
		next := &reading{st: &standing{Listing: l}, err: errNotListed}
		next.committed, next.spec, err = r.memory.ServedOn(l.Panel)
		if err != nil {
			return nil, err
		}
		readings[i], next.isDue = next, l.Path != "" && next.spec != nil
	}
	r.read(ctx, readings)
	holdings := make([]holding, len(all))
	for i, done := range readings {
		h := holding{Listing: done.st.Listing, terms: done.spec, set: done.file.set, problem: done.err, enrolled: done.spec != nil}
		if h.set != nil && !bytes.Equal(h.set.Commitment, done.committed) {
			h.set, h.problem = nil, notAsEnrolled(h.Path)
		}
		holdings[i] = h
	}
	return holdings, context.Cause(ctx)
}

// planWithdrawals refuses to add some patients to the earlier ones if any set that may have one of them could not then be reported on.
// A set that has stopped over earlier patients alone keeps nobody else from withdrawing.
func planWithdrawals(holdings []holding, ids, earlier []string) (withdrawals []Withdrawal, err error) {
	withdrawals = []Withdrawal{}
	all, known := settings.Distinct(slices.Concat(ids, earlier)), slices.Clone(earlier)
	for _, h := range holdings {
		here := h.idsAmong(all)
		known = append(known, here...)
		row := Withdrawal{Challenge: h.Challenge, Use: path.Base(h.Panel), Withdrawn: len(here), Unchecked: h.set == nil}
		switch {
		case h.Path == "" || h.Retired:
			continue
		case h.set != nil:
			places, refusal := h.leaveOut(all, holdings)
			row.Withdrawn, row.Most = len(places), h.mostWithdrawn()
			if theirs, doubt := h.locate(ids, holdings); refusal != nil && (len(ids) == 0 || len(theirs) > 0 || doubt != nil) {
				err = errors.Join(err, fmt.Errorf("%s: %w", h.Panel, refusal))
			}
		case h.enrolled:
			err = errors.Join(err, fmt.Errorf("%s: %w", h.Panel, h.problem))
		}
		withdrawals = append(withdrawals, row)
	}
	// An id that no set has may be mistyped. It is not quoted, since errors end up in logs.
	if i := slices.IndexFunc(ids, func(id string) bool { return !slices.Contains(known, id) }); i >= 0 {
		err = errors.Join(err, fmt.Errorf("no listed set has id number %d of the %d that were given; write it as the files' column of ids does", i+1, len(ids)))
	}
	return withdrawals, err
}

// idsAmong returns those of some ids that the set may have. Without the set, it reads only its column of ids, and finds none if it cannot.
func (h holding) idsAmong(ids []string) (found []string) {
	var places []int
	if h.set != nil {
		places = h.set.Find(ids)
	} else if own, err := records.LoadIDs(h.Path, h.Limits.IDColumn); err == nil {
		places = (&records.Set{IDs: own}).Find(ids)
	}
	for i, place := range places {
		if place >= 0 || (h.set != nil && h.set.PassedOver(ids[i])) {
			found = append(found, ids[i])
		}
	}
	return found
}
