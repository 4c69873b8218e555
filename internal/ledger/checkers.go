package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A row proof guards privacy, and a quorum checks it before the seal. A proof of inference guards only the truth of a score.
// So a busy member may vouch without it, and a report counts once f+1 of its quorum, and so an honest one, have checked that too.
// A member vouches for such a tally's plaintext only when it has checked every proof itself, so a board still rests on a quorum.

// Checkers returns how many members have checked a report's proof of inference.
func Checkers(c *wire.Candidate) int { return len(c.GetVouchers()) - len(c.GetWithoutInference()) }

// completes reports whether a member that has vouched for a report now adds its proof of inference.
func completes(c *wire.Candidate, member uint32, ref *wire.ReportRef) bool {
	return !ref.WithoutInference && slices.Contains(c.WithoutInference, member)
}

// addVoucher is for a word that is news.
func addVoucher(c *wire.Candidate, member uint32, ref *wire.ReportRef) {
	if completes(c, member, ref) {
		remove(&c.WithoutInference, member)
		return
	}
	c.Vouchers = append(c.Vouchers, member)
	if ref.WithoutInference {
		add(&c.WithoutInference, member)
	}
	if ref.WithoutCoin {
		c.SaidWithoutCoin++
	}
}
