package challenge

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestTheDefaultBinsSuitTheNoise(t *testing.T) {
	const exact, one = "noise = \"off\"\n", "label = \"a\"\n"
	const noisy = "noise = { epsilon = 8, teams = 100, scores_per_team = 15 }\n" + one // a sigma of 43
	const closes = "closes = 2100-01-01T00:00:00Z\n"
	for _, c := range []struct {
		positives, records int
		lines              string
		bins, final        uint32 // or 0 if the file is refused
	}{
		{200, 400, exact + one, 128, 0}, {4, 200, exact + one + "bins = 64", 64, 0}, {4, 200, exact + one + "bins = 130", 0, 0},
		{4, 200, exact + `labels = ["a", "b"]`, 64, 0}, {4, 200, exact + `labels = ["a", "b"]` + "\nbins = 128", 0, 0},
		{4, 200, noisy, 8, 0}, {196, 200, noisy, 8, 0}, {40, 200, noisy, 16, 0}, {0, 200, noisy, 16, 0}, {100, 200, noisy, 32, 0},
		{40, 200, noisy + "expected_records = 20000", 8, 0}, {40, 200, noisy + "expected_records = 2000000", 32, 0},
		{40, 200, noisy + closes, 16, 32}, {100, 200, noisy + closes, 32, 0}, {40, 200, noisy + closes + "bins = 12", 12, 0},
		{40, 200, noisy + closes + "bins = 12\nfinal_bins = 20", 12, 20}, {40, 200, noisy + "final_bins = 20", 0, 0},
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
		case err != nil:
		case spec.Targets[0].Bins != c.bins || spec.Targets[0].FinalBins != c.final:
			t.Errorf("%+v: got %v", c, spec.Targets[0])
		default:
			if again, err := FileOf(spec).Spec(); err != nil || !proto.Equal(again, spec) {
				t.Errorf("%+v came back as %v: %v", c, again, err)
			}
		}
	}
}
