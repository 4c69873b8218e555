package challenge

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

const subgroups = `
[[subgroups]]
column = "sex"
values = ["female", "male"]
[[subgroups]]
column = "age"
cuts = [50, 70.5]
`

func sampleSetting(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "Public.CSV")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("sample = %q\n", path)
}

func TestAWholeLifeCycleSurvivesItsFile(t *testing.T) {
	spec, err := read(t, Template+"opens = 2030-03-01T09:00:00+01:00\ncloses = '2030-06-01T17:00:00Z'\nfinal = true\n"+
		sampleSetting(t, "age,length_of_stay,prior_admissions\n"+strings.Repeat("61,2,0\n", 20_000))+subgroups)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := fmt.Sprintf("%d %s %d %q", spec.OpensMs, spec.Sample.Name, len(spec.Sample.Parts), spec.Groupings[1].Values),
		`1898582400000 sample.csv 2 ["under 50" "50 to under 70.5" "70.5 and over"]`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if again, err := read(t, string(FileOf(spec).Encode())); err != nil || !proto.Equal(again, spec) {
		t.Errorf("%v\ncame back as %v, %v", spec, again, err)
	}
	var schema struct {
		Fields []struct{ Name, Type, Role string }
	}
	if err := json.Unmarshal(TableSchema(spec), &schema); err != nil || !strings.HasSuffix(fmt.Sprint(schema.Fields),
		"{prior_admissions number feature} {readmitted string label} {sex string subgroup}]") {
		t.Errorf("the schema has %v, %v", schema, err)
	}
}

func TestLifeCycleRefusals(t *testing.T) {
	const closes = "closes = 2030-06-01T17:00:00Z\n"
	column := func(settings string) string { return "[[subgroups]]\ncolumn = 'c'\n" + settings }
	for _, c := range [][2]string{
		{"with its zone", "opens = 2030-03-01T09:00:00"},
		{"with its zone", "closes = 2030-03-01"},
		{"with its zone", "closes = 'soon'"},
		{"close after it opens", closes + "opens = 2031-01-01T00:00:00Z"},
		{"so set closes", "final = true"},
		{"for a challenge with a final", closes + "final = false\nfinal_patience = '5m'"},
		{"from the stall time", closes + "final = true\nfinal_patience = '0s'"},
		{"keep it beside", "sample = 'missing.csv'"},
		{`no column named "length_of_stay"`, sampleSetting(t, "age\n1\n")},
		{"use fewer records", sampleSetting(t, strings.Repeat("1", 5<<20))},
		{"name must be one of", "[sample_hashes]\nname = '../../.profile'"},
		{"at least 2 subgroups", column("values = ['one']")},
		{"must be rising", column("cuts = [2, 1]")},
		{"must be rising", column("cuts = [nan]")},
		{"needs a name of its own", "[[subgroups]]\ncolumn = 'readmitted'\nvalues = ['a', 'b']"},
		{"goes with subgroups", "min_subgroup_records = 3"},
		{"scale the images down", "shape = [3, 2048, 2048]"},
		{"leave features out", "shape = [3, 256, 256]"},
	} {
		if _, err := read(t, Template+c[1]); err == nil || !strings.Contains(err.Error(), c[0]) {
			t.Errorf("got %v, want %q", err, c[0])
		}
	}
}
