package local_test

import (
	"os"
	"path/filepath"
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
