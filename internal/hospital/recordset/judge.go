package recordset

import (
	"runtime"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

// Padded returns a function that scores a patient's masks, and keeps its core busy until it has used so much processor time. A ragged mask takes
// seventy times as long as a smooth one, so a model could otherwise signal through how much it slows the hospital's other work.
func Padded(judge *segment.Judge, least time.Duration) sandbox.Judge {
	if judge == nil {
		return nil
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
