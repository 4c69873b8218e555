package trial

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
)

// F650
func TestATrialThatBrokeOffStopsAModelThatNeedsNoBins(t *testing.T) {
	m := &prepare.Model{Spec: defaultTerms(0, "x")}
	for cause, isStopped := range map[error]bool{errKilled: true, errors.New("the sandbox's child was killed"): true, notLinked{}: false} {
		for _, force := range []bool{false, true} {
			if _, err := new(Result).Verdict(m, Options{}, fmt.Errorf("%w: %w", ErrCannotRun, cause), force); (err != nil) != (isStopped && !force) {
				t.Errorf("%v, forced %v: got %v", cause, force, err)
			}
		}
	}
}
