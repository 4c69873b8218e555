package consensus

import (
	"bytes"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestCometBFTIsTheVersionThatWasReviewed(t *testing.T) {
	pinned := ledgertest.Must(exec.Command("go", "list", "-m", "github.com/cometbft/cometbft").Output())
	if want := "github.com/cometbft/cometbft " + reviewedVersion + "\n"; string(pinned) != want {
		t.Errorf("go.mod has %s; follow the steps in assumptions.go before you change reviewedVersion", pinned)
	}
	if err := checkAssumptions(); err != nil {
		t.Error(err)
	}
}

func TestEachAssumptionsTestExists(t *testing.T) {
	var tests []byte
	for _, pattern := range []string{"*_test.go", "../../lab/e2e/*_test.go"} {
		for _, path := range ledgertest.Must(filepath.Glob(pattern)) {
			tests = append(tests, ledgertest.Must(os.ReadFile(path))...)
		}
	}
	for _, name := range regexp.MustCompile(`Test[A-Z]\w+`).FindAllString(string(ledgertest.Must(os.ReadFile("assumptions.go"))), -1) {
		if !bytes.Contains(tests, []byte("func "+name+"(")) {
			t.Errorf("assumptions.go names %s, which is gone", name)
		}
	}
}

func TestTheLedgerReadsTheVotesThatConsensusSigns(t *testing.T) {
	block := cmtproto.BlockID{Hash: wire.Hash(nil), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: wire.Hash(nil)}}
	signed := types.VoteSignBytes("chain", &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 7, Round: 3, BlockID: block, Timestamp: time.Now()})
	encoded, _ := protowire.ConsumeBytes(signed)
	var vote wire.Vote
	err := wire.Unmarshal(encoded, &vote)
	if err != nil || vote.Step != 2 || vote.Height != 7 || vote.Round != 3 || string(vote.Chain) != "chain" || !bytes.Contains(vote.Block, block.Hash) {
		t.Errorf("got %v, %v", &vote, err)
	}
}

// panicking is the machine of a consortium of one, which has no good block in it.
type panicking struct {
	Machine
	trust *identity.Trust
}

func (p panicking) Head() *wire.Checkpoint {
	return ledgertest.Must(ledger.Genesis(p.trust)).Checkpoint
}
func (p panicking) Roster() *wire.Roster                         { return p.trust.Latest() }
func (p panicking) Execute(*wire.Block) (*ledger.Outcome, error) { panic("a broken invariant") }

func TestAPanicInConsensusStopsTheMember(t *testing.T) {
	c := ledgertest.Found(1, 1)
	c.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	db := ledgertest.Must(statedb.Open(t.TempDir()))
	defer db.Close()
	failed := make(chan error, 1)
	node := ledgertest.Must(Start(Config{
		DB: db, Dir: t.TempDir(), Listen: "127.0.0.1:0", Key: c.Member(0), Signer: ledgertest.Must(OpenSigner(db, c.Member(0), c.Trust)), Trust: c.Trust,
		Log: slog.New(slog.DiscardHandler), Now: time.Now, Fail: func(err error) { failed <- err },
	}, panicking{trust: c.Trust}))
	defer node.Stop()
	select {
	case err := <-failed:
		if !strings.Contains(err.Error(), "a broken invariant") {
			t.Errorf("got %v", err)
		}
	case <-time.After(3 * time.Minute):
		t.Error("the node neither runs a block nor fails")
	}
}
