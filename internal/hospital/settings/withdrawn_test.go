package settings

import (
	"path/filepath"
	"slices"
	"testing"
)

// F622.
func TestAListOfWithdrawalsReadsBackAsWritten(t *testing.T) {
	for _, id := range []string{"P0412", "two words", "Müller", "M\xfcller", "\ufeffP0412", "\ufeff", "\xff\xfeP", "\xfe\xffP"} {
		for _, ids := range [][]string{{id}, {id, "7"}, {"7", id}} {
			c := &Config{Name: "north", Path: filepath.Join(t.TempDir(), "hospital.toml"), Data: t.TempDir()}
			if err := c.WriteWithdrawn(ids); err != nil {
				t.Fatal(err)
			}
			if got, err := c.ReadWithdrawn(); err != nil || !slices.Equal(got, ids) {
				t.Errorf("%q reads back as %q, with %v", ids, got, err)
			}
		}
	}
}
