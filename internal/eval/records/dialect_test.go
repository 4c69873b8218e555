package records

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const wardTable = "id,heart rate,ward,died\n1,0.5,réanimation,yes\n2,-1200.25,medical,no\n"

var wardSchema = Schema{
	Features: []string{"heart rate", "ward"}, Targets: target.Classification("died", "no", "yes"),
	Columns: map[string]Column{"ward": {Categories: []string{"medical", "réanimation"}}},
}

func replaced(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(wardTable) }

func utf16(order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	encoded, _ := unicode.UTF16(order, mark).NewEncoder().String(text) // it can hold any text
	return encoded
}

func TestAFileAsItIsSavedGivesTheCleanFilesSet(t *testing.T) {
	want := &Set{Schema: wardSchema, Features: []float32{0.5, 1, -1200.25, 0}, Labels: []int{1, 0}, IDs: []string{"1", "2"}}
	for name, text := range map[string]string{
		"clean":                wardTable,
		"semicolons":           replaced(",", ";"),
		"decimal commas":       replaced(",", ";", ".", ","),
		"tabs":                 replaced(",", "\t"),
		"returns":              replaced("\n", "\r"),
		"doubled returns":      replaced("\n", "\r\r\n"),
		"Excel's Unicode text": utf16(unicode.LittleEndian, unicode.UseBOM, replaced(",", "\t", "\n", "\r\n")),
		"big-endian UTF-16":    utf16(unicode.BigEndian, unicode.UseBOM, wardTable),
		"separate accents":     norm.NFD.String(wardTable),
		"capitals":             strings.ToUpper(wardTable),
		"other spaces":         replaced("heart rate", "Heart\u00a0 Rate ", "yes", "\u200byes", "medical", ` "medical"`),
		"a line for Excel":     "sep=;\n" + replaced(",", ";"),
		"an unused first row":  ",,,\n" + wardTable,
		"NumPy's header":       "# " + wardTable,
		"unused rows":          replaced("yes\n", "yes\n,,,\n  \n") + ",,,\n",
	} {
		path := csvFile(t, text)
		if got, err := Load(path, wardSchema); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
		var tidy strings.Builder
		if err := Tidy(&tidy, path, wardSchema); tidy.String() != wardTable {
			t.Errorf("%s is tidied to %q, %v", name, tidy.String(), err)
		}
	}
	fromR := `"";"id";"heart rate";"ward";"died"` + "\n" + `"1";1;5e-01;"réanimation";"yes"` + "\n" + `"2";2;-1200,25;"medical";"no"` + "\n"
	if got, err := Load(csvFile(t, fromR), wardSchema); !reflect.DeepEqual(got, want) {
		t.Errorf("write.csv2: got %+v, %v", got, err)
	}
}

func TestAnAmbiguousFileIsRefusedWithItsCause(t *testing.T) {
	windows, _ := charmap.Windows1252.NewEncoder().String(wardTable) // it has those letters
	for text, want := range map[string]string{
		windows:                  `row 1 (line 2), column "ward": the text is not in the encoding UTF-8`,
		replaced("died", "\xe9"): "UTF-8",
		utf16(unicode.LittleEndian, unicode.IgnoreBOM, wardTable): "UTF-8",
		"\x1f\x8b\x08\x00":                   "gzip",
		"PAR1\x15\x00":                       "Parquet",
		replaced("\n1", "\n1,1"):             "row.names = FALSE",
		replaced("\n1", "\n0,1"):             "decimal comma",
		replaced("heart rate", "heart.rate"): `if that is the column "heart.rate", rename it`,
		replaced("died", "died,note", "yes", `yes,"`, "no", `no,"`): "row 1 (line 2): a cell begins with a quotation mark",
		replaced("yes", "maybe", "no", "no,"):                       "it has 5, and the header has 4",
		"PK\x03\x04":                                                "workbook",
		"Export of May\n\n" + wardTable:                             "no title",
		replaced(",", "|"):                                          "separated by",
		replaced("-1200.25", `"1,200.25"`):                          "thousands separator",
		replaced("0.5", `"0,5"`):                                    "decimal point",
		replaced("0.5", "0,5"):                                      "it has 5, and the header has 4",
		replaced(",", ";", "0.5", "0,5", "-1200.25", "1.200"):       "both points and commas",
		replaced(",", ";", "0.5", "950", "-1200.25", "1.200"):       `row 2 (line 3), column "heart rate": the mark in this number may be`,
		replaced(",", "\t", "0.5", "950", "-1200.25", "12,000"):     "the mark in this number may be",
		replaced("id", "Died", "died", "DIED"):                      "two columns",
	} {
		path, ofSample := csvFile(t, text), wardSchema
		_, err := Load(path, wardSchema)
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
		ofSample.SampleTime = new(time.Duration) // which another process reads
		if _, inChild := Load(path, ofSample); fmt.Sprint(inChild) != fmt.Sprint(err) {
			t.Errorf("%q: a sample got %v, and a set %v", text, inChild, err)
		}
	}
}

func TestANoteMayHaveLinesAndSeparators(t *testing.T) {
	text := replaced("died", "died,note", "yes", "yes,\"pale, weak\nfebrile, thin\"", "no", "no,\"\n\"")
	if set := mustLoad(t, tempFile(t, "unicode.txt", []byte(text)), wardSchema); !slices.Equal(set.Labels, []int{1, 0}) {
		t.Errorf("got %+v", set)
	}
}

func TestANameThatIsSavedAsANumberIsThatName(t *testing.T) {
	const refused = -1
	for _, c := range []struct {
		cell  string
		names []string
		want  int
	}{
		{"4e+06", []string{"4329847", "4000000"}, 1},
		{"4E+06", []string{"4329847", "4000000"}, 1},
		{"4E6", []string{"4329847", "4000000"}, 1},
		{"-1e+05", []string{"100000", "-100000"}, 1},
		{"1e+05", []string{"other", "100000"}, 1},
		{"3,6e+07", []string{"other", "36000000"}, 1},
		{"5e-04", []string{"0.5", "0.0005"}, 1},
		{"1e+05", []string{"100000", "1e+05"}, 1},
		{"4e+11", []string{"400000000001", "400000000000"}, 1},
		{"4E+11", []string{"400000000001", "400000000000"}, refused},
		{"1E5", []string{"1E4", "A7", "100000"}, refused},
		{"1e+05", []string{"0100000", "7"}, refused},
		{"TRUE", []string{"0", "1"}, refused},
	} {
		schema := Schema{Features: []string{"x"}, Targets: target.Classification("y", c.names...), Columns: map[string]Column{"x": {Categories: c.names}}}
		set, err := Load(csvFile(t, "x;y\n"+c.cell+";"+c.cell), schema)
		if (err != nil) != (c.want == refused) || (err == nil && (set.Labels[0] != c.want || set.Features[0] != float32(c.want))) {
			t.Errorf("%+v: got %+v, %v", c, set, err)
		}
	}
}

func TestAWholeNumberIsTheSameClassWithAnyDecimals(t *testing.T) {
	numbered := Schema{Features: []string{"x"}, Targets: target.Classification("y", "10", "0"), Columns: map[string]Column{"x": {Missing: true}}}
	set := mustLoad(t, csvFile(t, "# x;y\n1;1.000000000000000000e+01\n2;0,00\n.;10.00\n"), numbered)
	if !slices.Equal(set.Labels, []int{0, 1, 0}) || !math.IsNaN(float64(set.Features[2])) {
		t.Errorf("got %+v", set)
	}
	for cell, classes := range map[string][]string{"250.00": {"250", "250.1"}, "1.000": {"1", "1000"}, "1.00": {"01", "1"}, "0.5": {"0", "1"}} {
		numbered.Targets = target.Classification("y", classes...)
		if _, err := Load(csvFile(t, "x;y\n1;"+cell), numbered); !strings.Contains(fmt.Sprint(err), "not one of the classes") {
			t.Errorf("%s among %q gave %v", cell, classes, err)
		}
	}
}

func TestNamesThatDifferOnlyInCaseStayApart(t *testing.T) {
	genes := Schema{Features: []string{"T", "t"}, Columns: map[string]Column{"t": {Missing: true, Categories: []string{"AA", "Aa", "Na"}}}}
	if set, err := LoadUnlabelled(csvFile(t, "t,T\nAa,5\nAA,6\n"), genes); err != nil || !slices.Equal(set.Features, []float32{5, 1, 6, 0}) {
		t.Errorf("got %+v, %v", set, err)
	}
	for text, want := range map[string]string{"t,T\naa,5\n": "not one of", "t,T\nNA,5\n": "a gap or a category", "t\nAA\n": `no column named "T"`} {
		if _, err := LoadUnlabelled(csvFile(t, text), genes); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	genes.Version1 = true
	if set, err := LoadUnlabelled(csvFile(t, "t,T,ID\nNA,5,\n"), genes); err != nil || !math.IsNaN(float64(set.Features[1])) || set.IDs != nil {
		t.Errorf("as version 1 read it: got %+v, %v", set, err)
	}
}

func TestTheColumnOfIDsCanBeNamed(t *testing.T) {
	path, named := csvFile(t, "id,Patient No,bmi,age,outcome\n1,7,1,1,ill\n2,7,2,2,well\n"), schema
	named.IDColumn = "patient no"
	if err := mustLoad(t, path, named).CheckIDs(); !strings.Contains(fmt.Sprint(err), `row 2, column "patient no": it repeats`) {
		t.Errorf("got %v", err)
	}
	named.IDColumn = "mrn"
	if _, err := Load(path, named); !strings.Contains(fmt.Sprint(err), `no column named "mrn"`) {
		t.Errorf("got %v", err)
	}
}

func TestEveryFormatMatchesNamesAlike(t *testing.T) {
	type row struct {
		ID    int64   `parquet:"ID"`
		Rate  float64 `parquet:"Heart Rate "`
		Notes []int32 `parquet:"notes,list"`
		Ward  string  `parquet:"WARD"`
		Died  string  `parquet:"Died"`
	}
	var tidy strings.Builder
	path := parquetFile(t, row{1, 0.5, nil, "Réanimation", "Yes"}, row{2, -1200.25, nil, " medical", "NO"})
	if err := Tidy(&tidy, path, wardSchema); tidy.String() != wardTable {
		t.Errorf("Parquet gave %q, %v", tidy.String(), err)
	}
	if _, err := Load(path, schema); !errors.As(err, new(*NoColumn)) {
		t.Errorf("an absent column gave %v", err)
	}
	for name, path := range map[string]string{
		"folder":  folderOf(t, "ID;File;Y\r\n7;.\\a.png;Ill\r\n;;\r\n", map[string][]byte{"a.png": pngOf(0)}),
		"archive": tempFile(t, "set.npz", npzOf(map[string][]byte{"Images": npyOf("|u1", "1, 3, 4, 6", pixelsOf(0)), "Y": npyOf("|S4", "1,", []byte("ILL\x00")), "Id": npyOf(">i2", "1,", []byte{0, 7})})),
	} {
		if set := mustLoad(t, path, pictureSchema(t)); !slices.Equal(set.Labels, []int{1}) || !slices.Equal(set.IDs, []string{"7"}) {
			t.Errorf("%s: got %+v", name, set)
		}
	}
}

func TestArraysOfHalfFloatsAndEitherByteOrder(t *testing.T) {
	for kind, values := range map[string][]byte{"<f2": {0, 0xc1, 1, 0}, ">f2": {0xc1, 0, 0, 1}, ">f4": {0xc0, 0x20, 0, 0, 0x33, 0x80, 0, 0}} {
		set, err := LoadUnlabelled(tempFile(t, "set.npz", npzOf(map[string][]byte{"images": npyOf(kind, "1, 2", values)})), schema)
		if err != nil || !slices.Equal(set.Features, []float32{-2.5, 0x1p-24}) {
			t.Errorf("%s: got %+v, %v", kind, set, err)
		}
	}
}

func TestTidyKeepsOtherColumnsAndEveryDigit(t *testing.T) {
	survival := Schema{
		Features: []string{"x"}, Columns: map[string]Column{"x": {Missing: true}},
		Targets: []*wire.Target{{Label: "days", Event: "dead", Grid: []float32{1, 2}}}, Groupings: []Grouping{{Column: "sex", Values: []string{"f", "m"}}},
	}
	var tidy strings.Builder
	err := Tidy(&tidy, csvFile(t, "Days;note;X;Dead;Sex\n1,5;a,b;1700000001,25;TRUE;F\n;;;;\n3;;#N/A;0;M\n"), survival)
	if want := "days,note,x,dead,sex\n1.5,\"a,b\",1700000001.25,1,f\n3,,,0,m\n"; tidy.String() != want {
		t.Errorf("got %q, %v", tidy.String(), err)
	}
}

func TestCategoriesWithSpacesDoNotMakeRowsProse(t *testing.T) {
	spaced := Column{Categories: []string{"medical", "intensive care"}}
	s := Schema{Features: []string{"from", "to"}, Targets: target.Classification("y", "back", "not back"), Columns: map[string]Column{"from": spaced, "to": spaced}}
	for _, marks := range [][2]string{{`"`, `"`}, {`"tall`, `6 ft 2"`}} {
		path := csvFile(t, "from,to,note,y\nmedical,medical,"+marks[0]+",not back\nintensive care,intensive care,"+marks[1]+",back\n")
		if _, err := Load(path, s); !errors.Is(err, errSwallowed) {
			t.Errorf("%q: got %v", marks, err)
		}
		if _, _, err := Cells(path, []string{"note"}); marks[0] == `"` && !errors.Is(err, errSwallowed) {
			t.Errorf("as notes: got %v", err)
		}
	}
}
