package records

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// The sample has spent its time already, so that the test need not.
func TestASampleThatIsReadInProcessHasTheLimitOnTimeToo(t *testing.T) {
	if bugtest.StillOpen(t, "F535") {
		return
	}
	table := randomSet(5, 3)
	path, schema := saved(t, table, ".parquet"), table.Schema
	schema.InProcess, schema.SampleTime = true, new(70*time.Second)
	if _, err := Load(path, schema); !errors.Is(err, ErrTooSlow) {
		t.Errorf("with no time left, the reading gave %v", err)
	}
}
