package version

import (
	"errors"
	"testing"
)

func TestAFormatKnowsOnlyItsOwnVersions(t *testing.T) {
	f := Format{"reports", []uint32{1, 3}}
	for named, known := range []bool{true, true, false, true, false} {
		if _, tooOld := errors.AsType[*TooOld](f.Check(uint32(named))); tooOld == known {
			t.Errorf("version %d: too old is %v", named, tooOld)
		}
	}
}
