package web

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/web/chart"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A Report is what a paper says of one model's validation, by the items of TRIPOD+AI. It needs no member, and is the same whenever it is made.
type Report struct {
	Consortium  string `json:"consortium"`
	Fingerprint string `json:"trust_fingerprint"`
	ReceiptHash string `json:"receipt_sha256"`
	// Covered are the hospitals that the score covers. Without names the enrolled ones that it does not.
	Covered []reportedHospital `json:"hospitals"`
	Without []string           `json:"hospitals_left_out,omitempty"`
	Figures []ReportedFigure   `json:"figures"`
	*receipt.Proved

	groups   []reportedGroup // all patients, and then each subgroup
	benefits []benefit
	plots    []plot
}

// A ReportedFigure is one line of a report's CSV. What it lacks is nil.
type ReportedFigure struct {
	// Column and Subgroup are empty for all patients.
	Column   string `json:"column"`
	Subgroup string `json:"subgroup"`
	Figure   string `json:"figure"`
	// Risk is the threshold of a net benefit, or the mean prediction at a point of the calibration plot.
	Risk      *float64          `json:"risk"`
	Value     *float64          `json:"value"`
	Interval  *metrics.Interval `json:"interval"`
	Enclosure *metrics.Interval `json:"enclosure"`
	LeftOut   string            `json:"left_out"`
}

type reportedHospital struct {
	Name    string `json:"name"`
	Records uint64 `json:"records"`
}

type reportedGroup struct {
	score.Subgroup
	Estimates, Headline []estimate
}

// A benefit is a point of the decision curve.
type benefit struct {
	metrics.BenefitPoint
	Estimates []estimate
}

// NewReport takes what a receipt with this SHA-256 was found to prove.
func NewReport(trust *identity.Trust, proved *receipt.Proved, hash []byte) (*Report, error) {
	s := proved.Score
	if s == nil || s.IsPair() || len(s.Classes) != 2 || s.Bins == nil || s.Bins.Unfitted {
		return nil, errors.New(`a report is for one model's risks of one label with two classes, counted in bins, and this score is of another kind; "tallyboard verify" shows its figures`)
	}
	r := &Report{Consortium: trust.Genesis.Name, Fingerprint: identity.Fingerprint(trust.ID), ReceiptHash: fmt.Sprintf("%x", hash), Proved: proved}
	for _, seat := range proved.Seats {
		if slices.Contains(s.Hospitals, seat.Hospital) {
			r.Covered = append(r.Covered, reportedHospital{seat.Hospital, seat.Records})
		} else {
			r.Without = append(r.Without, seat.Hospital)
		}
	}
	for _, g := range slices.Concat([]score.Subgroup{{Records: s.Records, Result: s.Result}}, s.Subgroups) {
		estimates := g.Scored()[0].Validation()
		r.groups = append(r.groups, reportedGroup{g, estimates, estimates[:4]})
		r.addFigures(g, nil, estimates...)
	}
	slices.SortFunc(r.Covered, func(a, b reportedHospital) int { return cmp.Compare(a.Name, b.Name) })
	r.addCurves(&s.Scored()[0])
	return r, nil
}

func (r *Report) addFigures(g score.Subgroup, risk *float64, estimates ...estimate) {
	for _, e := range estimates {
		f := ReportedFigure{g.Column, g.Value, e.Name, risk, nil, e.Interval, e.Unbinned, e.WhyMissing}
		if e.Defined {
			f.Value = &e.Value
		}
		r.Figures = append(r.Figures, f)
	}
}

func (r *Report) addCurves(t *metrics.Scored) {
	curves := t.Curves()
	for _, p := range curves.Calibration {
		r.Figures = append(r.Figures, ReportedFigure{Figure: "calibration_point", Risk: &p.Predicted, Value: &p.Observed, Interval: &p.Interval})
	}
	charts := chart.CurvesOf(curves, t.Bins)
	for _, p := range curves.NetBenefit {
		if p.Threshold == 0 || p.Threshold > curves.Reach {
			continue
		}
		model, overAll := t.NetBenefit(p.Threshold)
		p.Threshold, _ = strconv.ParseFloat(fmt.Sprint(float32(p.Threshold)), 64) // so that an edge at 0.2 is not written as 0.20000000298
		r.benefits = append(r.benefits, benefit{p, []estimate{model, overAll}})
		r.addFigures(score.Subgroup{}, &p.Threshold, model, overAll)
		if charts != nil && model.Defined {
			charts.Decision.AddInterval(p.Threshold, model.Value, *model.Interval)
		}
	}
	if charts != nil {
		r.plots = riskPlots(charts, &t.Figures)
	}
}

// WriteHTML writes the report as one page, which has no script and is barred from the network.
func (r *Report) WriteHTML(w io.Writer) error {
	_, err := w.Write(fill("report", r.page(), "templates/report.html", "templates/parts/parts.html"))
	return err
}

// page has all that the template needs, since [fill] calls no method.
func (r *Report) page() map[string]any {
	s, target, model := r.Score, r.Terms.Targets[0], ""
	if m := r.Terms.ExternalModel; m != nil {
		model = form.DescribeExternal(m)
	}
	return map[string]any{
		"Policy": "default-src 'none'; style-src " + allow(mustRead("static/style.css")), "Style": inlineStyle(), "Report": r, "Score": s,
		"Heading": cmp.Or(visible(r.Terms.Title), r.Terms.Name), "Published": when(s.Published), "Coverage": percent(s.Coverage), "Bins": s.Bins.Len(),
		"External": model, "Target": target, "Positive": s.Classes[1], "Inference": s.Proof.Label(), "Privacy": s.Privacy.String(),
		"Hospitals": plural(len(s.Hospitals), "hospital"), "All": r.groups[0], "Subgroups": r.groups[1:], "Benefits": r.benefits, "Plots": r.plots,
	}
}

// WriteJSON writes its figures, with the whole score and each step of the receipt.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteCSV writes its figures.
func (r *Report) WriteCSV(w io.Writer) error {
	rows := [][]string{{"column", "subgroup", "figure", "risk", "value", "low", "high", "enclosure_low", "enclosure_high", "left_out"}}
	for _, f := range r.Figures {
		cells := []string{board.TextCell(f.Column), board.TextCell(f.Subgroup), f.Figure, board.NumberCell(f.Risk), board.NumberCell(f.Value)}
		rows = append(rows, slices.Concat(cells, board.EndCells(f.Interval), board.EndCells(f.Enclosure), []string{f.LeftOut}))
	}
	return csv.NewWriter(w).WriteAll(rows)
}
