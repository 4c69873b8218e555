package ledger

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// collect starts a tally.
func (s *step) collect(t *wire.Tally) {
	s.agenda.Collecting = append(s.agenda.Collecting, t.Number)
	s.stirredTallies[t.Number] = true
	if t.Entered == 0 { // a final asks for all of its own together
		s.ask(t)
		s.awaitsBase(t.Panel) // which is then known by the time that the reports are in
	}
}

// ask makes every hospital that can be in a tally's cohort owe a report, unless it has one counted.
// A latecomer may have reported before it was in a cell.
func (s *step) ask(t *wire.Tally) {
	if s.JobOf(t).GetWaits() {
		return
	}
	progress := state.Progresses.Edit(s.View, state.NumberID(t.Number))
	for _, seat := range s.asked(t) {
		if Counted(progress, seat) == nil {
			s.oblige(t.Panel, seat, t.Number)
		}
	}
}

// asked returns the seats that can be in a tally's cohort, rising. A job keeps to those that it started with.
func (v *View) asked(t *wire.Tally) []uint32 {
	if job := v.JobOf(t); job != nil {
		return job.Seats
	}
	if form.IsInFinal(t) {
		return v.finalSeats(t.Panel)
	}
	return celled(state.Panels.Must(v, t.Panel))
}

// celled returns the seats that are in a cell, rising.
func celled(panel *wire.Panel) (seats []uint32) {
	for _, cell := range panel.Cells {
		seats = append(seats, cell.Seats...)
	}
	slices.Sort(seats)
	return seats
}

// Candidates returns the reports from one seat that members have vouched for.
func Candidates(progress *wire.Progress, seat uint32) []*wire.Candidate {
	from, to := seatRange(progress, seat)
	return progress.Candidates[from:to]
}

// Counted returns the report that counts for a seat, or nil.
func Counted(progress *wire.Progress, seat uint32) *wire.Candidate {
	return lists.Find(Candidates(progress, seat), func(candidate *wire.Candidate) bool { return candidate.Counted })
}

// seatRange finds a seat among the candidates, which are kept in order of seat.
func seatRange(progress *wire.Progress, seat uint32) (from, to int) {
	all := progress.Candidates
	from = sort.Search(len(all), func(i int) bool { return all[i].Seat >= seat })
	to = sort.Search(len(all), func(i int) bool { return all[i].Seat > seat })
	return from, to
}

// locate returns what a reference is about, or nils if it is about nothing, as after its tally's noise has been widened.
func (s *step) locate(ref *wire.ReportRef) (*wire.Tally, *wire.Hospital, *wire.Duty) {
	if state.Tallies.Get(s.View, state.NumberID(ref.Tally)).GetDropped() != nil {
		return nil, nil, nil
	}
	return s.locateAccused(ref)
}

// locateAccused is locate for an accusation, which can be over a tally that was dropped.
func (s *step) locateAccused(ref *wire.ReportRef) (*wire.Tally, *wire.Hospital, *wire.Duty) {
	t := state.Tallies.Get(s.View, state.NumberID(ref.Tally))
	if t == nil || !TakesAccusations(t) || len(ref.Hash) != wire.HashSize || form.AttemptOf(ref) != form.AttemptOf(t) {
		return nil, nil, nil
	}
	hospital, duty := s.seated(t.Panel, ref.Seat)
	if hospital == nil || hospital.Revoked {
		return nil, nil, nil
	}
	return t, hospital, duty
}

// vouchReport counts a member's word that it has checked and synced a report. A restored hospital
// may sign a second good one, which is no lie: the first to reach a quorum counts (the durability rule).
func (s *step) vouchReport(member uint32, ref *wire.ReportRef) bool {
	t, hospital, duty := s.locate(ref)
	if t == nil {
		return false
	}
	if t.Seal != nil {
		return s.vouchLate(member, hospital, duty, t)
	}
	progress := state.Progresses.Edit(s.View, state.NumberID(t.Number))
	if !isNews(progress, member, ref) {
		return false
	}
	candidate := findOrPropose(progress, ref)
	candidate.Vouchers = append(candidate.Vouchers, member)
	if ref.WithoutCoin {
		candidate.SaidWithoutCoin++
	}
	s.countIfVouched(candidate, hospital, duty, t)
	return true
}

func (s *step) countIfVouched(candidate *wire.Candidate, hospital *wire.Hospital, duty *wire.Duty, t *wire.Tally) {
	if len(candidate.Vouchers) >= s.quorum {
		candidate.Counted = true
		s.stirredTallies[t.Number] = true
		s.delivered(hospital, duty, t)
	}
}

// isNews reports whether a member's word on a report counts, on a tally that is collecting.
// Each member may bring in one candidate for a seat, which bounds what liars can add.
func isNews(progress *wire.Progress, member uint32, ref *wire.ReportRef) bool {
	rivals := Candidates(progress, ref.Seat)
	if slices.ContainsFunc(rivals, (*wire.Candidate).GetCounted) {
		return false
	}
	if known := withHash(rivals, ref.Hash); known != nil {
		return !slices.Contains(known.Vouchers, member)
	}
	return !slices.ContainsFunc(rivals, func(rival *wire.Candidate) bool { return rival.Vouchers[0] == member })
}

func withHash(candidates []*wire.Candidate, hash []byte) *wire.Candidate {
	return lists.Find(candidates, func(candidate *wire.Candidate) bool { return bytes.Equal(candidate.Hash, hash) })
}

func findOrPropose(progress *wire.Progress, ref *wire.ReportRef) *wire.Candidate {
	from, to := seatRange(progress, ref.Seat)
	if known := withHash(progress.Candidates[from:to], ref.Hash); known != nil {
		return known
	}
	candidate := &wire.Candidate{Seat: ref.Seat, Hash: ref.Hash}
	progress.Candidates = slices.Insert(progress.Candidates, to, candidate)
	return candidate
}

// WantsLate reports whether a report on a sealed tally would bring a stalled hospital back.
// Nobody waits for such a hospital, so a slow one might never beat a seal.
func WantsLate(duty *wire.Duty, spec *wire.ChallengeSpec, faulty int, number uint64) bool {
	return (duty.GetMissed() || Stalled(duty, spec, faulty)) && number > duty.Delivered
}

func (s *step) vouchLate(member uint32, hospital *wire.Hospital, duty *wire.Duty, t *wire.Tally) bool {
	if !WantsLate(duty, s.SpecOf(t.Panel), s.faulty, t.Number) || !add(&duty.LateVouchers, member) {
		return false
	}
	if len(duty.LateVouchers) > s.faulty {
		s.delivered(hospital, duty, t)
	}
	return true
}

// bar stops the waiting for a hospital that has lied over a tally, until it delivers a good report.
func (s *step) bar(hospital *wire.Hospital, duty *wire.Duty, t *wire.Tally) {
	duty.Barred, duty.LateVouchers = true, nil
	s.release(hospital, duty, t.Number)
	s.stirredPanels[t.Panel] = true
}

// Asked returns the seats whose reports a tally would sum if every hospital were present, rising.
func (v *View) Asked(t *wire.Tally) (_ []uint32, err error) {
	defer state.Catch(&err)
	return unrevoked(state.Panels.Must(v, t.Panel), slices.Clone(v.asked(t))), nil
}
