package consensus

import (
	"io"
	"reflect"
	"strings"
	"testing"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

func TestARestartReplaysEveryMessageSinceTheLastBlockAndNoOther(t *testing.T) {
	disk, key := newDisk(t), identity.NewKey()
	restart := func(height int64) *voteLog {
		return ledgertest.Must(openVoteLog(disk, openSigner(t, disk, key), height, func(cmtconsensus.Message) {}))
	}
	step := func(round int32) any { return types.EventDataRoundState{Height: 8, Round: round} }
	large := types.EventDataRoundState{Step: strings.Repeat("x", logPageBytes/2)}
	// write gives the log some messages from peers, and then one of its own.
	write := func(l *voteLog, messages ...any) {
		for i, m := range messages {
			add := l.Write
			if i == len(messages)-1 {
				add = l.WriteSync
			}
			if err := add(m); err != nil {
				t.Fatal(err)
			}
		}
	}
	expect := func(height int64, want ...any) {
		t.Helper()
		log, found, err := restart(height).SearchForEndHeight(height, nil)
		if !found || err != nil {
			t.Fatalf("there is no log after block %d: %v", height, err)
		}
		var got []any
		for decoder := cmtconsensus.NewWALDecoder(log); ; {
			m, err := decoder.Decode()
			if err == io.EOF {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			got = append(got, m.Msg)
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("after block %d, the log has %d messages that are not the %d written", height, len(got), len(want))
		}
	}

	l := restart(6)
	write(l, step(0), large, large, large, step(1))
	write(l, step(2))
	write(l, step(3))
	expect(6, step(0), large, large, large, step(1), step(2), step(3))
	expect(7) // as after a snapshot, or a crash just after a block was stored

	write(l, step(4), cmtconsensus.EndHeightMessage{Height: 7})
	write(l, step(5), step(6)) // over fewer pages than there are
	write(restart(7), step(7))
	expect(7, step(5), step(6), step(7))
}
