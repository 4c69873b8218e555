package board

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Pieces are those of a file, with at most one score in each. Each is good until the next, and none follows an error.
type Pieces = iter.Seq2[[]byte, error]

// Whole returns all of a score that a board has only as [score.ForRanking] gave it.
type Whole func(*score.Score) (*score.Score, error)

func asItIs(s *score.Score) (*score.Score, error) { return s, nil }

// WriteJSON writes [Board.JSON].
func (b *Board) WriteJSON(w io.Writer) error { return write(w, b.JSON(asItIs)) }

// WriteCSV writes [Board.CSV].
func (b *Board) WriteCSV(w io.Writer) error { return write(w, b.CSV(asItIs)) }

func write(w io.Writer, pieces Pieces) error {
	out := bufio.NewWriter(w)
	for piece, err := range pieces {
		if err == nil {
			_, err = out.Write(piece)
		}
		if err != nil {
			return err
		}
	}
	return out.Flush()
}

// JSON gives the board with every count and figure, as encoding/json would.
func (b *Board) JSON(whole Whole) Pieces {
	return func(yield func([]byte, error) bool) {
		var (
			piece []byte
			err   error
		)
		encode := func(value any) []byte {
			encoded, failure := json.Marshal(value)
			err = cmp.Or(err, failure)
			return encoded
		}
		// enter adds an encoded object up to the inside of one of its lists, which is empty, and returns the rest.
		enter := func(encoded []byte, list string) []byte {
			_, rest, _ := bytes.Cut(encoded, []byte(`"`+list+`":[`)) // within a string, those quotation marks would be escaped
			piece = append(piece, encoded[:len(encoded)-len(rest)]...)
			return rest
		}
		separate := func(i int) {
			if i > 0 {
				piece = append(piece, ',')
			}
		}
		// give makes an item's score whole, and hands on all that is written by the item's end.
		give := func(i int, item any, its **score.Score) bool {
			separate(i)
			if err == nil {
				*its, err = whole(*its)
			}
			ready := append(piece, encode(item)...)
			piece = ready[:0]
			return yield(ready, err) && err == nil
		}
		outline := *b
		outline.Groups, outline.Replaced = []Group{}, []Replaced{}
		rest := enter(encode(&outline), "groups")
		for i, group := range b.Groups {
			separate(i)
			group.Scores = []Ranked{}
			end := enter(encode(&group), "scores")
			for j, r := range b.Groups[i].Scores {
				if !give(j, &r, &r.Score) {
					return
				}
			}
			piece = append(piece, end...)
		}
		rest = enter(rest, "replaced")
		for i, r := range b.Replaced {
			if !give(i, &r, &r.Score) {
				return
			}
		}
		yield(append(append(piece, rest...), '\n'), err)
	}
}

// CSV gives a line for each score. The first column numbers the board's groups, and a rank holds
// only among the lines of one group. Scores that have been replaced come last, with neither. An undefined figure or rank
// is an empty cell. Any several tables and the subgroups each have the figure that the board ranks by.
func (b *Board) CSV(whole Whole) Pieces {
	return func(yield func([]byte, error) bool) {
		var piece bytes.Buffer
		out, shown := csv.NewWriter(&piece), slices.DeleteFunc(b.Metrics(), func(m metrics.Metric) bool { return m.IsNew })
		line := func(cells []string) bool {
			piece.Reset()
			out.Write(cells) // to memory
			out.Flush()
			return yield(piece.Bytes(), nil)
		}
		give := func(group int, r Ranked, rescoredAs uint64) bool {
			s, err := whole(r.Score)
			if err != nil {
				yield(nil, err)
				return false
			}
			r.Score = s
			return line(append([]string{unlessZero(group), unlessZero(r.Rank)}, b.cells(shown, r, rescoredAs)...))
		}
		wanted := line(b.header(shown))
		for i, group := range b.Groups {
			for _, r := range group.Scores {
				wanted = wanted && give(i+1, r, 0)
			}
		}
		for _, r := range b.Replaced {
			wanted = wanted && give(0, Ranked{Score: r.Score}, r.RescoredAs)
		}
	}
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
	header = append(header, "tied_from", "tied_to", "team_tied_from", "team_tied_to", "calibration_slope", "calibration_slope_low", "calibration_slope_high", "erratum", "lacks_records", "other_records")
	if b.Sealed {
		header = append(header, "tied_if_fair_from", "tied_if_fair_to")
	}
	return header
}

// cells returns a score's line, from the team on.
func (b *Board) cells(shown []metrics.Metric, s Ranked, rescoredAs uint64) []string {
	cells := []string{TextCell(s.Team), TextCell(s.Title)}
	for _, m := range shown {
		cells = append(cells, figureCells(&s.Metrics, m.Name)...)
	}
	cells = append(cells, unlessZero(s.TeamRank), strconv.FormatUint(s.Records, 10), number(s.Coverage), strconv.FormatUint(s.Tally, 10),
		s.Submission, s.Model, s.Saved.Format(time.RFC3339), s.Published.Format(time.RFC3339), TextCell(strings.Join(s.Hospitals, " ")),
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
	cells = append(cells, strconv.Itoa(int(s.FiguresVersion)), NumberCell(s.RankedAs()))
	cells = append(cells, EndCells(s.Metrics.Estimate(metrics.Find(b.RankBy)).Unbinned)...)
	cells = append(cells, unlessZero(s.Tied[0]), unlessZero(s.Tied[1]), unlessZero(s.TeamTied[0]), unlessZero(s.TeamTied[1]))
	cells = append(cells, figureCells(&s.Metrics, "calibration_slope")...)
	cells = append(cells, s.Erratum, strconv.FormatUint(s.LacksRecords, 10), strconv.FormatUint(s.OtherRecords, 10))
	if b.Sealed {
		cells = append(cells, unlessZero(s.TiedIfFair[0]), unlessZero(s.TiedIfFair[1]))
	}
	return cells
}

func unlessZero[N int | uint64](number N) string {
	if number == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(number), 10)
}

func figureCells(m *metrics.Metrics, name string) []string {
	return append([]string{NumberCell(m.Named(name))}, EndCells(m.Estimate(metrics.Find(name)).Interval)...)
}

// EndCells are empty for nil.
func EndCells(ends *metrics.Interval) []string {
	if ends != nil {
		return []string{number(ends[0]), number(ends[1])}
	}
	return []string{"", ""}
}

// NumberCell is empty for nil.
func NumberCell(value *float64) string {
	if value == nil {
		return ""
	}
	return number(*value)
}

func figureHeader(name string) []string {
	name = TextCell(name)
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

// plainMarks begin no formula, and no quoted cell.
const plainMarks = "[(#<_*~!?/&:."

// TextCell keeps a spreadsheet from running someone's words as a formula, with an apostrophe before
// anything but a letter, a digit or a plain mark. It does the same after each semicolon, where spreadsheets in
// much of Europe start a new cell. The ledger allows no tab or line break in a name or a title.
func TextCell(words string) string {
	parts := strings.Split(words, ";")
	for i, part := range parts {
		if first, size := utf8.DecodeRuneInString(strings.TrimLeft(part, " ")); size > 0 && !unicode.In(first, unicode.Letter, unicode.Digit) && !strings.ContainsRune(plainMarks, first) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}
