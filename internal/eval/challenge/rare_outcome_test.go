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
		positives, records int
		lines              string
		bins               uint32 // or 0 if the file is refused
	}{
		{39, 400, exact + one, 128}, {361, 400, exact + one, 128}, {40, 400, exact + one, 64}, {200, 400, exact + one, 64},
		{4, 200, exact + one, 128}, {196, 200, exact + one, 128}, {150, 299, exact + one, 128}, {150, 300, exact + one, 64}, {0, 200, exact + one, 64},
		{4, 200, exact + one + "bins = 64", 64}, {200, 400, exact + one + "bins = 128", 128}, {4, 200, exact + one + "bins = 130", 0},
		{4, 200, "noise = { epsilon = 8, teams = 30 }\n" + one, 32}, {4, 200, exact + one + `subgroups = [{ column = "x", cuts = [100] }]`, 64},
		{4, 200, exact + `labels = ["a", "b"]`, 64}, {4, 200, exact + `labels = ["a", "b"]` + "\nbins = 128", 0},
	} {
		sample, dir := "x,a,b\n", t.TempDir()
		for i := range c.records {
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
