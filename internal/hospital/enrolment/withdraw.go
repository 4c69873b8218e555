package enrolment

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// Withdrawal is how many patients have withdrawn from one set.
type Withdrawal struct {
	Challenge string `json:"challenge"`
	Use       string `json:"use"` // test, final or training
	Withdrawn int    `json:"withdrawn"`
	Most      int    `json:"most"`
}

// Withdraw leaves some patients out of every later report on any of the hospital's sets, for good. It takes all of them or none.
// It returns once a running node has no report with them on its way. It tells the members nothing. With no ids it only says how the sets stand.
func Withdraw(ctx context.Context, cfg *settings.Config, ids []string) ([]Withdrawal, error) {
	r, err := openRegistrar(cfg, nil)
	if err != nil {
		return nil, err
	}
	defer r.site.Close()
	listed, err := settings.Listings(cfg.Joined())
	if err != nil {
		return nil, err
	}
	standings, err := r.survey(ctx, listed, false)
	if err != nil {
		return nil, fmt.Errorf("nobody was withdrawn: %w", err)
	}
	// The lists are read again in this turn, or two commands at once would each drop the other's patients.
	defer durable.TakeTurn(filepath.Dir(cfg.Path))()
	patience := cfg.Patience
	cfg, err = settings.ReadConfig(cfg.Path)
	if err != nil {
		return nil, err
	}
	earlier, err := cfg.ReadWithdrawn()
	if err != nil {
		return nil, err
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier, ids))))
	withdrawals, err := planWithdrawals(standings, all)
	if len(ids) == 0 {
		return withdrawals, err
	}
	if err := errors.Join(err, checkKnown(standings, ids, earlier)); err != nil {
		return nil, fmt.Errorf("nobody was withdrawn: %w", err)
	}
	if err := cfg.WriteWithdrawn(all); err != nil {
		return nil, err
	}
	if err := awaitRecall(ctx, cfg.Data, patience); err != nil {
		return nil, fmt.Errorf("the patients are withdrawn, but the running node may still send reports that it has queued: %w; run this again, or stop the node", err)
	}
	return withdrawals, nil
}

// planWithdrawals refuses withdrawals that would stop the reports on any set.
func planWithdrawals(standings []*standing, ids []string) (withdrawals []Withdrawal, err error) {
	withdrawals = []Withdrawal{}
	for _, st := range standings {
		switch {
		case st.Path == "" || st.Retired || st.neverOpens:
		case st.set == nil:
			err = errors.Join(err, fmt.Errorf("%s: %w", st.Panel, st.problem))
		case st.open && st.enrolment != nil && !st.set.Matches(st.enrolment):
			err = errors.Join(err, fmt.Errorf("%s is not the set that was enrolled; restore that, with the rows of those who withdraw", st.Path))
		default:
			places := st.set.PlacesOf(ids)
			withdrawals = append(withdrawals, Withdrawal{st.Challenge, path.Base(st.Panel), len(places), st.set.MostWithdrawn()})
			if tooMany := checkWithdrawn(st.set, places); tooMany != nil && !st.open {
				err = errors.Join(err, fmt.Errorf(`%s has not opened, so delete these patients from %s and run "tallyboard hospital enrol"`, st.Challenge, st.Path))
			} else if tooMany != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", st.Panel, tooMany))
			}
		}
	}
	return withdrawals, err
}

func checkWithdrawn(set *recordset.Set, places []int) error {
	const instead = "only report = false, in the challenge's table, can keep them out of its scores, and that takes the whole hospital out"
	if len(places) == 0 {
		return nil
	}
	switch most := set.MostWithdrawn(); {
	case len(places) <= most:
		return nil
	case most == 0:
		return errors.New("its terms let no patient withdraw; " + instead)
	default:
		return fmt.Errorf("%d of its patients would have withdrawn, and its terms and its size allow %d; %s", len(places), most, instead)
	}
}

// checkKnown refuses an id that no set has, which may be mistyped. It does not quote it, since errors end up in logs.
func checkKnown(standings []*standing, ids, earlier []string) (err error) {
	known := make([]bool, len(ids))
	for _, st := range standings {
		if st.set == nil {
			continue
		}
		for i, place := range st.set.Find(ids) {
			known[i] = known[i] || place >= 0
		}
	}
	for i, id := range ids {
		if !known[i] && !slices.Contains(earlier, id) {
			return fmt.Errorf("no listed set has id number %d of the %d that were given; write it as the files' column of ids does", i+1, len(ids))
		}
	}
	return nil
}

// checkNobodyWithdrew refuses new records of a patient who has withdrawn. A challenge on an earlier one's records must have them all, and leaves them out again.
func (r *registrar) checkNobodyWithdrew(st *standing) error {
	places := st.set.PlacesOf(r.withdrawn)
	if len(places) == 0 || (st.set.Spec.SameRecordsAs != "" && st.IsScored()) {
		return checkWithdrawn(st.set, places)
	}
	return fmt.Errorf("%s has %d patients who have withdrawn, the first in row %d; delete them from it", st.Path, len(places), places[0]+1)
}

// remainders keeps the places in each set of the patients who have withdrawn, so that it is searched only when those change.
type remainders struct {
	ids  []string
	sets map[string]remainder // by panel
}

type remainder struct {
	whole     *recordset.Set
	withdrawn []int
}

// setIDs reports whether they differ from the last.
func (r *remainders) setIDs(ids []string) bool {
	if slices.Equal(ids, r.ids) {
		return false
	}
	r.ids, r.sets = ids, map[string]remainder{}
	return true
}

// narrow gives a seat those places. Its error says that they are too many.
func (r *remainders) narrow(panel string, seat *Seat) error {
	if len(r.ids) == 0 {
		return nil
	}
	if r.sets[panel].whole != seat.Set {
		r.sets[panel] = remainder{seat.Set, seat.Set.PlacesOf(r.ids)}
	}
	seat.Withdrawn = r.sets[panel].withdrawn
	return checkWithdrawn(seat.Set, seat.Withdrawn)
}
