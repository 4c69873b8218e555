package web

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/web/chart"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// scorePage is all that can be said about one score.
type scorePage struct {
	*score.Score
	Of        *summary
	Headline  []estimate
	Estimates []estimate
	// Baseline is the ranking figure of a model that ignores the patient, if there is one.
	Baseline *float64
	// Verdict is the difference by which a comparison is put into words.
	Verdict             *verdict
	Words               *inWords
	Heat                []heatMap
	Comparisons         []comparison
	ByClass             []classRow
	Divisions           []division
	Plots, FurtherPlots []plot
	CohortID            string
	Gap                 string // how it differs from the base that ranks it
	IsOnBase            bool
	Covered             []string
	Without             []string
	NotProved           []string
	// Status says whether it is ranked, and what that waits for.
	Status *submission
	// Shown is the part of the score that the verifier holds against the receipt, as JSON.
	Shown string
}

func (s *Site) scorePage(v *visit, found *submission) (*response, error) {
	c, err := summarise(v.view, found.Spec.Name, found.Score.Final)
	if err != nil {
		return nil, err
	}
	sc := found.Score
	p := &scorePage{
		Score: sc, Status: found, Of: c, CohortID: groupID(sc.Hospitals, sc.InferenceProved), Without: without(c.Hospitals, sc.Hospitals),
		Covered: slices.Sorted(slices.Values(sc.Hospitals)), NotProved: receipt.NotProvedOf(sc),
	}
	base, err := c.base(v.view)
	if err != nil {
		return nil, err
	}
	if base.Ranks(sc) {
		p.IsOnBase, p.CohortID, p.Gap = true, groupID(base.Hospitals, sc.InferenceProved), base.Describe(base.GapOf(sc))
	}
	if sc.IsPair() {
		p.Verdict = verdictOn(sc.Comparison.Differences, c.RankBy)
	} else {
		p.addFigures(found.Spec.Targets[0].Label)
	}
	p.Shown, err = shown(sc)
	if err != nil {
		return nil, err
	}
	title := fmt.Sprintf("Score %d by %s", sc.Tally, sc.Team)
	return s.render(v, page{Template: "score", Title: title, Section: "challenges", Live: v.behind || (found.Unranked != "" && found.Standing != ledger.Unranked), Data: p})
}

// addFigures is for the score of one model.
func (p *scorePage) addFigures(label string) {
	sc, c := p.Score, p.Of
	p.Words, p.Heat, p.ByClass, p.Comparisons = wordsFor(sc, label), heatMaps(sc.Scored()), byClass(sc), comparisons(sc.Scored(), c.RankBy)
	p.Baseline = sc.Baseline(c.RankBy)
	p.Plots, p.FurtherPlots = plotsOf(sc.Scored())
	p.Headline = lists.Map(c.headline(), func(m metrics.Metric) estimate { return sc.Metrics.Estimate(&m) })
	for _, m := range c.titled(metrics.Of(c.tables)) {
		if !m.IsNew || sc.FiguresVersion > 1 {
			p.Estimates = append(p.Estimates, sc.Metrics.Estimate(&m))
		}
	}
	p.Divisions = divisions(sc, p.Headline)
}

// shown leaves out the metrics and the coverage, which follow from the rest.
func shown(s *score.Score) (string, error) {
	var subgroups []any
	for _, g := range s.Subgroups {
		subgroups = append(subgroups, map[string]any{"column": g.Column, "value": g.Value, "matrix": g.Matrix, "histogram": g.Histogram, "signed": shownSigned(g.Signed), "tables": shownTables(g.Tables), "comparison": g.Comparison})
	}
	encoded, err := json.Marshal(map[string]any{
		"tally": s.Tally, "submission": s.Submission, "challenge": s.Challenge, "team": s.Team, "model_sha256": s.Model,
		"hospitals": s.Hospitals, "records": s.Records, "inference_proved": s.InferenceProved,
		"proof":   map[string]any{"extent": s.Proof.Extent, "records": s.Proof.Records},
		"classes": s.Classes, "bins": s.Bins, "matrix": s.Matrix, "histogram": s.Histogram, "signed": shownSigned(s.Signed), "tables": shownTables(s.Tables), "subgroups": subgroups, "final": s.Final,
		"comparison": s.Comparison, "privacy": map[string]any{"kind": s.Privacy.Kind, "sigma": s.Privacy.Sigma},
	})
	return string(encoded), err
}

// shownSigned gives the counts from which a score with noise gets its figures. The others show a negative one as 0.
func shownSigned(signed *metrics.Noisy) any {
	if signed == nil {
		return nil
	}
	return map[string]any{"matrix": signed.Matrix, "histogram": signed.Histogram, "sums": signed.Sums, "remaining": signed.Remaining}
}

func shownTables(tables []score.Table) (shown []any) {
	for _, t := range tables {
		shown = append(shown, map[string]any{"name": t.Name, "kind": t.Kind, "classes": t.Classes, "grid": t.Grid, "matrix": t.Matrix, "histogram": t.Histogram, "errors": t.Errors, "totals": t.Totals, "signed": shownSigned(t.Signed)})
	}
	return shown
}

// inWords is a two-class matrix as natural frequencies, which are misread less often than rates.
type inWords struct {
	Positive                            string
	Of, With, Found, Missed, FalseAlarm uint64
}

func (w *inWords) Others() uint64 { return w.Of - w.With }

// wordsFor scales to a round number of patients that has at least 20 with the condition, if there are that many.
func wordsFor(s *score.Score, label string) *inWords {
	if len(s.Classes) != 2 || s.Records == 0 || s.Metrics.LeftOut["sensitivity"] != "" || s.Metrics.LeftOut["specificity"] != "" {
		return nil
	}
	positives, of := s.Matrix[1][0]+s.Matrix[1][1], uint64(1000)
	if 10*s.ClassNoise() > float64(min(positives, lists.Sum(s.Matrix[0]))) {
		return nil // the sentence has no interval, so it would pass noise off as fact
	}
	for of < s.Records && positives*of < 20*s.Records {
		of *= 10
	}
	of = min(of, s.Records)
	// Counts with noise can add up to more than there are records.
	scale := func(n uint64) uint64 { return min(of, uint64(math.Round(float64(n)*float64(of)/float64(s.Records)))) }
	w := &inWords{Positive: outcomeName(label, s.Classes[1]), Of: of, With: scale(positives), Found: scale(s.Matrix[1][1])}
	w.FalseAlarm = min(scale(s.Matrix[0][1]), w.Others())
	// Figures with noise allow for the known number of records, so they are not the ratios of the counts.
	if m := s.Metrics; s.Signed != nil && m.Sensitivity != nil && m.Specificity != nil {
		w.Found = uint64(math.Round(*m.Sensitivity * float64(w.With)))
		w.FalseAlarm = uint64(math.Round((1 - *m.Specificity) * float64(w.Others())))
	}
	w.Missed = w.With - w.Found
	return w
}

// outcomeName names the positive class. A bare "yes" says nothing, so it gets the name of the label too.
func outcomeName(label, class string) string {
	if slices.Contains([]string{"yes", "true", "1", "positive"}, strings.ToLower(class)) {
		return label + ": " + class
	}
	return class
}

// division is the subgroups of one column.
type division struct {
	Column string
	Rows   []subgroupRow
}

type subgroupRow struct {
	Errata    metrics.Errata
	Value     string
	Records   uint64
	Estimates []estimate
	Whisker   *chart.Whisker // of the first
}

// divisions gives each subgroup the metrics of the headline, with all their whiskers on one scale.
func divisions(s *score.Score, headline []estimate) (all []division) {
	ranking := lists.Map(s.Subgroups, func(g score.Subgroup) estimate { return g.Metrics.Estimate(headline[0].Metric) })
	for i, whisker := range whiskers(ranking) {
		g := s.Subgroups[i]
		row := subgroupRow{Value: g.Value, Records: g.Records, Whisker: whisker, Errata: g.Errata}
		row.Estimates = lists.Map(headline, func(e estimate) estimate { return g.Metrics.Estimate(e.Metric) })
		if i == 0 || g.Column != s.Subgroups[i-1].Column {
			all = append(all, division{Column: g.Column})
		}
		last := &all[len(all)-1]
		last.Rows = append(last.Rows, row)
	}
	return all
}

type classRow struct {
	Name    string
	Records uint64
	Figures []estimate
}

// byClass is for more than two classes. For two, the metrics say it all.
func byClass(s *score.Score) (rows []classRow) {
	if len(s.Classes) <= 2 {
		return nil
	}
	for i, c := range s.Metrics.Classes {
		row := classRow{Name: s.Classes[i], Records: lists.Sum(s.Matrix[i])}
		for _, name := range []string{"sensitivity", "specificity", "ppv", "f1"} {
			e := c.Figures().Estimate(metrics.Find(name))
			if s.Privacy.HasNoise() { // version 1 keeps no reason for a class
				e.WhyMissing = metrics.TooNoisy
			}
			row.Figures = append(row.Figures, e)
		}
		rows = append(rows, row)
	}
	return rows
}
