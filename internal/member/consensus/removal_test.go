package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An entry can reach a member just as a peer's block with it is decided. CometBFT panics if its mempool is empty right after it has added one.
func TestAnEntryThatIsOrderedWhileItIsOfferedStopsNoMember(t *testing.T) {
	c := ledgertest.Found(1, 1)
	c.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	db := ledgertest.Must(statedb.Open(t.TempDir()))
	defer db.Close()
	machine := &stepped{idle: idle{trust: c.Trust}, blocks: make(chan *wire.Block), goOn: make(chan struct{})}
	machine.head.Store(ledgertest.Must(ledger.Genesis(c.Trust)).Checkpoint)
	node := ledgertest.Must(Start(Config{
		DB: db, Dir: t.TempDir(), Listen: "127.0.0.1:0", Key: c.Member(0), Signer: ledgertest.Must(OpenSigner(db, c.Member(0), c.Trust)), Trust: c.Trust,
		Log: slog.New(slog.DiscardHandler), Now: time.Now, Fail: func(err error) { t.Error(err) },
	}, machine))
	defer node.Stop()
	defer close(machine.goOn)
	<-machine.blocks // consensus now waits, and the test stands in for it

	for i := 0; i < 500 && !t.Failed(); i++ {
		entry := binary.BigEndian.AppendUint32(make([]byte, form.MaxEntryBytes-4), uint32(i))
		var offering sync.WaitGroup
		offering.Go(func() {
			defer func() {
				if flaw := recover(); flaw != nil {
					t.Errorf("offering entry %d: %v", i, flaw)
				}
			}()
			_ = node.Offer(entry)
		})
		offering.Go(func() {
			for range i % 8 {
				sha256.Sum256(entry) // so that the block comes at each stage of the offer
			}
			node.dropOrdered([][]byte{entry})
		})
		offering.Wait()
		node.app.dropWaiting()
	}
}
