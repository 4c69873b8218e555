package challenge

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

// Template is a challenge file with every setting explained. Its terms are for millions of records: see [Plan.Template].
//
//go:embed template.toml
var Template string

// The template's lines that a plan replaces.
var (
	targetLines = regexp.MustCompile(`(?m)^label = .*\nclasses = .*$`)
	termsLines  = regexp.MustCompile(`(?m)^# These terms .*\n(#.*\n)*noise = .*$`)
)

// exampleTargets has, by the kind of target, lines for an organiser to edit.
var exampleTargets = map[string]string{
	"class":   targetLines.FindString(Template),
	"classes": "label = \"grade\"\nclasses = [\"I\", \"II\", \"III\"]",
	"labels":  "labels = [\"edema\", \"effusion\", \"pneumonia\"]\nclasses = [\"no\", \"yes\"]",
	"time":    `targets = [{ label = "follow_up", event = "died", unit = "days", grid = [7, 14, 30, 60, 120, 240, 480, 960] }]`,
	"number":  `targets = [{ label = "systolic", min = 60, max = 220, unit = "mmHg" }]`,
	"mask":    "inputs = [{ name = \"scan\", shape = [1, 224, 224] }]\ntargets = [{ label = \"lesion\", mask = { input = \"scan\", axes = 2 } }]",
}

// Plan is what an organiser knows of a challenge before it has a file.
type Plan struct {
	Population // its records are all that there are, for a leaderboard and a final together, and its hospitals may be 0
	Target     string
	Teams      uint32
	Closes     *Time  // nil if that is not yet known
	Scores     uint32 // the most that a team needs, or 0 for as many as the records afford
}

// NeedsPrevalence reports whether its kind of target has one.
func (p Plan) NeedsPrevalence() bool { return p.Target != "number" && p.Target != "mask" }

// Template returns a file whose terms suit the plan, and those terms. A leaderboard gets half of the records, if that half can afford one, and
// the final the rest. The file states each term, so that what it means never depends on a forecast.
func (p Plan) Template() (string, *Proposal, error) {
	targets, known := exampleTargets[p.Target]
	if !known {
		return "", nil, fmt.Errorf("the kind of target is one of %q, not %q", slices.Sorted(maps.Keys(exampleTargets)), p.Target)
	}
	if p.Target == "classes" && p.Prevalence > 0.34 {
		return "", nil, errors.New("with more than two classes, give the prevalence of the rarest, which is at most a third")
	}
	text, f := targetLines.ReplaceAllLiteralString(Template, targets), File{}
	if _, err := toml.Decode(text, &f); err != nil {
		panic(err) // it is our own
	}
	f.Organiser, f.OrganiserKey, f.Noise.Teams, f.Closes = "", strings.Repeat("00", 32), p.Teams, timeOf(1)
	f.ExpectedRecords = p.Records
	lines := []string{"# Say when it closes, which is when a final starts:\n#   closes = 2030-06-01T17:00:00Z"}
	if p.Closes != nil {
		lines[0] = "closes = " + p.Closes.Format(time.RFC3339Nano)
	}
	if p.Hospitals != 0 {
		lines = slices.Insert(lines, 0, fmt.Sprint("expected_hospitals = ", p.Hospitals))
	}
	p.Hospitals = cmp.Or(p.Hospitals, UsualHospitals)
	if p.NeedsPrevalence() {
		lines = slices.Insert(lines, 0, fmt.Sprint("expected_prevalence = ", p.Prevalence))
	} else {
		p.Prevalence = assumedPrevalence
	}
	spec, err := f.Spec()
	if err == nil {
		_, err = NewForecast(spec, p.Population)
	}
	if err != nil {
		return "", nil, err
	}
	f.ExpectedPrevalence = p.Prevalence
	half, most := p.Population, cmp.Or(p.Scores, DefaultScoresPerTeam)
	half.Records /= 2
	terms, why := f.proposeBoard(half, slices.Compact([]string{spec.RankBy, "brier"}), most), "afford a leaderboard. Each hospital enrols half of its patients as records, and the others as final_records"
	if p.Teams == 1 { // nobody is ranked, so it needs no final
		f := f
		f.Closes = nil
		if alone := f.proposeBoard(p.Population, []string{spec.RankBy}, most); alone != nil {
			terms, why, lines = alone, "afford one team so many scores, on all of them", append(lines, "final = false")
		}
	}
	if terms == nil {
		terms, why = f.proposal(p.Population, "", 0), "afford no leaderboard. Entries are saved, and a sealed final scores each team once, on all of them"
	}
	if terms == nil {
		return "", nil, fmt.Errorf("no terms can score %d teams on %d records: %w", p.Teams, p.Records, errTooManyToSeal)
	}
	lines = slices.Concat([]string{fmt.Sprintf("# %d records %s.", p.Records, why)}, terms.Lines, lines)
	return termsLines.ReplaceAllLiteralString(text, strings.Join(lines, "\n")), terms, nil
}
