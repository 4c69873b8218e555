package version

import (
	"errors"
	"testing"
)

func TestAFormatChangesOnlyWithTheRulesThatBroughtItIn(t *testing.T) {
	f := Format{"reports", []uint32{1, 3}}
	for rules, want := range []uint32{1, 1, 1, 3, 3} {
		if got := f.Under(uint32(rules)); got != want {
			t.Errorf("rules %d give version %d, not %d", rules, got, want)
		}
	}
	for named, known := range []bool{true, true, false, true, false} {
		if _, tooOld := errors.AsType[*TooOld](f.Check(uint32(named))); tooOld == known {
			t.Errorf("version %d: too old is %v", named, tooOld)
		}
	}
}
