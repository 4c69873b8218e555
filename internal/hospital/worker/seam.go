package worker

import (
	"context"
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Coordinator is all that one task needs of the rest of the hospital, which keeps the identity key and the links
// to the members. Its methods are safe for concurrent use, and take and return only plain data. Each is a [KeyHolder] or a [Lender].
type Coordinator interface {
	// Model returns the tally's model, checked against its hash on the ledger.
	Model(ctx context.Context) ([]byte, error)
	// Terms reads the challenge's terms again, which may have been amended.
	Terms(ctx context.Context) (*wire.ChallengeSpec, error)
	// Duty returns what the ledger last showed of the hospital on the tally's panel, or nil.
	Duty() *wire.Duty

	// TossCoin returns the coin that picks the sample of some committed results, with its proof, or [ErrNoCoin].
	TossCoin(ctx context.Context, digest []byte) (coin.Value, *wire.Coin, error)

	// Reach is told how far the task has come.
	Reach(Stage)
	// Claim asks the ledger not to hold the tally against the hospital. The model is blamed only for what it did in the sandbox.
	Claim(inSandbox bool)
	// SuspectsTeam reports whether there has been a claim on any of the team's models since the hospital started.
	SuspectsTeam() bool
}

// A KeyHolder is the [Coordinator] of a task in the node's own process.
type KeyHolder interface {
	Coordinator
	// Withdrawn returns the places of the records whose patients have withdrawn by now, rising.
	Withdrawn() []int
	// Deliver signs a report and sends it. It returns once the ledger no longer asks for it, or the members refuse it,
	// or with [ErrWithdrawal] or [ErrLineDown].
	Deliver(ctx context.Context, report *Report) error
	// Noise draws the noise for the true counts. It is empty if the tally has none.
	Noise(counts []uint64) []uint64
	// CheckRound says why the hospital stays out of a round of training, if it does.
	CheckRound() error
	// RoundSecret returns the secret from which this one round's noise follows.
	RoundSecret() [32]byte
	// Finalists returns a job that delivers nothing for each finalist of a step of a centred round, or says why the hospital stays out of that.
	Finalists(ctx context.Context) ([]Job, error)
}

// ErrNoCoin means that the members have answered for other results, so every record must be proved.
var ErrNoCoin = errors.New("there is no coin for these results")

// ErrWithdrawal means that a report does not leave out just the patients who have withdrawn by now, and that none of it has been sent.
var ErrWithdrawal = errors.New("a patient has withdrawn")

// ErrLineDown means that a report was given up on its way, whether or not anyone has withdrawn. Members may have seen it.
var ErrLineDown = errors.New("the report was not getting through to enough members")

// A Draft is all of a score's report that is the same whoever has withdrawn, and so all that takes long.
type Draft struct {
	*recordset.Results
	Inference []byte     // the proof of inference, if one is due
	Coin      *wire.Coin // that picked its sample, if it has one
}

// A Report is a task's result, before it is signed.
type Report struct {
	Encrypted []byte     // the ciphertexts and their row proof
	Inference []byte     // the proof of inference, if one is due
	Coin      *wire.Coin // that picked its sample, if it has one
	Note      []byte     // a sealed [recordset.Note]; nil for a round of training
	Withdrawn []int      // the places of the records that it leaves out
	Outcomes  [][]byte   // in a step of a centred round, the commitment to each finalist's bins
	// Leaving, unless it is nil, may be called once [KeyHolder.Deliver] can no longer give [ErrWithdrawal].
	Leaving func()
}

// A Stage is how far a task has come.
type Stage int32

const (
	Waiting Stage = iota
	Running
	Delivering
	Finished
)

var steps = monitor.NewSteps("hospital")
