package board

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

var spec = &wire.ChallengeSpec{Name: "sepsis", Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, RankBy: "mcc"}

func scored(t *testing.T, title string, cohort []uint32, counts ...uint64) *score.Score {
	t.Helper()
	panel := &wire.Panel{Seats: []*wire.Seat{{Hospital: "a", Records: 10}, {Hospital: "b", Records: 10}}}
	s, err := score.Of(spec, panel, &wire.Row{Team: "ada", Title: title, Cohort: cohort, Counts: counts})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func exported(t *testing.T, comma rune, scores ...*score.Score) [][]string {
	t.Helper()
	var file bytes.Buffer
	if err := New(spec, scores, false).WriteCSV(&file); err != nil {
		t.Fatal(err)
	}
	r := csv.NewReader(&file)
	r.Comma, r.LazyQuotes, r.FieldsPerRecord = comma, true, -1
	lines, err := r.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func TestCSV(t *testing.T) {
	lines := exported(t, ',',
		scored(t, "alone", []uint32{0}, 5, 0, 0, 5),
		scored(t, "constant", []uint32{0, 1}, 10, 0, 10, 0),
		scored(t, `worse, "far" worse`, []uint32{0, 1}, 0, 10, 10, 0))
	want := [][]string{
		{"cohort", "rank", "team", "title", "mcc"},
		{"1", "1", "ada", `worse, "far" worse`, "-1"},
		{"1", "", "ada", "constant", ""},
		{"2", "1", "ada", "alone", "1"},
	}
	for i, line := range lines {
		if !slices.Equal(line[:5], want[i]) || len(line) != len(lines[0]) {
			t.Errorf("line %d is %q", i, line)
		}
	}
	if len(lines) != len(want) || slices.Contains(lines[0], "auroc") || !slices.Contains(lines[0], "ppv_high") {
		t.Errorf("%d lines under %q", len(lines), lines[0])
	}
}

func TestNoTitleIsAFormula(t *testing.T) {
	for _, title := range []string{"=1+1", "+1", "-1", "@SUM(A1)", "  =1", "＝1", "\ufeff=1", `",=1`, "a,=1", "a;=1;@b", `a;"=1"`} {
		for _, comma := range ",;" {
			for _, cell := range exported(t, comma, scored(t, title, []uint32{0}, 4, 1, 1, 4))[1] {
				if strings.IndexAny(strings.TrimLeft(cell, " \ufeff"), "=+@＝") == 0 || cell == "-1" {
					t.Errorf("split at %q, the title %q gives the cell %q", comma, title, cell)
				}
			}
		}
	}
}

func TestJSONIsNoHTML(t *testing.T) {
	var file strings.Builder
	err := New(spec, []*score.Score{scored(t, "</script>", []uint32{0}, 4, 1, 1, 4)}, false).WriteJSON(&file)
	if got := file.String(); err != nil || strings.Contains(got, "<") || !strings.Contains(got, `"rank":1`) || !strings.Contains(got, `"intervals":{"accuracy":[`) {
		t.Errorf("%v: %s", err, got)
	}
}

func TestJSONInPiecesIsWhatTheLibraryWrites(t *testing.T) {
	scores := []*score.Score{
		scored(t, `"scores":[ <a>`, []uint32{0}, 5, 0, 0, 5), scored(t, `"replaced":[`, []uint32{0}, 4, 1, 0, 5), scored(t, "", []uint32{1}, 4, 1, 0, 5),
		scored(t, "again", []uint32{0, 1}, 9, 1, 2, 8), scored(t, "again", []uint32{0, 1}, 9, 1, 3, 7),
	}
	for i, s := range scores {
		s.Tally, s.Rescores = uint64(i+1), uint64(max(i-2, 0))
	}
	for n := range len(scores) + 1 {
		var got, want bytes.Buffer
		b := New(spec, scores[:n], false)
		if b.WriteJSON(&got) != nil || json.NewEncoder(&want).Encode(b) != nil || got.String() != want.String() || len(b.Replaced) != max(n-3, 0) {
			t.Errorf("%d scores give\n%s, and not\n%s", n, &got, &want)
		}
	}
}

func TestATitleThatNoSpreadsheetRunsIsLeftAsItIs(t *testing.T) {
	for _, title := range []string{"[baseline] xgb", "#1 (best)", "lr;0.5; (l2)", "_draft"} {
		if got := exported(t, ',', scored(t, title, []uint32{0}, 4, 1, 1, 4))[1][3]; got != title {
			t.Errorf("%q became %q", title, got)
		}
	}
}
