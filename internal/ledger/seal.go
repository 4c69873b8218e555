package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// searchWorkPerMs rations the searches for patches, on all panels together: the longest
// is followed by three seconds without one. A block therefore has one at most.
const searchWorkPerMs = cohort.MaxPatchWork / 3000

// sealReady seals each tally that waits for nobody and has a safe cohort, oldest first.
// No entry asks for a seal, so no proposer has a say in the cohort (the rule on absence).
func (s *step) sealReady() {
	if len(s.stirredTallies) == 0 && len(s.stirredPanels) == 0 {
		return
	}
	awaited := s.owedTallies(s.absent, s.waitsForOverruns)
	var (
		split       []*wire.Job
		finalPanels []string
	)
	s.agenda.Collecting = slices.DeleteFunc(s.agenda.Collecting, func(number uint64) (sealed bool) {
		if awaited[number] || !s.stirredTallies[number] && len(s.stirredPanels) == 0 {
			return false
		}
		t := tallies.must(s.View, numberID(number))
		if t.Entered != 0 {
			add(&finalPanels, t.Panel)
			return false
		}
		sealed = s.seal(t)
		// Cells never join again, so such a job would wait for ever, and keep the budget that it took.
		if job := s.jobOf(t); !sealed && job != nil && !s.canSeal(job) {
			split = append(split, job)
		}
		return sealed
	})
	for _, panel := range finalPanels {
		s.sealFinal(panel, awaited)
	}
	for _, job := range split {
		s.stopJob(job, wire.Cause_CAUSE_SPLIT)
	}
}

// Queue returns the tallies that hospitals are still working on, oldest first. It leaves out those that
// are collecting only for want of a cohort, of the rest of their final, or of a hospital that has gone quiet
// or has put them behind all other work.
// No rule depends on it.
func (v *View) Queue() (_ []uint64, err error) {
	defer catch(&err)
	faulty := identity.Faulty(len(rosters.must(v, only).Members))
	owed := v.owedTallies(func(hospital *wire.Hospital, duty *wire.Duty) bool {
		// One that is working gives a sign of life after a quarter of the silence.
		spec := v.specOf(duty.Panel)
		return hospital.SilentMs > spec.SilenceMs/5*2 || Absent(hospital, duty, spec, faulty)
	}, func(*wire.Duty) bool { return false })
	return slices.Sorted(maps.Keys(owed)), nil
}

// owedTallies returns those that a hospital which is not away has yet to report on.
func (v *View) owedTallies(away func(*wire.Hospital, *wire.Duty) bool, withOverruns func(*wire.Duty) bool) map[uint64]bool {
	owed := map[uint64]bool{}
	for _, name := range agendas.edit(v, only).Owing {
		hospital := hospitals.must(v, name)
		for _, duty := range hospital.Duties {
			if away(hospital, duty) {
				continue
			}
			for _, number := range duty.Owed {
				if !Overruns(duty, number) || withOverruns(duty) {
					owed[number] = true
				}
			}
		}
	}
	return owed
}

func (s *step) seal(t *wire.Tally) bool {
	panel := panels.must(s.View, t.Panel)
	progress := progresses.edit(s.View, numberID(t.Number))
	seats, history, work, err := s.chooseCohort(t, progress, s.at.TimeMs >= s.agenda.NextSearchMs)
	if work > 0 {
		s.agenda.NextSearchMs = s.at.TimeMs + 1 + int64(work/searchWorkPerMs)
	}
	progress.Held = err != nil
	if progress.Held {
		// One whose report was false owes nothing now, and this tally cannot do without it.
		// A second score is not worth a debt that the liar cannot pay, which would keep it out of every later score.
		if t.Rescores == 0 || !s.isSpoilt(t, progress) {
			s.ask(t)
		}
		return false
	}
	remember(panel, history)
	s.histories[t.Number] = CohortHistory(panel)
	s.queueRescore(t, progress)
	s.sealOver(t, convert[uint32](seats))
	return true
}

// sealOver fixes a tally's cohort, each of whose seats has a report that counts.
func (s *step) sealOver(t *wire.Tally, seats []uint32) {
	progress := progresses.edit(s.View, numberID(t.Number))
	t.Seal = &wire.Seal{At: s.now(), Cohort: slices.Sorted(slices.Values(seats))}
	for _, seat := range t.Seal.Cohort {
		report := Counted(progress, seat)
		t.Seal.Reports = append(t.Seal.Reports, report.Hash)
		if int(report.SaidWithoutCoin) > s.faulty { // a quorum has more honest members than that, and no more liars
			t.Seal.WithoutCoin++
		}
	}
	for seat := range uint32(len(panels.must(s.View, t.Panel).Seats)) {
		if Counted(progress, seat) == nil {
			hospital, duty := s.seated(t.Panel, seat)
			s.release(hospital, duty, t.Number)
		}
	}
	s.refundLeftOut(t)
	s.charge(t)
	progress.Candidates = nil
	s.agenda.Decrypting = append(s.agenda.Decrypting, t.Number)
}

// chooseCohort applies the rule against subtraction to the reports that count. Its error is for people, so it is
// never stored: members that worded it differently would disagree on the state.
func (v *View) chooseCohort(t *wire.Tally, progress *wire.Progress, mayPatch bool) (seats []int, history cohort.History, work int, err error) {
	panel, rule, asked := panels.must(v, t.Panel), v.cohortRule(t.Panel), v.asked(t)
	if len(panel.Cells) == 0 {
		return nil, history, 0, fmt.Errorf("%d of %d hospitals have enrolled", len(panel.Seats), rule.K)
	}
	if t.Rescores != 0 && !v.hasEveryReport(t, progress) {
		return nil, history, 0, errRescoreWaits
	}
	reported := func(seat int) bool {
		_, isAsked := slices.BinarySearch(asked, uint32(seat))
		return isAsked && Counted(progress, uint32(seat)) != nil
	}
	faulty := identity.Faulty(len(rosters.must(v, only).Members))
	if running, maySplit := v.stillRunning(t, progress, faulty); len(running) > 0 {
		seats, history, err = rule.ChooseWithoutCellsOf(running, CohortHistory(panel), reported)
		// A claim must not force a cohort that has too little noise, so one that the budget cannot pay for counts as none.
		if err == nil && v.checkAffordable(t, len(seats)) == nil {
			return seats, history, 0, nil
		}
		if !maySplit {
			return nil, history, 0, errOverrun
		}
	}
	if mayPatch {
		seats, history, work, err = rule.ChooseAndPatch(CohortHistory(panel), reported)
	} else {
		seats, history, err = rule.Choose(CohortHistory(panel), reported)
	}
	if err == nil {
		err = v.checkAffordable(t, len(seats))
	}
	return seats, history, work, err
}

// formCell puts the hospitals that are in no cell into a new one, if that exposes none of them.
// So latecomers join K at a time (the rule against subtraction).
func (s *step) formCell(name string) {
	panel := panels.must(s.View, name)
	s.stirredPanels[name] = true
	// Seats are taken in order, and a new cell takes all that wait.
	first := 0
	if placed := celled(panel); len(placed) > 0 {
		first = int(placed[len(placed)-1]) + 1
	}
	var waiting []int
	for seat := first; seat < len(panel.Seats); seat++ {
		if !hospitals.must(s.View, panel.Seats[seat].Hospital).Revoked {
			waiting = append(waiting, seat)
		}
	}
	// The first cell is never subtracted from anything, so it only needs K.
	if rule := s.cohortRule(name); len(waiting) < rule.K || first > 0 && !rule.CanForm(waiting) {
		return
	}
	panel.Cells = append(panel.Cells, toCells([][]int{waiting})...)
	for _, number := range s.agenda.Collecting {
		if t := tallies.must(s.View, numberID(number)); t.Panel == name {
			s.ask(t)
		}
	}
}

func (v *View) cohortRule(panel string) cohort.Rule {
	rule := cohort.Rule{K: int(v.specOf(panel).MinHospitals)}
	for _, seat := range panels.must(v, panel).Seats {
		rule.Records = append(rule.Records, seat.Records)
	}
	return rule
}

// CohortHistory returns what the rule against subtraction remembers of a panel.
func CohortHistory(panel *wire.Panel) cohort.History {
	return cohort.History{
		Cells: fromCells(panel.Cells), Patches: fromCells(panel.Patches),
		Absent: convert[int](panel.Absent), Searched: panel.Searched,
	}
}

func remember(panel *wire.Panel, history cohort.History) {
	panel.Cells, panel.Patches = toCells(history.Cells), toCells(history.Patches)
	panel.Absent, panel.Searched = convert[uint32](history.Absent), history.Searched
}

func convert[To, From int | uint32](seats []From) (out []To) {
	for _, seat := range seats {
		out = append(out, To(seat))
	}
	return out
}

func fromCells(cells []*wire.Cell) [][]int {
	out := make([][]int, len(cells))
	for i, cell := range cells {
		out[i] = convert[int](cell.Seats)
	}
	return out
}

func toCells(cells [][]int) []*wire.Cell {
	out := make([]*wire.Cell, len(cells))
	for i, cell := range cells {
		out[i] = &wire.Cell{Seats: convert[uint32](cell)}
	}
	return out
}
