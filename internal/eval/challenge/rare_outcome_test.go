package challenge

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALoneRareOutcomeWithExactCountsGetsTwiceTheBins(t *testing.T) {
	const exact, one = "noise = \"off\"\n", "label = \"a\"\n"
	for _, c := range []struct {
		positives int // of 200, or of 2,000 if there are more
		lines     string
		bins      uint32 // or 0 if the file is refused
	}{
		{4, exact + one, 128}, {196, exact + one, 128}, {20, exact + one, 128}, {100, exact + one, 128}, {201, exact + one, 64}, {0, exact + one, 64},
		{4, exact + one + "bins = 64", 64}, {100, exact + one + "bins = 128", 128}, {4, exact + one + "bins = 130", 0},
		{4, "noise = { epsilon = 8, teams = 30 }\n" + one, 32}, {4, exact + one + `subgroups = [{ column = "x", cuts = [100] }]`, 64},
		{4, exact + `labels = ["a", "b"]`, 64}, {4, exact + `labels = ["a", "b"]` + "\nbins = 128", 0},
	} {
		sample, dir := "x,a,b\n", t.TempDir()
		for i := range map[bool]int{true: 200, false: 2000}[c.positives <= 200] {
			sample += fmt.Sprintf("%d,%t,%[2]t\n", i, i < c.positives)
		}
		terms := "name = \"c\"\norganiser_key = \"" + strings.Repeat("0", 64) + "\"\nfeatures = [\"x\"]\nsample = \"sample.csv\"\nclasses = [\"false\", \"true\"]\n"
		for name, text := range map[string]string{"sample.csv": sample, "c.toml": terms + c.lines} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		switch spec, err := Read(filepath.Join(dir, "c.toml")); {
		case (err != nil) != (c.bins == 0):
			t.Errorf("%+v: got %v", c, err)
		case err == nil && spec.Targets[0].Bins != c.bins:
			t.Errorf("%+v: got %d bins", c, spec.Targets[0].Bins)
		}
	}
}
