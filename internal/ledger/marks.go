package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// To run a lease in every block would rewrite the record of each hospital that owes a report. So one whose timers are far from any limit
// has them stored rounded down, each with the mark on the agenda's clock at which it reaches its next step. Blocks pass it over until then.
//
// The rules see exact timers, since they get each hospital through [step.hospital]. Readers of the state see them up to a step short.
// What is stored follows from the exact timers and the clock alone, so a refused entry that looks at a hospital leaves no trace.

const timerStepMs = 2500

// hospital returns an admitted hospital's record, with exact timers.
func (s *step) hospital(name string) *wire.Hospital {
	hospital := state.Hospitals.Must(s.View, name)
	if hospital.SilentMarkMs != 0 {
		s.unmarked[name] = true
		s.unmark(&hospital.SilentMs, &hospital.SilentMarkMs)
		for _, duty := range hospital.Duties {
			s.unmark(&duty.IdleMs, &duty.IdleMarkMs)
		}
	}
	return hospital
}

// seated is [View.seated] with exact timers.
func (s *step) seated(panel string, seat uint32) (*wire.Hospital, *wire.Duty) {
	hospital, duty := s.View.seated(panel, seat)
	if hospital != nil {
		s.hospital(hospital.Card.Name)
	}
	return hospital, duty
}

func (s *step) unmark(usedMs *uint32, markMs *uint64) {
	if *markMs != 0 {
		*usedMs, *markMs = *usedMs+uint32(s.agenda.RunningMs+timerStepMs-*markMs), 0
	}
}

// mark rounds a timer down, and returns when it will reach its next step or a limit.
func (s *step) mark(usedMs *uint32, markMs *uint64, limitMs uint32) uint64 {
	atLimitMs, overMs := s.agenda.RunningMs+uint64(limitMs-*usedMs), *usedMs%timerStepMs
	*usedMs, *markMs = *usedMs-overMs, s.agenda.RunningMs+uint64(timerStepMs-overMs)
	return min(*markMs, atLimitMs)
}

// advanceClock adds this block to the timers that are short of their marks, and reports whether any had one.
// It returns the other hospitals that owe a report, whose timers the caller must run.
func (s *step) advanceClock() (toRun []*wire.Hospital, anyMarked bool) {
	for i, markMs := range s.agenda.MarksMs {
		anyMarked = anyMarked || markMs != 0
		if name := s.agenda.Owing[i]; markMs <= s.agenda.RunningMs+uint64(s.elapsedMs) || s.unmarked[name] {
			toRun = append(toRun, s.hospital(name))
		}
	}
	if anyMarked {
		s.agenda.RunningMs += uint64(s.elapsedMs)
	}
	return toRun, anyMarked
}

// markTimers ends a block.
func (s *step) markTimers() {
	for i, name := range s.agenda.Owing {
		if s.agenda.MarksMs[i] == 0 || s.unmarked[name] {
			s.agenda.MarksMs[i] = s.markHospital(s.hospital(name))
		}
	}
}

// markHospital returns 0 and marks nothing, unless [step.runLeases] would only add time to its silence and to each lease under which it owes.
func (s *step) markHospital(hospital *wire.Hospital) (markMs uint64) {
	owing, signMs := slices.DeleteFunc(slices.Clone(hospital.Duties), func(duty *wire.Duty) bool { return len(duty.Owed) == 0 }), ^uint32(0)
	for _, duty := range hospital.Duties {
		signMs = min(signMs, SignOfLifeMs(s.SpecOf(duty.Panel)))
	}
	if hospital.SilentMs >= signMs || slices.ContainsFunc(owing, func(duty *wire.Duty) bool {
		lengthMs := leaseMs(duty.Panel, s.SpecOf(duty.Panel))
		mayQueue := slices.ContainsFunc(owing, func(other *wire.Duty) bool { return s.SpecOf(other.Panel).StallMs > lengthMs })
		return mayQueue || len(duty.Overruns) > 0 || duty.IdleMs >= lengthMs || s.absent(hospital, duty)
	}) {
		return 0
	}
	markMs = s.mark(&hospital.SilentMs, &hospital.SilentMarkMs, signMs)
	for _, duty := range owing {
		markMs = min(markMs, s.mark(&duty.IdleMs, &duty.IdleMarkMs, leaseMs(duty.Panel, s.SpecOf(duty.Panel))))
	}
	return markMs
}
