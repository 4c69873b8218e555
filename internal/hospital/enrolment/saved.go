package enrolment

import (
	"context"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A withdrawal is saved once the ledger has a memo with its patients. A command that posted one, or asked the members for it,
// would show them when a patient withdrew. So it waits for the node's next, which the node copies from the ledger to this file in the data folder.
const memoFile = "memo"

// showMemo syncs nothing, and heeds no failure: a command that finds an old or a torn file only goes on waiting.
func showMemo(data string, sealed []byte) {
	if path := filepath.Join(data, memoFile); !durable.Holds(path, sealed) {
		_ = os.WriteFile(path, sealed, 0o600)
	}
}

// awaitSaved returns once the ledger's memo has all these patients, who are on the lists.
func awaitSaved(ctx context.Context, s *site.Site, cfg *settings.Config, ids []string) error {
	defer progress.Begin(ctx, "in force; waiting for the node's next memo to save it", 0).End()
	for {
		sealed, _ := os.ReadFile(filepath.Join(cfg.Data, memoFile))
		m, _ := openMemo(s, &wire.Hospital{Memo: sealed}) // without one, it has nobody
		listed, err := cfg.ReadWithdrawn()
		if err == nil {
			err = m.checkList(s, listed, cfg.WithdrawnReplaces)
		}
		switch {
		case err != nil || m.has(s, ids, listed):
			return err
		case !durable.IsLocked(cfg.Data):
			return errors.New("the node is not running; start it, and run this again")
		case !wait.For(ctx, lookEvery):
			return errors.New("the node has not got a memo with them onto the ledger, which takes it about a minute once it has enrolled and reaches the members; run this again")
		}
	}
}

// has reports whether the memo is of the first patients on a list, and those include some ids.
func (m memo) has(s *site.Site, ids, listed []string) bool {
	marks := marksOf(s, listed)
	first := marks[:min(int(m.Patients), len(marks))]
	for _, mark := range marksOf(s, ids) {
		if !slices.ContainsFunc(first, func(other *big.Int) bool { return other.Cmp(mark) == 0 }) {
			return false
		}
	}
	return m.with(first) == m
}
