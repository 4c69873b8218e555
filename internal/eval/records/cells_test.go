package records

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestCellsAreTheSameHoweverTheTableWasSaved(t *testing.T) {
	read := func(text string) ([]string, [][]string, error) {
		path := filepath.Join(t.TempDir(), "table.csv")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return Cells(path, []string{"note"})
	}
	want := [][]string{{"007", "50.5", "well;\nat home, NA"}, {"8", "NA", "1,5"}}
	for _, text := range []string{
		"id,age,note\n007,50.5,\"well;\nat home, NA\"\n8,NA,\"1,5\"\n",
		"\ufeffid;age;Note \r\n007;50,5;\"well;\r\nat home, NA\"\r\n8;NA;1,5\r\n;;\r\n",
		"id\tage\tNOTE\n007\t50.5\t\"well;\nat home, NA\"\n8\tNA\t1,5\n",
	} {
		header, rows, err := read(text)
		if err != nil || strings.Join(header, " ") != "id age note" || !reflect.DeepEqual(rows, want) {
			t.Errorf("%q gives %q, %q and %v", text, header, rows, err)
		}
	}
	for text, cause := range map[string]string{
		"id,note\n1,well,\n":                        "it has 3, and the header has 2",
		"id,note\n1,caf\xe9\n":                      "UTF-8",
		"platelets;note\n1.250;well\n":              "thousands separator",
		"platelets;code;note\n250.000;250.1;well\n": "thousands separator",
		"age;note\n1,5;a\n2.5;b\n":                  "both points and commas",
	} {
		if _, _, err := read(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestANoteOfTwoLinesIsToldFromRowsBetweenStrayMarks(t *testing.T) {
	for text, isNote := range map[string]bool{
		"id,died,note\n2,yes,\"IMPRESSION:\nNo consolidation, effusion, or pneumothorax.\"\n": true,
		"id,note,died\nP2,\"Chest pain, resolved.\n\nHome today, no follow-up.\",yes\n":       true,
		"id,age,note,died\n2,60,\"Seen today, stable\nAspirin, statin, ramipril\",yes\n":      true,
		"id,note\n2,\"Plan:\nAspirin 75 mg, daily \ufffd\"\n":                                 true,
		"id,died,note\n2,yes,\"\n3,no,\"\n":                                                   false,
		"id,note,died\nP2,\"tall,yes\nP3,,no\nunknown,6 ft 2\",not known\n":                   false,
		"note,ward,died\n\",north,yes\n\",south,no\n":                                         false,
		"id,age,note\n2,60,\"\n3,NA,\"\n":                                                     false,
	} {
		_, rows, err := Cells(tempFile(t, "notes.csv", []byte(text)), []string{"note"})
		if (isNote && len(rows) != 1) || (!isNote && !errors.Is(err, errSwallowed)) {
			t.Errorf("%q gives %q and %v", text, rows, err)
		}
	}
}

func TestATitleAboveATableOfFilesIsNamed(t *testing.T) {
	for _, title := range []string{"Cohort export\n", "Cohort export,\n"} {
		if _, _, _, err := CellsOfFiles(csvFile(t, title+"id,scan\n1,a.npy\n"), []string{"scan"}); err == nil || !strings.Contains(err.Error(), "no title") {
			t.Errorf("%q: got %v", title, err)
		}
	}
}
