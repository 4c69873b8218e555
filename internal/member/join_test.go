package member

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/member/recovery"
)

// L260: the member that leaves may have the only copy of a block.
func TestANewcomerGoesWithoutNoBlockThatItHasYetToAskFor(t *testing.T) {
	for blocks, want := range map[error]bool{nil: true, recovery.ErrBlocksLacking: true, recovery.ErrBlocksUnread: false} {
		if got := mayJoinWithGaps(&Config{JoinWithGaps: true}, blocks); got != want || mayJoinWithGaps(new(Config), blocks) {
			t.Errorf("%v: it may join with the setting: %v; want %v, and never without", blocks, got, want)
		}
	}
}
