package mixed

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Every tally ends, or waits for something that its status names and someone can do. On a ledger at rest, a tally may wait only if the
// hospitals that are present have no safe cohort. The world then does what the status says, and the tally must end.

// missedSum ends the name of the breach that is a limit of the search for a cohort (K16).
const missedSum = ", though a safe cohort exists"

// maxAdvice is how often in a row a status may ask for something more.
const maxAdvice = 3

var (
	digits         = regexp.MustCompile(`[0-9]+`)
	namesHospitals = regexp.MustCompile(`ask the operators of ([^;]*)`)
	wantsHospitals = regexp.MustCompile(`more hospitals|new hospitals|of [0-9]+ hospitals have enrolled`)
)

// advice is what statuses ask for.
type advice struct {
	returns   []*hospital
	setAside  []*wire.Tally
	newcomers bool
	joiners   bool // the first challenge's hospitals should enrol in the later one
}

// read adds what a tally's status asks for, and reports whether that is anything.
func (a *advice) read(w *world, t *wire.Tally) (asks bool) {
	held := lt.Must(w.view.Status(t)).Held
	if strings.Contains(held, fmt.Sprintf("member set-aside %d ", t.Number)) {
		a.setAside, asks = append(a.setAside, t), true
	}
	if named := namesHospitals.FindStringSubmatch(held); named != nil {
		for _, h := range w.hospitals {
			if h.leaves && slices.Contains(strings.Fields(strings.ReplaceAll(named[1], ",", "")), h.name) {
				a.returns, asks = append(a.returns, h), true
			}
		}
	}
	if wantsHospitals.MatchString(held) {
		a.newcomers, asks = true, true
	}
	if strings.Contains(held, "more of that challenge's hospitals") {
		a.joiners, asks = true, true
	}
	return asks
}

func kindOf(t *wire.Tally) string {
	switch {
	case t.Job != nil:
		return "round"
	case t.Entered != 0:
		return "finalist"
	case t.Rescores != 0:
		return "second score"
	}
	return "first score"
}

// failWait files a breach under the kind of tally and its status.
func (w *world) failWait(breach string, t *wire.Tally) {
	status := lt.Must(w.view.Status(t))
	w.fail(fmt.Sprintf("a %s %s: %q", kindOf(t), breach, digits.ReplaceAllString(status.Held, "N")), "tally %d on %s, %s: %s", t.Number, t.Panel, status.WaitsFor, status.Held)
}

func (w *world) checkWaits() {
	searched := map[string]bool{}
	for _, number := range w.agenda.Collecting {
		t := w.tally(number)
		if !new(advice).read(w, t) {
			w.failWait("waits, and its status names nothing that anybody can do", t)
		}
		present := w.presentOn(t.Panel)
		if t.Job != nil { // only those who joined it
			panel, seats := lt.Must(w.view.Panel(t.Panel)), w.Job(t.Job).Seats
			present = slices.DeleteFunc(present, func(h int) bool {
				return !slices.ContainsFunc(seats, func(seat uint32) bool { return panel.Seats[seat].Hospital == w.hospitals[h].name })
			})
		}
		if !w.hospitals[0].leaves && len(present) >= int(w.challenge(t.Panel).Spec.MinHospitals) && w.needsOnlyK(t) {
			w.failWait("waits, though it needs only K hospitals", t)
		}
		if key := fmt.Sprint(t.Panel, present); !searched[key] {
			searched[key] = true
			w.checkNoCohort(t.Panel, present, "a "+kindOf(t)+" waits")
		}
	}
}

// needsOnlyK reports whether the rules must end a tally in a world that has healed, whatever sums have been sealed. They drop a second score, stop
// a job and give a postponed finalist up where those can have no cohort. And only a revocation may cost a panel its cohort, or a first final its own.
func (w *world) needsOnlyK(t *wire.Tally) bool {
	panel, spec := lt.Must(w.view.Panel(t.Panel)), w.challenge(t.Panel).Spec
	hasRevoked := slices.ContainsFunc(panel.Seats, func(s *wire.Seat) bool { return lt.Must(w.view.Hospital(s.Hospital)).Revoked })
	if t.Entered == 0 {
		return !state.IsFirstScore(t) || (!hasRevoked && len(panel.Cells) > 0)
	}
	_, unbalanced := ledger.TooLarge(spec, panel)
	return lt.Must(w.view.Final(spec.Name)).Sealed != nil || (w.shortlist && spec.SameRecordsAs == "" && !hasRevoked && !unbalanced)
}

// endWaits follows the statuses of a ledger at rest until no tally is left.
func (w *world) endWaits() {
	for given := 0; len(w.agenda.Collecting) > 0; given++ {
		var a advice
		for _, number := range w.agenda.Collecting {
			t := w.tally(number)
			if !a.read(w, t) {
				return // checkWaits has said so
			}
			if given == maxAdvice {
				w.failWait("still waits when all that its status asked for is done", t)
				return
			}
		}
		w.trace("statuses ask for %d returns and %d set-asides; newcomers %v, joiners %v", len(a.returns), len(a.setAside), a.newcomers, a.joiners)
		w.events["times that a status was followed"]++
		for _, h := range a.returns {
			h.leaves = false
		}
		for _, t := range a.setAside {
			w.move(lt.SetAsideMotion(t.Id, wire.Grounds_GROUNDS_OVERRUN))
		}
		if a.joiners {
			for _, h := range w.hospitals {
				h.inB = true
			}
			w.laterAt = w.turn
		}
		if a.newcomers {
			w.admitNewcomers()
		}
		w.comeToRest()
	}
}

// admitNewcomers brings as many healthy hospitals of one size as the greatest K.
func (w *world) admitNewcomers() {
	var newcomers []*hospital
	for i := range 6 {
		h := &hospital{name: fmt.Sprint("h", len(w.hospitals)+i), records: 40, joinAt: w.turn, inFinal: true, trains: true, inB: true}
		if w.shared {
			h.records, h.children = 240, 120
		}
		newcomers = append(newcomers, h)
		w.move(w.HospitalMotion(h.name))
	}
	w.block()
	w.hospitals = append(w.hospitals, newcomers...)
}

// checkNoCohort is for something that only the lack of a safe cohort among some hospitals can justify. Any such cohort is a breach.
// It is bug K16 only if it is out of the rules' reach, as one with a few latecomers is, or a patch on shared records.
func (w *world) checkNoCohort(name string, present []int, what string) {
	s := w.searchOn(name)
	safe, err := s.find(present)
	detail := fmt.Sprintf("%s: %v among %v, beside %v, with a K of %d and the records %v", name, safe, present, s.sums, s.k, s.measures[0].least)
	switch within := w.cohortWithinReach(name, s, present); {
	case within != nil:
		w.fail(what+", though the rules could give it a safe cohort", "%v; %s", within, detail)
	case safe != nil || err != nil:
		w.fail(what+missedSum, "%s (%v)", detail, err)
	default:
		w.events[what+", and no cohort is safe"]++
	}
}

// cohortWithinReach returns one that a panel has had, or nil. If that is for scores, with no subgroups and its records to itself, it also takes any that is
// safe beside its cells and patches, of hospitals that are all in cells or all outside them.
func (w *world) cohortWithinReach(name string, s search, present []int) []int {
	for _, sum := range w.sumsOn(name) {
		if !slices.ContainsFunc(sum, func(h int) bool { return !slices.Contains(present, h) }) {
			return sum
		}
	}
	panel := lt.Must(w.view.Panel(name))
	if panel.SharedHistory != "" || len(s.measures) > 1 || name == form.TrainingPanel(panel.Challenge) {
		return nil
	}
	for _, cell := range slices.Concat(panel.Cells, panel.Patches) {
		s.sums = append(slices.Clip(s.sums), w.placesOf(panel, cell.Seats))
	}
	s.measures = []measure{{s.measures[0].least, s.measures[0].most, s.sums}}
	for _, inCells := range []bool{true, false} {
		some := slices.DeleteFunc(slices.Clone(present), func(h int) bool { return slices.Contains(slices.Concat(s.sums...), h) != inCells })
		if found := lt.Must(s.find(some)); found != nil {
			return found
		}
	}
	return nil
}

// placesOf returns the places of some seats' hospitals in the world, rising.
func (w *world) placesOf(panel *wire.Panel, seats []uint32) (places []int) {
	for _, seat := range seats {
		places = append(places, w.placeOf(panel.Seats[seat].Hospital))
	}
	slices.Sort(places)
	return places
}

// searchOn returns the search beside all sums on a panel's records. Of subgroups it knows what the ledger does: the ranges that hospitals have proved.
func (w *world) searchOn(name string) search {
	own, _, _ := strings.Cut(name, "/")
	s, whole := search{k: int(w.challenge(name).Spec.MinHospitals), primes: []int64{2, 3, 5, 7, fractions}}, measure{}
	for _, h := range w.hospitals {
		whole.least = append(whole.least, h.records)
	}
	subgroups := make([]measure, 2)
	for i := range subgroups {
		subgroups[i] = measure{least: make([]uint64, len(w.hospitals)), most: make([]uint64, len(w.hospitals))}
	}
	for _, spec := range w.specs {
		other := spec.Name + name[len(own):]
		panel, err := w.view.Panel(other)
		if err != nil || (spec.Name != own && (!w.shared || other == form.TrainingPanel(spec.Name))) {
			continue
		}
		sums := w.sumsOn(other)
		s.sums = append(s.sums, sums...)
		for i := range subgroups {
			for _, seat := range panel.Seats {
				if h := w.placeOf(seat.Hospital); len(seat.Subgroups) > 0 {
					subgroups[i].least[h], subgroups[i].most[h] = form.Layout(spec).SubgroupRange(seat.Subgroups[i], seat.Records)
				}
			}
			if len(spec.Groupings) > 0 {
				subgroups[i].sums = append(subgroups[i].sums, sums...)
			}
		}
	}
	s.measures = []measure{{whole.least, whole.least, s.sums}}
	if len(w.challenge(name).Spec.Groupings) > 0 && name != form.TrainingPanel(own) {
		s.measures = append(s.measures, subgroups...)
	}
	return s
}

// sumsOn returns the different cohorts that have been sealed on a panel, by their hospitals' places.
func (w *world) sumsOn(name string) (sums [][]int) {
	panel := lt.Must(w.view.Panel(name))
	for _, t := range w.scoresOn(name) {
		sum := w.placesOf(panel, t.Seal.GetCohort())
		if sum != nil && !slices.ContainsFunc(sums, func(known []int) bool { return slices.Equal(known, sum) }) {
			sums = append(sums, sum)
		}
	}
	return sums
}

// presentOn returns the places of a panel's hospitals, but for those that are revoked, stay away, or stay out since they refuse a team.
func (w *world) presentOn(name string) (present []int) {
	panel := lt.Must(w.view.Panel(name))
	for seat, sits := range panel.Seats {
		h, staysOut := w.placeOf(sits.Hospital), sits.Objects && w.refusesATeam(panel.Challenge, sits.Hospital)
		if !w.isRevoked(panel, uint32(seat)) && !w.hospitals[h].leaves && !staysOut {
			present = append(present, h)
		}
	}
	return present
}
