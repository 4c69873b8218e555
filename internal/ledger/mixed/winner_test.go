package mixed

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Faults do not change the winner. The world knows how good each model is at each hospital, and so which of a team's would rank it if all
// had been scored over everyone. With exact counts, once the ledger is at rest, the board that readers see must rank the team by that one.

const (
	misled      = "teams whose highest first score was not their best model's"
	carriedOver = "bests that a new epoch had to carry"
)

func TestFaultsDoNotChangeTheWinner(t *testing.T) {
	playAll(t, kind{exact: true}, 12, []uint64{242111265989, 242111265990, 242111266000}, misled, "best scores that followed their board to fewer records")
}

func TestFaultsDoNotChangeTheWinnerWhereModelsSuitSomeHospitals(t *testing.T) {
	playAll(t, kind{exact: true, specialists: true}, 6, nil, misled, carriedOver)
}

func TestATeamWhoseFinalistIsSetAsideHoldsUpNoOthersRank(t *testing.T) {
	playAll(t, kind{shared: true, shortlist: true}, 0, []uint64{982609355180})
}

// meritOver returns a submission's figure over some seats of its panel. No two have the same over one cohort.
// Hospitals' patients differ in difficulty by far more than models do in quality.
func (w *world) meritOver(first *wire.Tally, seats []uint32) int64 {
	panel, sum := lt.Must(w.view.Panel(first.Panel)), uint64(0)
	for _, seat := range seats {
		h := uint64(w.placeOf(panel.Seats[seat].Hospital))
		merit := first.Number*7919%10007 + h*7%13*20_000
		if w.specialists {
			merit += (first.Number + 3) * (h + 5) * 7919 % 101 * 1000
		}
		sum += merit * panel.Seats[seat].Records
	}
	return int64(sum/recordsOf(panel, seats)<<20 - first.Number + 1<<20)
}

func (w *world) firstOf(t *wire.Tally) *wire.Tally { return w.tally(cmp.Or(t.Rescores, t.Number)) }

// meritOf returns the figure of a sealed tally.
func (w *world) meritOf(t *wire.Tally) int64 { return w.meritOver(w.firstOf(t), t.Seal.Cohort) }

// bestsBy returns each team's published submission on a panel with the greatest merit. A proved one is better than any other.
func (w *world) bestsBy(panel string, merit func(first *wire.Tally) int64) map[string]*wire.Tally {
	bests := map[string]*wire.Tally{}
	for _, t := range w.scoresOn(panel) {
		if t.Rescores != 0 || t.Result == nil || form.IsPair(t) {
			continue
		}
		if best := bests[t.Team]; best == nil || (t.Proof != nil && best.Proof == nil) || ((t.Proof == nil) == (best.Proof == nil) && merit(t) > merit(best)) {
			bests[t.Team] = t
		}
	}
	return bests
}

// bests returns each team's best as if every hospital that can be in a sum had been in each. Where models suit some hospitals, the best depends
// on the base, and only one model is carried to a new one. It is then the best on the board's base of that one, which the world works out for itself,
// those that have a score there, those that were published since it began, and those that have had no score on any base.
func (w *world) bests(name string) map[string]*wire.Tally {
	var everyone []uint32
	for _, cell := range lt.Must(w.view.Panel(name)).Cells {
		everyone = append(everyone, cell.Seats...)
	}
	if !w.specialists {
		return w.bestsBy(name, func(first *wire.Tally) int64 { return w.meritOver(first, everyone) })
	}
	base := lt.Must(w.view.EpochsOf(form.ChallengeOf(name))).GetRanked()
	return w.bestsBy(name, func(first *wire.Tally) int64 {
		isCarried := slices.Contains(w.carried[name].bests[base.Epoch], first.Number)
		if !isCarried && !w.isPartial(first) && !w.hasScoreOn(base, first) && first.Result.At.Height < base.Began.Height {
			return 0
		}
		return w.meritOver(first, base.Seats)
	})
}

func (w *world) hasScoreOn(base *wire.Base, first *wire.Tally) bool {
	return slices.ContainsFunc(w.scoresOn(first.Panel), func(t *wire.Tally) bool {
		return t.Result != nil && cmp.Or(t.Rescores, t.Number) == first.Number && slices.Equal(t.Seal.Cohort, base.Seats)
	})
}

// carrying is what the world has seen of a panel's epochs.
type carrying struct {
	bases  []*wire.Base
	ranked *wire.Base          // the board's base before this block
	bests  map[uint32][]uint64 // by epoch, the submissions that ranked their teams when it began
}

// noteEpochs follows each block.
func (w *world) noteEpochs() {
	for _, spec := range w.specs {
		name := form.TestPanel(spec.Name)
		epochs, seen := state.Epochs.Get(w.view, name), w.carried[name]
		if epochs == nil {
			continue
		}
		if !slices.ContainsFunc(seen.bases, func(b *wire.Base) bool { return b.Epoch == epochs.Current.Epoch }) {
			seen.bases = append(seen.bases, epochs.Current)
			lists.Put(&seen.bests, epochs.Current.Epoch, w.bestsOn(name, seen.ranked))
			w.events[carriedOver] += len(seen.bests[epochs.Current.Epoch])
		}
		seen.ranked = epochs.Ranked
		w.carried[name] = seen
	}
}

// bestsOn returns each team's best of the submissions that have a score on a base.
func (w *world) bestsOn(panel string, base *wire.Base) (numbers []uint64) {
	for _, best := range w.bestsBy(panel, func(first *wire.Tally) int64 {
		if !w.hasScoreOn(base, first) {
			return 0
		}
		return w.meritOver(first, base.Seats)
	}) {
		if w.hasScoreOn(base, best) {
			numbers = append(numbers, best.Number)
		}
	}
	return numbers
}

// boardOf returns what a reader makes of a challenge's rows, with merits for accuracies. Pairs have no rank, and are left out.
func (w *world) boardOf(spec *wire.ChallengeSpec) *board.Board {
	panel := lt.Must(w.view.Panel(form.TestPanel(spec.Name)))
	var scores []*score.Score
	for n := range lt.Must(w.view.Board(spec.Name)).Rows {
		row := lt.Must(wire.Decode[wire.Row](lt.Must(w.view.EncodedRow(spec.Name, n))))
		t := w.tally(row.Tally)
		s := &score.Score{
			Tally: row.Tally, Team: row.Team, Published: time.UnixMilli(row.PublishedMs), Records: recordsOf(panel, row.Cohort), InferenceProved: t.Proof != nil,
			Rescores: row.Rescores, FiguresVersion: row.Figures,
		}
		for _, seat := range row.Cohort {
			s.Hospitals = append(s.Hospitals, panel.Seats[seat].Hospital)
		}
		s.Metrics.Accuracy = new(float64(w.meritOf(t)))
		if !form.IsPair(t) {
			scores = append(scores, s)
		}
	}
	return board.New(&wire.ChallengeSpec{Name: spec.Name, Targets: spec.Targets, RankBy: "accuracy", StallMs: spec.StallMs}, scores, false).On(lt.Must(board.BaseOf(w.view.View, spec.Name)))
}

// canFollow reports whether a team's best can be scored over a new cohort: the team is not revoked, the members have neither called
// its finalist hostile nor set a second score aside, and none of those was given up since a hospital had used up its coin by lying.
func (w *world) canFollow(best *wire.Tally) bool {
	isRevoked := lt.Must(w.view.Party(lt.Must(w.view.TeamNamed(best.Team)).Card.Key)).Revoked
	return !isRevoked && !slices.ContainsFunc(slices.Concat(w.scoresOn(best.Panel), w.scoresOn(form.FinalPanel(form.ChallengeOf(best.Panel)))), func(t *wire.Tally) bool {
		lostItsCoin := t.Rescores != 0 && t.Dropped != nil && w.committedTwice[t.Number]
		isStopped := t.Grounds == wire.Grounds_GROUNDS_HOSTILE || (t.Rescores != 0 && t.Grounds != wire.Grounds_GROUNDS_UNSPECIFIED)
		return cmp.Or(t.Rescores, t.Entered) == best.Number && (isStopped || lostItsCoin)
	})
}

// couldScoreAllAgain reports whether a panel has exact counts, or has room left in its budget and its tries for a second score of each team.
func (w *world) couldScoreAllAgain(panel string, teams int) bool {
	noise, scores := w.challenge(panel).Spec.Noise, w.scoresOn(panel)
	if noise == nil {
		return true
	}
	again := slices.DeleteFunc(slices.Clone(scores), func(t *wire.Tally) bool { return t.Rescores == 0 })
	published := scores[slices.IndexFunc(scores, func(t *wire.Tally) bool { return t.Result != nil })]
	return len(again) < int(noise.Teams*noise.ScoresPerTeam) && w.canPay(panel, published.Reserved, uint64(teams))
}

// checkBoards judges each board that has nothing left to do, unless its budget has run short. Merits here have no noise.
func (w *world) checkBoards() {
	for _, spec := range w.specs {
		if spec.NoBoard || w.wide { // within a tolerance, figures over different patients decide which model is carried
			continue
		}
		name := form.TestPanel(spec.Name)
		bests := w.bests(name)
		if *realFlag || len(bests) == 0 || !w.couldScoreAllAgain(name, len(bests)) ||
			slices.ContainsFunc(w.agenda.Collecting, func(n uint64) bool { return w.tally(n).Panel == name }) {
			continue
		}
		w.events["boards"]++
		for team, highest := range w.bestsBy(name, w.meritOf) {
			if highest.Number != bests[team].Number {
				w.events[misled]++
			}
		}
		w.holdToTheirParts(name, bests)
		if wrong := w.misranked(w.boardOf(spec), bests); wrong != nil {
			w.trace("%s is not ranked by %d on %s", wrong.Team, wrong.Number, name)
			w.checkNoCohort(name, w.presentOn(name), "a team is not ranked by its best model")
			s := w.searchOn(name)
			if w.shared && slices.ContainsFunc(s.classesOf(w.presentOn(name)), func(c class) bool { return lt.Must(s.find(c.present)) != nil }) {
				w.fail("a team is not ranked by its best model on shared records, though a safe cohort takes no patch", "%s on %s", wrong.Team, name)
			}
		}
	}
}

// holdToTheirParts is for a team that has drawn its part of the fund, and whose best has had no score on any base.
// That one waits for the close, and the best of those on the board's base must rank the team meanwhile.
func (w *world) holdToTheirParts(panel string, bests map[string]*wire.Tally) {
	for team, best := range bests {
		if !w.hasDrawnItsPart(panel, team) || !w.isPartial(best) {
			continue
		}
		w.events["teams whose best waits for the close"]++
		delete(bests, team)
		for _, number := range w.bestsOn(panel, state.Epochs.Must(w.view, panel).Ranked) {
			if w.tally(number).Team == team {
				bests[team] = w.tally(number)
			}
		}
	}
}

// isPartial reports whether a submission has had no score on any base.
func (w *world) isPartial(first *wire.Tally) bool {
	return !slices.ContainsFunc(w.carried[first.Panel].bases, func(base *wire.Base) bool { return w.hasScoreOn(base, first) })
}

// noteResults follows each block. A result stands, even if a score that was held is then set aside and hands its share back.
func (w *world) noteResults() {
	for _, spec := range w.specs {
		panel := form.TestPanel(spec.Name)
		if !state.Epochs.Get(w.view, panel).GetResult() {
			delete(w.emptyAtResult, panel)
		} else if _, isNoted := w.emptyAtResult[panel]; !isNoted {
			noise := w.challenge(panel).Spec.Noise
			w.emptyAtResult[panel] = noise != nil && !w.canPay(panel, form.ShareOfBudget(noise), 1)
			w.checkResult(panel)
		}
	}
}

// checkResult follows the block in which a result came. Only a first score that hospitals' claims hold may still be under way.
// So no other tally can hand a share back, and an empty fund excuses no result that came too soon.
func (w *world) checkResult(panel string) {
	w.events["results"]++
	for _, number := range slices.Concat(w.agenda.Collecting, w.agenda.Decrypting) {
		t, progress := w.tally(number), lt.Must(w.view.Progress(number))
		if t.Panel == panel && (t.Rescores != 0 || t.Seal != nil || !progress.Held || len(progress.Overran) == 0) {
			w.fail("a result came before a score that was under way", "tally %d", number)
		}
	}
}

// noteKeyless follows each block.
func (w *world) noteKeyless() {
	for name := range w.teams {
		team, err := w.view.TeamNamed(name)
		if err != nil || !lt.Must(w.view.Party(team.Card.Key)).Revoked {
			continue
		}
		for _, spec := range w.specs {
			if challenge, _ := w.view.Challenge(spec.Name); challenge.GetClosed() {
				w.keyless[[2]string{spec.Name, name}] = true
			}
		}
	}
}

// misranked returns a team's best by which the board does not rank it, or nil. The proved ones, or all if none is, must be in
// the first group. And some cohort must have them all.
func (w *world) misranked(b *board.Board, bests map[string]*wire.Tally) (wrong *wire.Tally) {
	var due []*wire.Tally
	for _, team := range slices.Sorted(maps.Keys(bests)) {
		isOnBoard := slices.ContainsFunc(b.Groups[0].Scores, func(r board.Ranked) bool { return r.Team == team })
		// The result may date from when a team had no key, and a new one does not move that.
		if w.canFollow(bests[team]) && (isOnBoard || !w.keyless[[2]string{form.ChallengeOf(bests[team].Panel), team}]) {
			due = append(due, bests[team])
		}
	}
	for _, best := range due {
		i := slices.IndexFunc(b.Groups[0].Scores, func(r board.Ranked) bool { return r.Team == best.Team })
		if (best.Proof != nil || !b.Groups[0].Proved) && (i < 0 || cmp.Or(b.Groups[0].Scores[i].Rescores, b.Groups[0].Scores[i].Tally) != best.Number) {
			return best
		}
	}
	for _, of := range b.Scores {
		i := slices.IndexFunc(due, func(best *wire.Tally) bool {
			return !slices.ContainsFunc(b.Scores, func(s *score.Score) bool {
				return cmp.Or(s.Rescores, s.Tally) == best.Number && slices.Equal(s.Hospitals, of.Hospitals)
			})
		})
		if i < 0 {
			return nil
		}
		wrong = due[i]
	}
	return wrong
}
