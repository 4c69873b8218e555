package local_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// A score takes five hospitals, so none of these may be passed over.
func TestARehearsalCountsZippedSets(t *testing.T) {
	const terms = `name = "c"
noise = "off"
label = "y"
classes = ["no", "yes"]
inputs = [{ name = "x", shape = [4] }]`
	folder := t.TempDir()
	for _, name := range []string{"challenge.toml", "a.zip", "b.zip", "c.zip", "d.zip", "e.ZIP"} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(terms), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := local.ReadRehearsal(filepath.Join(folder, "challenge.toml"), folder); err != nil {
		t.Error(err)
	}
}

// F536
func TestARehearsalRefusesATimesMax(t *testing.T) {
	sample, folder := "x,days,died\n", t.TempDir()
	for i := range 100 {
		sample += fmt.Sprintf("%d,%d,%d\n", i, 1+i*i, i%2)
	}
	for setting, want := range map[string]string{"": "<nil>", ", max = 20000": "censors nothing"} {
		terms := "name = 'c'\nnoise = 'off'\nsample = 'a.csv'\nfeatures = ['x']\ntargets = [{ label = 'days', event = 'died'" + setting + " }]"
		for name, text := range map[string]string{"c.toml": terms, "a.csv": sample, "b.csv": "", "c.csv": "", "d.csv": "", "e.csv": ""} {
			if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := local.ReadRehearsal(filepath.Join(folder, "c.toml"), folder); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v", setting, err)
		}
	}
}
