package prover

import (
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// These estimate the steps that a [proving.Work] leaves out, for the watchdog.
const toAdmitSmall, toAdmitAny, toPrepare = 500 * time.Millisecond, 15 * time.Second, 2 * time.Second

// A Proof is one model on one set, in a prover. Call Commit, Begin, and then Stage for each of the stages.
// One goroutine at a time may do so, and one other may call Pause and Resume. It is closed by any context that ends during a step.
type Proof struct {
	// Bytes is [proving.Model.ProverBytes].
	Bytes int

	sampling         *wire.Sampling // the tally's, for which it has the work
	work             []byte
	process          *Process
	set              *recordset.Set
	resultsBytes     int // of that
	conn             *ww.Conn
	patience         time.Duration // multiplies the limit of each step
	paused, isClosed atomic.Bool
}

// An Admission is a request to compile a tally's model.
type Admission struct {
	Spec  *wire.ChallengeSpec
	Tally *wire.Tally
	File  []byte
	// Step is the form of a step of a centred round. Its file has the finalists' [recordset.Bins].
	Step *form.Form
	// With OnlySmall, any other circuit gives [proving.ErrLarge].
	OnlySmall bool
	// Losses is how many provers have been lost with this model. Each doubles the time that its steps may take, so a wrong estimate only costs time.
	Losses int
}

// Admit repeats the members' admission, which the hospital does not take on trust. The proof must be closed.
func (p *Process) Admit(ctx context.Context, set *recordset.Set, a Admission) (*Proof, error) {
	if err := p.Give(set); err != nil {
		return nil, err
	}
	copied, err := set.Copy()
	if err != nil {
		return nil, err
	}
	f, err := p.open(a.Losses)
	if err != nil {
		return nil, err
	}
	estimate := toAdmitAny
	if a.OnlySmall {
		estimate = toAdmitSmall
	}
	request := &ww.Admit{Set: copied.Id, Spec: a.Spec, Tally: a.Tally, OnlySmall: a.OnlySmall}
	resultsBytes := set.ResultsBytes()
	if a.Step != nil {
		request.Step, request.Finalists, resultsBytes = ww.FormOf(a.Step), lists.Map(a.Step.Finalists, withoutOutcome), 2*len(a.File)
	}
	answer, work, err := f.ask(ctx, &ww.Message{Is: &ww.Message_Admit{Admit: request}}, a.File, 1, estimate)
	if answer.GetFailure().GetIsLarge() {
		err = proving.ErrLarge
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	f.sampling, f.work = a.Tally.Sampling, work
	f.set, f.resultsBytes, f.Bytes = set, resultsBytes, int(min(answer.GetProverBytes(), MostBytes))
	return f, nil
}

// Count runs a model. It is for an audit, whose time nobody outside sees.
func (s *Shared) Count(ctx context.Context, set *recordset.Set, form *form.Form, file []byte) (*recordset.Results, error) {
	p, err := s.Get()
	if err != nil {
		return nil, err
	}
	f, err := p.Admit(ctx, set, Admission{Spec: form.Spec, Tally: form.Tally, File: file, Losses: mostDoublings})
	if err != nil {
		return nil, err
	}
	defer f.Close()
	results, _, err := f.Run(ctx, form, s.Cores, time.Minute)
	return results, err
}

// Run is [Proof.Commit] for a model that is not to be proved. It returns the results, and the commitment itself.
func (f *Proof) Run(ctx context.Context, form *form.Form, cores int, estimate time.Duration) (_ *recordset.Results, commitment []byte, _ error) {
	request := &ww.Commit{Form: ww.FormOf(form), Cores: uint32(cores), WithResults: true}
	_, encoded, err := f.ask(ctx, &ww.Message{Is: &ww.Message_Commit{Commit: request}}, nil, cores, estimate+toAdmitSmall)
	if err != nil {
		return nil, nil, err
	}
	return recordset.ParseResults(encoded)
}

const mostDoublings = 10

func (p *Process) open(losses int) (*Proof, error) {
	defer p.watch.over(&call{cores: 1, limit: time.Hour})()
	p.mu.Lock()
	defer p.mu.Unlock()
	conn, err := p.converse()
	return &Proof{process: p, conn: conn, patience: 1 << min(losses, mostDoublings)}, err
}

// Rehearse times a proof on made-up records. It returns the processor time for an estimate of one second: of proving, and of running an integer model.
func (p *Process) Rehearse(ctx context.Context) (proving, evaluating time.Duration, _ error) {
	f, err := p.open(0)
	if err != nil {
		return 0, 0, err
	}
	defer f.Close()
	answer, _, err := f.ask(ctx, &ww.Message{Is: &ww.Message_Rehearse{Rehearse: new(ww.Empty)}}, nil, 1, toPrepare)
	return time.Duration(answer.GetSpeed().GetProvingNs()), time.Duration(answer.GetSpeed().GetEvaluatingNs()), err
}

// ask waits for a step that should take one core so long.
func (f *Proof) ask(ctx context.Context, request *ww.Message, follows []byte, cores int, estimate time.Duration) (*ww.Message, []byte, error) {
	defer runtime.KeepAlive(f.set)
	defer f.process.watch.over(&call{cores: max(cores, 1), limit: (allowance + timesEstimate*estimate) * f.patience, paused: &f.paused})()
	defer context.AfterFunc(ctx, f.Close)()
	answer, result, err := exchange(f.conn, request, follows, f.resultsBytes)
	switch {
	case ctx.Err() != nil:
		return nil, nil, ctx.Err()
	case err == errHungUp && f.isClosed.Load():
		return nil, nil, errors.New("the proof is closed")
	case err == errHungUp:
		return nil, nil, f.process.lose(err)
	}
	return answer, result, err
}

// Work is [proving.Model.Work], with a form's strides.
func (f *Proof) Work(ctx context.Context, form *form.Form) (work modelprover.Work, err error) {
	encoded := f.work
	if form.Tally.Sampling != f.sampling {
		_, encoded, err = f.ask(ctx, &ww.Message{Is: &ww.Message_Estimate{Estimate: ww.FormOf(form)}}, nil, 1, toAdmitSmall)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &work)
	}
	return work, err
}

// Commit is [proving.TestSet.Commit]. Only a test's lying hospital has a falsifyEvery other than 0.
func (f *Proof) Commit(ctx context.Context, form *form.Form, cores int, estimate time.Duration, falsifyEvery int) (digest []byte, _ error) {
	request := &ww.Commit{Form: ww.FormOf(form), Cores: uint32(cores), FalsifyEvery: uint32(falsifyEvery)}
	answer, _, err := f.ask(ctx, &ww.Message{Is: &ww.Message_Commit{Commit: request}}, nil, cores, estimate+toAdmitSmall)
	return answer.GetDigest(), err
}

// Begin takes the arguments of [proving.Results.Prove]. The form may be newer than the commitment's.
// It returns once the tables are made, which the prover starts on as soon as it has committed.
func (f *Proof) Begin(ctx context.Context, form *form.Form, sample coin.Value, seed [32]byte) error {
	request := &ww.Prove{Form: ww.FormOf(form), Coin: sample[:], Seed: seed[:]}
	_, _, err := f.ask(ctx, &ww.Message{Is: &ww.Message_Prove{Prove: request}}, nil, 1, toPrepare)
	return err
}

// Stage runs the next stage. The last returns the results and their proof.
func (f *Proof) Stage(ctx context.Context, cores int, estimate time.Duration) (_ *recordset.Results, proof []byte, _ error) {
	_, encoded, err := f.ask(ctx, &ww.Message{Is: &ww.Message_Stage{Stage: uint32(cores)}}, nil, cores, estimate)
	if err != nil || len(encoded) == 0 {
		return nil, nil, err
	}
	results, proof, err := recordset.ParseResults(encoded)
	return results, slices.Clone(proof), err // since it outlasts the results
}

// Pause takes the proof off the cores until Resume. It keeps its memory and its work.
func (f *Proof) Pause() {
	f.tellPaused(true)
	f.paused.Store(true)
}

// Resume ends a pause.
func (f *Proof) Resume() {
	f.paused.Store(false)
	f.tellPaused(false)
}

func (f *Proof) tellPaused(paused bool) {
	defer f.process.watch.over(&call{cores: 1, limit: time.Hour})()
	_ = f.conn.Send(&ww.Message{Is: &ww.Message_Paused{Paused: paused}}, nil) // the step finds out
}

// Close ends the proof's work. It may be called again.
func (f *Proof) Close() {
	f.isClosed.Store(true)
	f.conn.Close()
}
