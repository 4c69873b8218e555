package enrolment

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
)

// Rejoin has the hospital report on a retired challenge again, and returns once the data folder and the ledger both say so.
// It reports whether the challenge was retired. Nothing else ends a retirement, so no file that is restored can.
func Rejoin(ctx context.Context, cfg *settings.Config, challenge string) (wasRetired bool, _ error) {
	r, err := openRegistrar(cfg, nil)
	if err != nil {
		return false, err
	}
	defer r.site.Close()
	switch i := slices.IndexFunc(r.listed, func(l settings.Listing) bool { return l.Challenge == challenge }); {
	case i < 0:
		return false, fmt.Errorf("the settings list no challenge named %q", challenge)
	case r.listed[i].Retired:
		return false, fmt.Errorf("the settings say report = false for %s; take that line out first", challenge)
	case !r.memory.IsChecked():
		return false, errors.New("the node has yet to hold this data folder against the ledger, and might then retire the challenge again; start it, and run this again")
	}
	// The node may post beside this command, and so retire the challenge again by a memo that it had begun earlier.
	// Once one of the command's has gone in, none of those can.
	for isPosted := false; ; isPosted = true {
		_, self, err := r.stand(ctx, r.listed)
		if err != nil {
			return false, err
		}
		if r.memory.IsRetired(challenge) {
			wasRetired, err = true, r.memory.Rejoin(challenge, self.At().Height)
		} else if isPosted {
			return wasRetired, leaveNotice(cfg.Data)
		}
		if err != nil {
			return false, err
		}
		if err := r.postMemo(ctx, r, true); err != nil {
			return false, fmt.Errorf("the ledger has not been told, so run this again: %w", err)
		}
	}
}
