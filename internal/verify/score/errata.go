package score

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A published figure never changes, even if its method turns out to be wrong. So an older score is read a second time, by the
// formulas that corrected it, and says where those would claim much less.

// corrected is the last version of the figures that mended faults in the formulas. Later ones rest on less trust, and correct nothing.
const corrected = 3

// An interval is in error if the newest reaches so many times as far to one side, a bound if the newest is so many times as great,
// and the baseline of an error if it is so many times the newest.
const widerInterval, greaterBound, worseBaseline = 1.5, 1.1, 1.01

// An Erratum says what is now known to be wrong with one figure, or with the score's sigma. It names any subgroup or table that it is confined to.
type Erratum struct {
	Column string `json:"column,omitempty"`
	Value  string `json:"value,omitempty"`
	Table  string `json:"table,omitempty"`
	Figure string `json:"figure"`
	Words  string `json:"words"`
}

// addErrata completes a score that was read from this row.
func (s *Score) addErrata(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row, groupings []*wire.Grouping) error {
	if s.FiguresVersion >= corrected {
		return nil
	}
	row = proto.CloneOf(row)
	row.Figures = corrected
	newest, err := read(spec, panel, row, groupings)
	if err != nil {
		return err
	}
	s.correctBy(&newest.Result)
	if s.Privacy.Sigma != newest.Privacy.Sigma {
		s.Errata.Add("sigma", fmt.Sprintf("it is really up to %.1f", newest.Privacy.Sigma))
	}
	if s.Withdrawals != nil {
		s.correctWithdrawals("one hospital's", s.Withdrawals.OneCouldMove, newest.Withdrawals.OneCouldMove)
		s.correctWithdrawals("all hospitals'", s.Withdrawals.allCouldMove, newest.Withdrawals.allCouldMove)
	}
	s.AllErrata = s.listErrata(Erratum{})
	for i := range s.Subgroups {
		g := &s.Subgroups[i]
		g.correctBy(&newest.Subgroups[i].Result)
		for _, m := range metrics.Of(target.Tables(spec.Targets[len(target.WithoutMasks(spec.Targets)):])) {
			g.Errata.Add(m.Name, "the proofs of that version let one hospital set it at will")
		}
		s.AllErrata = append(s.AllErrata, g.listErrata(Erratum{Column: g.Column, Value: g.Value})...)
	}
	s.Erratum = s.erratum()
	return nil
}

// correctWithdrawals takes the bounds on somebody's withdrawals that the score states, and the newest. An older comparison states none.
func (s *Score) correctWithdrawals(whose string, shown, newest map[string]float64) {
	for name, bound := range newest {
		if stated, isStated := shown[name]; (isStated || s.Comparison != nil) && bound > greaterBound*stated {
			s.Errata.Add(name, fmt.Sprintf("%s withdrawals could move it by %.4f", whose, roundedUp(bound)))
		}
	}
}

// Cautions returns the score's warning and then its erratum, or is empty. Say this wherever the figures are shown.
func (s *Score) Cautions() string { return strings.TrimSpace(s.Warning + " " + s.Erratum) }

// listErrata returns those of the result and of its tables, given one that names its subgroup.
func (r *Result) listErrata(of Erratum) (all []Erratum) {
	add := func(table string, errata metrics.Errata) {
		for _, name := range slices.Sorted(maps.Keys(errata)) {
			if table == "" || errata[name] != r.Errata[name] {
				all = append(all, Erratum{of.Column, of.Value, table, name, errata[name]})
			}
		}
	}
	add("", r.Errata)
	for _, t := range r.Tables {
		add(t.Name, t.Errata)
	}
	for i := 0; r.Comparison != nil && i < len(r.Comparison.Tables); i++ {
		add(r.Comparison.Tables[i].Name, r.Comparison.Tables[i].Errata)
	}
	return all
}

// correctBy takes the same counts' result by the newest formulas.
func (r *Result) correctBy(newest *Result) {
	r.Errata = errataOf(&r.Counted, &newest.Counted)
	for i := range r.Tables {
		r.Tables[i].Errata = errataOf(&r.Tables[i].Counted, &newest.Tables[i].Counted)
	}
	for i := range r.scored {
		errata := &r.Errata
		if r.Tables != nil {
			errata = &r.Tables[i].Errata
		}
		addErrataOfDetails(errata, &r.scored[i], &newest.scored[i])
	}
	if r.Comparison == nil {
		r.correctBaselines(newest)
		return
	}
	r.Errata = errataOfPair(r.Comparison.Compared, newest.Comparison.Compared, newest.CouldMove)
	for i, t := range newest.Comparison.Tables {
		r.Comparison.Tables[i].Errata = errataOfPair(r.Comparison.Tables[i].Compared, t.Compared, t.CouldMove)
	}
}

// correctBaselines is for the figure that a board gives a model which ignores the patient, where such a model could do better.
func (r *Result) correctBaselines(newest *Result) {
	for _, m := range metrics.All {
		if !m.Ranks || !m.LowerIsBetter || r.Metrics.Named(m.Name) == nil {
			continue
		}
		if stated, is := r.Baseline(m.Name), newest.Baseline(m.Name); stated != nil && is != nil && *stated > worseBaseline**is {
			r.Errata.Add(m.Name, fmt.Sprintf("a model that ignores the patient could get %.4f, and not only %.4f", *is, *stated))
		}
	}
}

func errataOf(shown, newest *Counted) (errata metrics.Errata) {
	for _, m := range metrics.All {
		value := shown.Metrics.Named(m.Name)
		if value == nil {
			continue
		}
		if reason := newest.Metrics.LeftOut[m.Name]; reason != "" {
			errata.Add(m.Name, "it would now be left out, because "+reason)
		}
		if is := newest.Metrics.Intervals[m.Name]; isTooNarrow(shown.Metrics.Intervals[m.Name], is) {
			errata.Add(m.Name, fmt.Sprintf("its interval would now be %.4f to %.4f", is[0], is[1]))
		}
		if stated, isStated := shown.CouldMove[m.Name]; isStated && newest.CouldMove[m.Name] > greaterBound*stated {
			errata.Add(m.Name, boundWords("it", newest.CouldMove[m.Name]))
		}
	}
	return errata
}

func isTooNarrow(shown, newest metrics.Interval) bool {
	slack := (widerInterval - 1) * (shown[1] - shown[0]) / 2
	return newest != (metrics.Interval{}) && (newest[0] < shown[0]-slack || newest[1] > shown[1]+slack)
}

// errataOfPair rests on this: earlier versions gave the same differences, but left out no model's figure, and gave no bound.
func errataOfPair(shown, newest metrics.Compared, couldMove map[string]float64) (errata metrics.Errata) {
	for i, d := range newest.Differences {
		if isTooNarrow(shown.Differences[i].Interval, d.Interval) {
			errata.Add(d.Metric, fmt.Sprintf("the difference's interval would now be %.4f to %.4f", d.Interval[0], d.Interval[1]))
		}
		if d.LeftOut != "" {
			errata.Add(d.Metric, "each model's own figure would now be left out, because "+d.LeftOut)
		}
		if bound, isBounded := couldMove[d.Metric]; isBounded {
			errata.Add(d.Metric, boundWords("the difference", bound))
		}
	}
	return errata
}

func boundWords(of string, bound float64) string {
	return fmt.Sprintf("misreported or withdrawn records could move %s by %.4f", of, roundedUp(bound))
}

// erratum puts the errata of the whole score in words, and says if a subgroup or a single table has any.
func (s *Score) erratum() string {
	if s.AllErrata == nil {
		return ""
	}
	words := fmt.Sprintf("This score keeps version %d of the figures, whose methods can claim too much.", s.FiguresVersion)
	for _, name := range slices.Sorted(maps.Keys(s.Errata)) {
		title := name
		if m := metrics.Find(name); m != nil {
			title = m.Title
		}
		words += fmt.Sprintf(" As for %s, %s.", title, s.Errata[name])
	}
	if len(s.AllErrata) > len(s.Errata) {
		words += " Some figures of a single target or subgroup have errata, which the JSON lists."
	}
	return words
}
