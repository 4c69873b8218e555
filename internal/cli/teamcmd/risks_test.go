package teamcmd

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEachLineOfRisksHasOneNumberForEachOutput(t *testing.T) {
	path, days := filepath.Join(t.TempDir(), "risks"), &wire.Target{Label: "days", Event: "died", Grid: []float32{1, 2}, Bins: 8}
	for text, fits := range map[string]int{
		"0.5\n1.25\n\n": 1, "\ufeff0.5\r\n1.25": 1, "0.5, 1.25\n": 2, "0.5\t1.25\n": 2,
		"0,5\n1\n": 0, "0,5;1,25\n": 0, "0,5\t1,25\n": 0, "1,0.5,1.25\n2,0.5,1.25\n": 0, "0.5\nNaN\n": 0,
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		for outputs := 1; outputs <= 2; outputs++ {
			risks, err := readRisks(path, target.Tables(slices.Repeat([]*wire.Target{days}, outputs)))
			if (err == nil) != (outputs == fits) || (err == nil && !slices.Equal(risks, []float32{0.5, 1.25})) {
				t.Errorf("%q for %d outputs gives %v and %v", text, outputs, risks, err)
			}
		}
	}
}
