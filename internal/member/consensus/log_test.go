package consensus

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// lines gathers a log.
type lines struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *lines) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *lines) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func TestARefusedVoteIsAWarningOnlyIfNoHonestMemberSendsOneAndThenSaysWhy(t *testing.T) {
	a := startAlone(t)
	for round := range int32(8) { // as from a link that was cut for so many rounds
		vote := a.prevote(a.others[0], types.BlockID{})
		vote.Round = round
		vote.Signature = ledgertest.Must(a.keyOf(a.others[0]).Sign(types.VoteSignBytes(a.chain, vote.ToProto())))
		a.hear(vote)
	}
	forged := a.prevote(a.others[1], types.BlockID{})
	forged.Signature[0]++
	a.hear(forged)
	for giveUp := time.Now().Add(3 * time.Minute); a.warnings.String() == "" && time.Now().Before(giveUp); {
		time.Sleep(10 * time.Millisecond)
	}
	if got := a.warnings.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, "invalid signature") {
		t.Errorf("it warns:\n%s", got)
	}
	// Consensus refuses a late precommit of a round that failed in these words.
	late := a.prevote(a.others[2], types.BlockID{})
	if _, err := types.NewVoteSet(a.chain, 1, 2, prevote, a.consensus.GetState().Validators).AddVote(late); !isRoutine(err) {
		t.Errorf("a vote of an earlier round gives %v", err)
	}
}
