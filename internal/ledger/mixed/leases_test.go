package mixed

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
)

// dripTurns is about 5 s, and a world's stall times are from 6 to 12.
const dripTurns = 13

func TestHospitalsThatDripTheirReports(t *testing.T) {
	playAll(t, kind{drips: true}, 12, nil, "blocks in which a hospital had alone held a score for four stall times")
}

// checkLeases wants every report to be under a lease, and no hospital to hold a score for long under its own.
func (w *world) checkLeases(elapsedMs int64) {
	var leased []uint64
	for _, claim := range w.agenda.Claimed {
		if !slices.Contains(w.agenda.Collecting, claim.Tally) || (len(leased) > 0 && claim.Tally <= slices.Max(leased)) {
			w.fail("a lease is out of order, or has outlasted its tally", "%v", w.agenda)
		}
		leased = append(leased, claim.Tally)
	}
	awaited := map[uint64][]*hospital{}
	for _, h := range w.hospitals {
		record := lt.Must(w.view.Hospital(h.name))
		for _, duty := range record.Duties {
			for _, number := range duty.Owed {
				if ledger.Overruns(duty, number) && w.tally(number).Rescores == 0 && !slices.Contains(leased, number) {
					w.fail("a claim has no lease", "%s %d", h.name, number)
				}
				if !ledger.Absent(record, duty, w.challenge(duty.Panel).Spec, w.Faulty()) {
					awaited[number] = append(awaited[number], h)
				}
			}
		}
	}
	for _, number := range w.agenda.Collecting {
		if len(awaited[number]) == 1 && state.IsFirstScore(w.tally(number)) && !slices.Contains(leased, number) {
			w.checkHolding(awaited[number][0], number, elapsedMs)
		}
	}
}

func (w *world) checkHolding(h *hospital, number uint64, elapsedMs int64) {
	spec, progress, reported := w.challenge(w.tally(number).Panel).Spec, lt.Must(w.view.Progress(number)), uint32(0)
	for _, candidate := range progress.Candidates {
		if candidate.Counted {
			reported++
		}
	}
	if progress.Held || reported < spec.MinHospitals { // it cannot do without the hospital
		return
	}
	if h.heldMs == nil {
		h.heldMs = map[uint64]int64{}
	}
	h.heldMs[number] += elapsedMs
	if h.heldMs[number] > 4*int64(spec.StallMs) {
		w.events["blocks in which a hospital had alone held a score for four stall times"]++
	}
	if h.conduct > slow && h.heldMs[number] > 10*int64(spec.StallMs) {
		w.fail("one hospital has held a score for ten stall times", "%s %d", h.name, number)
	}
}
