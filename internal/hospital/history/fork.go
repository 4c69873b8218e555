package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// keepSeenEvery is the most that a hospital forgets, if it is killed, of the history since its last report.
const keepSeenEvery = 5 * time.Second

// Guard keeps the newest checkpoint on disk, and stops the hospital if its witness cannot be written,
// or if the ledger forks or moves to rules that this program does not know.
//
// A forked ledger has forgotten some of the cohorts that were decrypted and some of the privacy budget
// that was spent. Reporting to it could expose this hospital, so only its operator can decide to go on.
func (m *Memory) Guard(ctx context.Context, log *slog.Logger, fail func(error)) {
	var reminding sync.WaitGroup
	defer reminding.Wait()
	reminding.Go(func() { m.remindWhenOutOfTouch(ctx) })
	for running := true; running; {
		if m.site.WasRefused() {
			_, err := m.site.Read(ctx, m.site.AboutSelf()) // which believes a refusal only from f+1 members
			if wire.ReasonOf(err) == wire.Reason_REASON_FORK {
				m.remindAQuorum(ctx)
				fail(fmt.Errorf("%w; this hospital will not report until its operator has done so", err))
			}
			if site.IsTooOld(err) {
				fail(err)
			}
		}
		running = wait.For(ctx, wait.ToTick(keepSeenEvery))
		if !m.checked.Load() {
			continue // the folder must not come to look as if it knew of what followed a restore
		}
		if err := m.keep(); errors.Is(err, errNoWitness) {
			fail(err)
		} else if err != nil {
			log.Warn("after a restart, a fork of the ledger could go unnoticed", "error", err)
		}
	}
}
