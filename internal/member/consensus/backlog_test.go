package consensus

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func bringerOf(entry []byte) string { return string(entry[:bytes.IndexByte(entry, ' ')]) }

// stepped shows a test each block, and runs it only when the test says so.
type stepped struct {
	idle
	blocks chan *wire.Block
	goOn   chan struct{}
}

func (m *stepped) Execute(block *wire.Block) (*ledger.Outcome, error) {
	select {
	case m.blocks <- block:
		<-m.goOn
	case <-m.goOn:
	}
	return m.idle.Execute(block)
}

// A liar brings twice as many entries as the blocks take. An honest member offers each of its own until a block holds it.
func TestALiarsBacklogKeepsNoHonestEntryOut(t *testing.T) {
	c := ledgertest.Found(1, 1)
	c.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	db := ledgertest.Must(statedb.Open(t.TempDir()))
	defer db.Close()
	machine := &stepped{idle: idle{trust: c.Trust}, blocks: make(chan *wire.Block), goOn: make(chan struct{})}
	machine.head.Store(ledgertest.Must(ledger.Genesis(c.Trust)).Checkpoint)
	node := ledgertest.Must(Start(Config{
		DB: db, Dir: t.TempDir(), Listen: "127.0.0.1:0", Key: c.Member(0), Signer: ledgertest.Must(OpenSigner(db, c.Member(0), c.Trust)), Trust: c.Trust,
		Log: slog.New(slog.DiscardHandler), Now: time.Now, Fail: func(err error) { t.Error(err) }, BringerOf: bringerOf, rest: 100 * time.Millisecond,
	}, machine))
	defer node.Stop()
	defer close(machine.goOn)

	junk := 0
	flood := func(entries int) {
		for range entries {
			junk++
			_ = node.Offer(fmt.Append(nil, "liar ", junk))
		}
	}
	honest, since := []byte("honest 0"), 0
	for step := range 14 {
		block := <-machine.blocks
		for block.Height <= uint64(step) { // a round has failed, and that height is run again
			machine.goOn <- struct{}{}
			block = <-machine.blocks
		}
		if slices.ContainsFunc(block.Entries, func(entry []byte) bool { return bytes.Equal(entry, honest) }) {
			honest, since = fmt.Append(nil, "honest ", step), step
		}
		if step == 0 {
			flood(mostWaiting / 2)
		}
		flood(2 * maxBlockEntries)
		if err := node.Offer(honest); err != nil || step-since > 2 {
			t.Fatalf("after %d blocks, an honest entry has waited for %d: %v", step, step-since, err)
		}
		machine.goOn <- struct{}{}
	}
}

// Three liars have three accounts each, and keep entries there that are a little smaller than an honest one.
func TestNoSizeOfEntryIsAlwaysPassedOver(t *testing.T) {
	p := newPacker(12)
	sized := func(name string, size int) []byte { return append([]byte(name+" "), make([]byte, size)...) }
	var waiting [][]byte
	for i := range 18 {
		waiting = append(waiting, sized(fmt.Sprint("liar", i%9), form.MaxEntryBytes-100))
	}
	waiting = append(waiting, sized("large", form.MaxEntryBytes-10))
	for i := range 10 {
		waiting = append(waiting, fmt.Append(nil, "small ", i))
	}
	const tries = 1000
	taken := map[string]int{}
	for range tries {
		ordered := p.inRotation(waiting, bringerOf)
		for _, entry := range ordered[:p.fitting(ordered)] {
			taken[bringerOf(entry)]++
		}
		if own := slices.DeleteFunc(ordered, func(entry []byte) bool { return bringerOf(entry) != "small" }); !slices.IsSortedFunc(own, bytes.Compare) {
			t.Fatalf("one bringer's entries are in the order %q", own)
		}
	}
	if taken["large"] < tries/3 || taken["small"] < 9*tries {
		t.Errorf("%d blocks took %v", tries, taken)
	}
}
