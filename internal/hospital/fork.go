package hospital

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// keepSeenEvery is the most that a hospital forgets of the ledger's history if it is killed.
const keepSeenEvery = 5 * time.Second

// guardHistory keeps the newest checkpoint on disk, and stops the hospital if the ledger forks, or
// moves to rules that this program does not know.
//
// A forked ledger has forgotten some of the cohorts that were decrypted and some of the privacy budget
// that was spent. Reporting to it could expose this hospital, so only its operator can decide to go on.
func (h *hospital) guardHistory(ctx context.Context) {
	for running := true; running; {
		if h.refused.Swap(false) {
			_, err := h.read(ctx, h.aboutSelf()) // which believes a refusal only from f+1 members
			if wire.ReasonOf(err) == wire.Reason_REASON_FORK {
				h.fail(fmt.Errorf("%w; this hospital will not report until its operator has done so", err))
			}
			if isTooOld(err) {
				h.fail(err)
			}
		}
		running = wait.For(ctx, keepSeenEvery)
		if !h.memory.checked.Load() {
			continue // the folder must not come to look as if it knew of what followed a restore
		}
		if err := h.keepSeen(); err != nil {
			h.log.Warn("after a restart, a fork of the ledger could go unnoticed", "error", err)
		}
	}
}

// noticeRefusal has guardHistory look into an error, if it says that the ledger has forked or has moved to newer rules.
func (s *site) noticeRefusal(err error) {
	if isTooOld(err) || wire.ReasonOf(err) == wire.Reason_REASON_FORK || link.Refusal(err).GetReason() == wire.Reason_REASON_FORK {
		s.refused.Store(true)
	}
}

func isTooOld(err error) bool {
	_, tooOld := errors.AsType[*version.TooOld](err)
	return tooOld
}
