package enrolment

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Foresight is what a hospital on its default settings would make of its records for one challenge.
type Foresight struct {
	// Refusals are its reasons not to enrol them.
	Refusals []string
	// Advice says how any of them stand out from the sample.
	Advice []string
	// Seats are those that they would take, by panel, without the hospital's name.
	Seats map[string]*wire.Seat
}

// Foresee makes every check of [Enrol] that needs no ledger, no acceptance and none of the hospital's other challenges. It is for a rehearsal, in which
// the organiser holds the records. The sample may be nil.
func Foresee(ctx context.Context, spec *wire.ChallengeSpec, sample *records.Set, joined settings.Challenge) (*Foresight, error) {
	listed, err := settings.Listings([]settings.Challenge{joined})
	if err != nil {
		return nil, err
	}
	loader := recordset.NewLoader(identity.NewKey(), nil, runtime.GOMAXPROCS(0), os.TempDir(), new(atomic.Int64)).ForEnrolling()
	f, problems := &Foresight{Seats: map[string]*wire.Seat{}}, settings.Limits{}.Allow(spec)
	var enrolled []*standing
	for _, l := range listed {
		st := &standing{Listing: l}
		st.set, err = loader.Load(ctx, l.Path, l.Panel, spec)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if err != nil {
			problems = errors.Join(problems, err)
			continue
		}
		problems = errors.Join(problems, st.mayEnrol(append(enrolled, st)), st.checkProtection(), st.set.CheckSize(0))
		st.enrolment, enrolled = st.set.AsEnrolled(), append(enrolled, st)
		f.Seats[l.Panel] = seatOf("", st.set)
		compared := compare(st.set, sample)
		problems = errors.Join(problems, compared.checkColumns(st.Limits))
		if standsOut, advice := compared.advice(); standsOut {
			f.Advice = append(f.Advice, advice)
		}
	}
	f.Advice = settings.Distinct(f.Advice)
	if problems != nil {
		f.Refusals = settings.Distinct(strings.Split(problems.Error(), "\n"))
	}
	return f, nil
}
