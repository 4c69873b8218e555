package board

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// WriteJSON writes the board with every count and figure.
func (b *Board) WriteJSON(w io.Writer) error { return json.NewEncoder(w).Encode(b) }

// WriteCSV writes a line for each score. The first column numbers the board's groups, and a rank holds
// only among the lines of one group. Scores that have been replaced come last, with neither. An undefined figure or rank
// is an empty cell. Any several tables and the subgroups each have the figure that the board ranks by.
func (b *Board) WriteCSV(w io.Writer) error {
	out, shown := csv.NewWriter(w), slices.DeleteFunc(b.Metrics(), func(m metrics.Metric) bool { return m.IsNew })
	out.Write(b.header(shown))
	for i, group := range b.Groups {
		for _, s := range group.Scores {
			out.Write(slices.Concat([]string{strconv.Itoa(i + 1), unlessZero(s.Rank)}, b.cells(shown, s, 0)))
		}
	}
	for _, s := range b.Replaced {
		out.Write(slices.Concat([]string{"", ""}, b.cells(shown, Ranked{Score: s.Score}, s.RescoredAs)))
	}
	out.Flush()
	return out.Error()
}

func (b *Board) header(shown []metrics.Metric) []string {
	header := []string{"cohort", "rank", "team", "title"}
	for _, m := range shown {
		header = append(header, m.Name, m.Name+"_low", m.Name+"_high")
	}
	header = append(header, "team_rank", "records", "coverage", "tally", "submission", "model_sha256", "saved", "published", "hospitals",
		"inference_proved", "proof", "misreported_at_most", "privacy", "sigma", "epsilon_spent", "not_ranked", "rescores", "rescored_as")
	for _, name := range hidden(shown) {
		header = append(header, "bins_could_hide_"+name)
	}
	tables := b.Tables()
	for _, t := range b.apart(tables) {
		header = append(header, figureHeader(b.RankBy+" of "+tables[t].Name())...)
	}
	for _, g := range b.spec.Groupings {
		for _, value := range g.Values {
			header = append(header, figureHeader(b.RankBy+" where "+g.Column+" is "+value)...)
		}
	}
	header = append(header, "figures_version", "rank_bound", "unbinned_"+b.RankBy+"_low", "unbinned_"+b.RankBy+"_high")
	return append(header, "tied_from", "tied_to", "team_tied_from", "team_tied_to", "calibration_slope", "calibration_slope_low", "calibration_slope_high", "erratum")
}

// cells returns a score's line, from the team on.
func (b *Board) cells(shown []metrics.Metric, s Ranked, rescoredAs uint64) []string {
	cells := []string{text(s.Team), text(s.Title)}
	for _, m := range shown {
		cells = append(cells, figureCells(&s.Metrics, m.Name)...)
	}
	cells = append(cells, unlessZero(s.TeamRank), strconv.FormatUint(s.Records, 10), number(s.Coverage), strconv.FormatUint(s.Tally, 10),
		s.Submission, s.Model, s.Saved.Format(time.RFC3339), s.Published.Format(time.RFC3339), text(strings.Join(s.Hospitals, " ")),
		strconv.FormatBool(s.InferenceProved), string(s.Proof.Extent), strconv.FormatUint(s.Proof.Misreported, 10),
		s.Privacy.Kind, number(s.Privacy.Sigma), number(s.Privacy.EpsilonSpent), s.NotRanked, unlessZero(s.Rescores), unlessZero(rescoredAs))
	for _, name := range hidden(shown) {
		cell := ""
		if most, found := s.Metrics.BinsCouldHide[name]; found {
			cell = number(most)
		}
		cells = append(cells, cell)
	}
	for _, t := range b.apart(b.Tables()) {
		figures := new(metrics.Metrics) // a pair has only differences
		if !s.IsPair() {
			figures = &s.Tables[t].Metrics
		}
		cells = append(cells, figureCells(figures, b.RankBy)...)
	}
	for _, g := range s.Subgroups {
		cells = append(cells, figureCells(&g.Metrics, b.RankBy)...)
	}
	cells = append(cells, strconv.Itoa(int(s.FiguresVersion)), optional(s.RankBound))
	cells = append(cells, endCells(s.Metrics.Enclosures, b.RankBy)...)
	cells = append(cells, unlessZero(s.Tied[0]), unlessZero(s.Tied[1]), unlessZero(s.TeamTied[0]), unlessZero(s.TeamTied[1]))
	cells = append(cells, figureCells(&s.Metrics, "calibration_slope")...)
	return append(cells, s.Erratum)
}

func unlessZero[N int | uint64](number N) string {
	if number == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(number), 10)
}

func figureCells(m *metrics.Metrics, name string) []string {
	return append([]string{optional(m.Named(name))}, endCells(m.Intervals, name)...)
}

func endCells(intervals map[string]metrics.Interval, name string) []string {
	if ends, found := intervals[name]; found {
		return []string{number(ends[0]), number(ends[1])}
	}
	return []string{"", ""}
}

func optional(value *float64) string {
	if value == nil {
		return ""
	}
	return number(*value)
}

func figureHeader(name string) []string {
	name = text(name)
	return []string{name, name + " (low)", name + " (high)"}
}

// hidden returns the names of the metrics for which a score says how much its bins could hide.
func hidden(shown []metrics.Metric) (names []string) {
	for _, name := range metrics.Hideable {
		if slices.ContainsFunc(shown, func(m metrics.Metric) bool { return m.Name == name }) {
			names = append(names, name)
		}
	}
	return names
}

// apart returns the places of the tables that the ranking figure is the mean of, if there are several.
func (b *Board) apart(tables []target.Table) (places []int) {
	for t, table := range tables {
		if metrics.Find(b.RankBy).Applies(table) {
			places = append(places, t)
		}
	}
	if len(places) < 2 {
		return nil
	}
	return places
}

func number(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// text keeps a spreadsheet from running someone's words as a formula, with an apostrophe before
// anything but a letter or a digit. It does the same after each semicolon, where spreadsheets in
// much of Europe start a new cell. The ledger allows no tab or line break in a name or a title.
func text(words string) string {
	parts := strings.Split(words, ";")
	for i, part := range parts {
		if first, size := utf8.DecodeRuneInString(strings.TrimLeft(part, " ")); size > 0 && !unicode.In(first, unicode.Letter, unicode.Digit) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}
