package challenge

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var organiser = identity.NewKey()

func read(t *testing.T, text string) (*wire.ChallengeSpec, error) {
	t.Helper()
	dir := t.TempDir()
	if err := identityfile.WriteWithCard(organiser, dir, organiser.Card("organiser")); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "challenge.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(path)
}

func TestTemplateShowsTheDefaults(t *testing.T) {
	implied, err := read(t, Template)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(Template, "\n")
	for i, line := range lines {
		if isExample := strings.HasPrefix(line, "#  "); strings.Contains(line, " = ") && !isExample {
			lines[i] = strings.TrimPrefix(line, "# ")
		}
	}
	if stated, err := read(t, strings.Join(lines, "\n")); err != nil || !proto.Equal(stated, implied) {
		t.Errorf("the template states %v, %v\nbut the defaults are %v", stated, err, implied)
	}
}

func TestASpecSurvivesItsFile(t *testing.T) {
	for _, settings := range []string{
		"",
		"bins = 0\nlanes = 0\nmin_coverage = 0.57",
		"per_record = true\ndefault_class = 'yes'\nshape = [1, 3, 1]\nsilence = '2500ms'\nrank_by = 'macro_f1'\nmin_hospitals = 7",
	} {
		spec, err := read(t, Template+settings)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := read(t, string(FileOf(spec).Encode())); err != nil || !proto.Equal(again, spec) {
			t.Errorf("%v\ncame back as %v, %v", spec, again, err)
		}
	}
}

func TestRefusals(t *testing.T) {
	swap := func(old, new string) string { return strings.Replace(Template, old, new, 1) }
	for want, text := range map[string]string{
		`no setting "min_hospital"`:     Template + "min_hospital = 9",
		"min_hospitals must be from 5":  Template + "min_hospitals = 4",
		"out of range":                  Template + "lanes = -1",
		"silence must be a time":        Template + "silence = '10'",
		"stall must be a time":          Template + "stall = '1194h'", // would wrap round to under an hour
		"default_class must be":         Template + "default_class = 'maybe'",
		"and bins, rank_by must be one": Template + "bins = 0\nrank_by = 'auroc'",
		"leave lanes at 0":              Template + "per_record = true\nlanes = 8",
		"whose product":                 Template + "shape = [2, 2]",
		"but not both":                  Template + "organiser_key = '00'",
		"is not a card":                 swap(`"organiser.card"`, `"organiser.key"`),
		"a name of its own":             swap(`"readmitted"`, `"age"`),
		"plain text":                    swap("30 days", `\u001b[2J`),
		"cannot be a name":              swap(`"readmission"`, `"../x"`),
	} {
		if _, err := read(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Members approve a spec by its bytes, so any file that reads must come back from its spec as the same one.
func FuzzRead(f *testing.F) {
	f.Add(Template)
	f.Add(Template + "per_record = true\ndefault_class = 'yes'\nshape = [1, 3, 1]\nsilence = '2500ms'\nbins = 0\nmin_hospitals = 7")
	f.Fuzz(func(t *testing.T, text string) {
		// The fuzzer must not send the reader to /dev/zero.
		var named struct{ Organiser string }
		if _, err := toml.Decode(text, &named); err == nil && strings.Contains(named.Organiser, "/") {
			return
		}
		spec, err := read(t, text)
		if err != nil {
			return
		}
		if again, err := read(t, string(FileOf(spec).Encode())); err != nil || !proto.Equal(again, spec) {
			t.Errorf("%v\ncame back as %v, %v", spec, again, err)
		}
	})
}

// T5
func TestTermsThatNoEntryHasRoomForAreRefused(t *testing.T) {
	for length, fits := range map[int]bool{20: true, 55: false} {
		var names []string
		for i := range 5000 {
			names = append(names, fmt.Sprintf(`"f%0*d"`, length-1, i))
		}
		_, err := read(t, strings.Replace(Template, `"age", "length_of_stay", "prior_admissions"`, strings.Join(names, ","), 1)+"inference = 'off'")
		if (err == nil) != fits || (err != nil && !strings.Contains(err.Error(), "shorten")) {
			t.Errorf("with names of %d characters: %v", length, err)
		}
	}
}
