package recordset

import (
	"runtime"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

// Padded returns a function that scores a patient's masks. If their sides vary, it keeps its core busy until it has used so much
// processor time, since the sides would otherwise show in how much other programs slow the run.
func Padded(judge *segment.Judge, least time.Duration) sandbox.Judge {
	if judge == nil {
		return nil
	}
	if !judge.SidesVary() {
		return judge.Score
	}
	return func(patient int, masks [][]byte) error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		until := cputime.Thread() + least
		err := judge.Score(patient, masks)
		for err == nil && cputime.Thread() < until {
		}
		return err
	}
}
