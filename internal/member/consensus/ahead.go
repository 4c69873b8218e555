package consensus

import (
	"bytes"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A proposed block is nearly always the one that is decided, and the two rounds of votes on it are mostly a wait
// for the network. So the machine runs it meanwhile. That changes nothing until the block is committed, and
// no vote depends on it. A lying proposer can thus make members run one block in vain.

// An earlyRun is the running of a block that may yet lose.
type earlyRun struct {
	hash    []byte
	done    chan struct{}
	outcome *ledger.Outcome // set before done is closed; nil if the run failed
}

// runEarly starts to run a proposed block, unless the machine is busy with another.
func (a *app) runEarly(hash []byte, block *wire.Block) {
	if a.early != nil && (!wait.Closed(a.early.done) || bytes.Equal(a.early.hash, hash)) {
		return
	}
	run := &earlyRun{hash: hash, done: make(chan struct{})}
	a.early = run
	go func() {
		defer close(run.done)
		// A failure or a panic counts only if the block is decided, and then it happens again.
		defer func() { _ = recover() }()
		if outcome, err := a.machine.Execute(block); err == nil {
			run.outcome = outcome
		}
	}()
}

// run returns the outcome of a decided block, which is then the last that the machine has run.
func (a *app) run(hash []byte, block *wire.Block) (*ledger.Outcome, error) {
	early := a.early
	a.early = nil
	if early != nil {
		<-early.done
		if early.outcome != nil && bytes.Equal(early.hash, hash) {
			return early.outcome, nil
		}
	}
	return a.machine.Execute(block)
}
