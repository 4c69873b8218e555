package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Only scores on the same patients can be ranked together. So a test panel has numbered epochs, and the ledger names one cohort for each,
// its base. New scores are sealed over the base, less the hospitals that are absent, and [state.Ranks] says which scores a board ranks.
// Every hospital in a cell is asked all the same, since one that has stalled comes back only by delivering.
//
// An epoch begins when hospitals that are gone or revoked cost the base more than its tolerance, or less while many teams wait, or others would add enough.
// Each team's best is then scored over the new base (best.go, rescore.go), and the board follows once that has nearly every team.
//
// A challenge's result is on identical patients. So if no final decides it, the close begins an epoch with no tolerance.

const (
	// Among more than mostWithoutTolerance hospitals some are always away, and a ranked score may differ from its base by tolerancePercent of the records.
	mostWithoutTolerance, tolerancePercent = 50, 10
	// mostBehindPercent of the teams may still wait for a score over a base when the board moves to it.
	mostBehindPercent = 5
	// A new base leaves out hospitals that have been absent for one in awayShare of the patience, for which every team's best would wait.
	awayShare = 6
	// A wider base must add one in widenShare of the tolerance. Such a step leaves most scores ranked, and so costs few second ones.
	widenShare = 3
)

// hasBoard reports whether a panel is one whose scores a leaderboard ranks.
func (v *View) hasBoard(name string) bool {
	spec := v.SpecOf(name)
	return name == form.TestPanel(spec.Name) && !spec.NoBoard
}

// baseOf returns a test panel's current base, or nil.
func (v *View) baseOf(name string) *wire.Base { return state.Epochs.Get(v, name).GetCurrent() }

// lackingInBase returns the seats of the base that a score has no report from, and that are not revoked.
func (v *View) lackingInBase(t *wire.Tally, progress *wire.Progress) []uint32 {
	return slices.DeleteFunc(v.lacking(t, progress), func(seat uint32) bool { return !has(v.baseOf(t.Panel).GetSeats(), seat) })
}

// hasWholeBase reports whether every hospital of its panel's base has a report counted on a tally.
func (v *View) hasWholeBase(t *wire.Tally) bool {
	seats, progress := v.baseOf(t.Panel).GetSeats(), state.Progresses.Edit(v, state.NumberID(t.Number))
	return len(seats) > 0 && len(progress.Candidates) >= len(seats) &&
		!slices.ContainsFunc(seats, func(seat uint32) bool { return Counted(progress, seat) == nil })
}

// isBelowFloor reports whether a cohort covers less than the terms allow, of what it could with every hospital present.
func (v *View) isBelowFloor(name string, seats []uint32) bool {
	panel, floor := state.Panels.Must(v, name), uint64(v.SpecOf(name).MinCoveragePercent)
	return floor > 0 && 100*recordsOf(panel, seats) < floor*recordsOf(panel, v.widestCohort(name))
}

// decidesResult reports whether a challenge has closed, and its leaderboard says who has won.
func (v *View) decidesResult(name string) bool {
	challenge := state.Challenges.Must(v, form.ChallengeOf(name))
	return challenge.Closed && !challenge.Withdrawn && !form.HasFinal(challenge.Spec)
}

// reviewBase begins an epoch if a test panel needs one, or joins the panels that wait to search for a patch.
func (s *step) reviewBase(name string) {
	if !s.hasBoard(name) {
		return
	}
	epochs, turns, c := state.Epochs.Get(s.View, name), state.Turns.Edit(s.View, name), s.cohortsOn(name)
	panel, base := c.panel, epochs.GetCurrent()
	panel.SearchDue, turns.CouldWiden = false, false
	if epochs.GetResult() && !slices.ContainsFunc(s.agenda.Collecting, s.isOn(name)) {
		return
	}
	records, kept, split := recordsOf(panel, base.GetSeats()), remaining(panel, slices.Clone(base.GetSeats())), c.history
	if len(kept) < len(base.GetSeats()) {
		kept, split = c.widest(kept)
	}
	// The best choice leaves out those that are gone or long away. If that makes no cohort, a hospital that has to stay out is better than none.
	seated := func() []uint32 { return unrevoked(panel, celled(panel)) }
	choices := [][]uint32{s.notAwayFor(form.PatienceMs(s.SpecOf(name))/awayShare, name, remaining(panel, seated())), remaining(panel, seated()), s.notAwayFor(0, name, seated())}
	if records == 0 || len(unrevoked(panel, slices.Clone(base.Seats))) < len(base.Seats) { // so is one that is absent, if this base can never be whole
		choices = append(choices, seated())
	}
	isLost := len(kept) == 0 || records-recordsOf(panel, kept) > base.Tolerance || s.isBelowFloor(name, kept)
	mustChange := isLost || (base.Tolerance > 0 && s.decidesResult(name))
	toBeat := records
	if len(turns.Teams) > 0 { // until then an epoch costs nothing
		toBeat += base.GetTolerance() / widenShare
	}
	if !mustChange {
		choices = choices[:1]
		wider, _ := c.widest(choices[0])
		widens, drops := recordsOf(panel, wider) > toBeat, len(kept) < len(base.Seats) && s.manyTeamsWait(name)
		if !widens && !drops && panel.UnusedPatches == 0 { // one that no sum has lacked can be made anew, to suit those that are back
			return
		}
		turns.CouldWiden = !s.mayWiden(name)
		if turns.CouldWiden {
			return
		}
		if drops && !widens { // The gone use up tolerance that brief absences need. Teams can bring this on, so it spends no patch.
			c.remember(split)
			s.beginEpoch(name, kept, s.toleranceOf(name, kept))
			return
		}
	}
	if c.mayPatch() && len(choices[0]) < len(celled(panel)) && !s.maySearch() {
		add(&s.agenda.Searching, name)
		return
	}
	for _, present := range slices.CompactFunc(choices, slices.Equal) {
		seats, history, unused := s.widestWithPatch(name, present)
		if seats == nil || s.isBelowFloor(name, seats) {
			continue
		}
		tolerance := s.toleranceOf(name, seats)
		isSame := slices.Equal(seats, base.GetSeats()) && (tolerance == 0) == (base.Tolerance == 0)
		if !isSame && (mustChange || recordsOf(panel, seats) > toBeat) {
			c.remember(history)
			panel.UnusedPatches = unused
			s.beginEpoch(name, seats, tolerance)
		}
		return
	}
}

// manyTeamsWait reports whether a base has a tolerance, and more teams wait for a second score to begin than a board may leave behind.
// One team is never enough, since it can make itself wait.
func (s *step) manyTeamsWait(name string) bool {
	turns := state.Turns.Edit(s.View, name)
	return s.baseOf(name).GetTolerance() > 0 && len(turns.Queue) > max(mostBehindPercent*len(turns.Teams)/100, 1)
}

// mayWiden reports whether an epoch may begin that scores could do without. The board must have caught up, so that a hospital
// which comes straight back keeps nobody unranked, and the fund must be left with enough for the next epoch that is forced.
func (s *step) mayWiden(name string) bool {
	epochs, teams := state.Epochs.Must(s.View, name), uint64(len(state.Turns.Edit(s.View, name).Teams))
	if epochs.Ranked.Epoch != epochs.Current.Epoch { // unless it never will, or nothing has been scored on its patch, which can then be saved
		return s.fund(name, true) == 0 || state.Panels.Must(s.View, name).UnusedPatches > 0
	}
	if !state.Challenges.Must(s.View, form.ChallengeOf(name)).Closed {
		teams *= 2
	}
	return s.fund(name, true) >= teams
}

func (v *View) toleranceOf(name string, seats []uint32) uint64 {
	panel := state.Panels.Must(v, name)
	if len(unrevoked(panel, celled(panel))) <= mostWithoutTolerance || v.decidesResult(name) {
		return 0
	}
	return recordsOf(panel, seats) * tolerancePercent / 100
}

// fixBase follows a change of a panel's cells that may have left its base no cohort. It names one with no patch,
// which has no seats if the hospitals make none.
func (s *step) fixBase(name string, mayTolerate bool) {
	c := s.cohortsOn(name)
	seats, history := c.widest(remaining(c.panel, celled(c.panel)))
	if seats == nil {
		seats, history = c.widest(unrevoked(c.panel, celled(c.panel)))
	}
	c.remember(history)
	if base := s.baseOf(name); base == nil || !slices.Equal(seats, base.Seats) {
		var tolerance uint64
		if mayTolerate {
			tolerance = s.toleranceOf(name, seats)
		}
		s.nameBase(name, seats, tolerance)
	}
}

// nameBase takes a cohort of the panel's stored history. Cells only ever split and patches stay, so it is one for good.
func (s *step) nameBase(name string, seats []uint32, tolerance uint64) {
	epochs, turns := state.Epochs.Edit(s.View, name), state.Turns.Edit(s.View, name)
	epochs.Current = &wire.Base{Epoch: epochs.Current.GetEpoch() + 1, Seats: seats, Tolerance: tolerance, Began: s.now()}
	state.EpochBases.Put(s.View, state.PairID(name, state.NumberID(epochs.Current.Epoch)), epochs.Current)
	if epochs.Ranked == nil || (len(turns.Teams) == 0 && !epochs.Result) {
		epochs.Ranked = epochs.Current
	}
	turns.Reviewed = 0
	add(&s.agenda.Turning, name)
}

// beginEpoch also drops the second scores that the new base makes needless. The others may be sealed over it.
func (s *step) beginEpoch(name string, seats []uint32, tolerance uint64) {
	s.nameBase(name, seats, tolerance)
	for _, t := range s.Numbered(lists.Filter(s.agenda.Collecting, s.isOn(name))) {
		s.stirredTallies[t.Number] = true
		if t.Rescores != 0 && s.rankedScore(s.firstOf(t), s.baseOf(name)) != nil {
			s.setAside(t, wire.Grounds_GROUNDS_UNSPECIFIED)
		}
	}
}

// reviewBoard moves a board to the current base once that has the teams, and notes when its challenge has a result.
func (s *step) reviewBoard(name string) {
	epochs, turns := state.Epochs.Get(s.View, name), state.Turns.Edit(s.View, name)
	if epochs == nil || epochs.Result || int(turns.Reviewed) < len(turns.Teams) || state.OldScores.Get(s.View, state.Only) != nil {
		return
	}
	isOver := turns.Untried == 0 && state.Challenges.Must(s.View, form.ChallengeOf(name)).Closed && !s.hasScoresToCome(name) &&
		(len(turns.Queue) == 0 || s.widestCohort(name) != nil) // new hospitals may yet enrol for those
	behind, mayLag := len(turns.Behind), mostBehindPercent*len(turns.Teams)/100
	if s.decidesResult(name) && epochs.Ranked.Tolerance == 0 { // the fund may never pay for those, and this base can give the result
		mayLag = 0
	}
	if len(epochs.Current.Seats) > 0 && (behind <= mayLag || behind < len(turns.Ahead)) {
		epochs.Ranked, turns.Ahead = epochs.Current, nil
	}
	if turns.CouldWiden && s.mayWiden(name) {
		add(&s.agenda.Searching, name)
	}
	epochs.Result = isOver && !slices.Contains(s.agenda.Searching, name) && (epochs.Ranked.Tolerance == 0 || !s.decidesResult(name))
}

// hasScoresToCome leaves out a first score that hospitals' claims hold from its seal, with which a team could keep a result open.
// If that is ever published, it opens the result again.
func (s *step) hasScoresToCome(name string) bool {
	return slices.ContainsFunc(s.Numbered(slices.Concat(s.agenda.Decrypting, s.agenda.Collecting)), func(t *wire.Tally) bool {
		return t.Panel == name && (t.Rescores != 0 || t.Seal != nil || !isHeldByClaims(state.Progresses.Edit(s.View, state.NumberID(t.Number))))
	})
}

// isHeldByClaims is false while a tally only waits out their lease. One hospital could otherwise bring on a result without a rival's last model.
func isHeldByClaims(progress *wire.Progress) bool { return progress.Held && len(progress.Overran) > 0 }

// noteClose follows a challenge's close or withdrawal, which adds the scores that teams have left unused to its fund.
func (s *step) noteClose(challenge string) {
	name := form.TestPanel(challenge)
	if state.Epochs.Get(s.View, name) == nil {
		return
	}
	s.retry(name)
	if s.baseOf(name).Tolerance > 0 {
		s.reviewBase(name)
	}
}

// RanksEveryBest reports whether a closed challenge's board has every score that it will get, and the budget has paid for every team's best.
func (v *View) RanksEveryBest(challenge string) (bool, error) {
	epochs, err := v.EpochsOf(challenge)
	return epochs.GetResult() && epochs.Behind == 0, err
}
