// Package jobreceipt checks the evidence for a trained model, offline, against the trust file alone.
//
// A job's receipt is a stream: proof of the job's record, then a receipt for each finished round.
// [Verify] checks a file. A client that fetches the parts checks them with a [Replay], and writes
// them with [WriteHead] and [WritePart]. Either way the model file is written afresh from the
// replayed weights, so its bytes rest on nothing else.
package jobreceipt

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/export"
	v1 "github.com/tallyboard/tallyboard/internal/eval/export/v1"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// NotProved lists what a job's receipt does not prove. Show it wherever a trained model is handed over.
var NotProved = []string{
	"That each hospital really computed its update from its records: it could report one that is within bounds but false.",
	"That each hospital added its noise. Epsilon holds for a round if at least the challenge's minimum of hospitals did, and kept it secret. One that sends other noise can widen it, though not aim it.",
	"That the enrolled records are real patients, or rightly labelled.",
	"That nobody colluded: as many members as it takes to decrypt a sum can together decrypt any report, without its noise.",
	"That the rule against subtraction held over other jobs; \"tallyboard audit\" checks that.",
}

// Trained is what a good receipt for a training job shows.
type Trained struct {
	Job       string `json:"job"`
	Challenge string `json:"challenge"`
	Team      string `json:"team"`
	Title     string `json:"title,omitempty"`
	// Rounds is how many of the planned ones are in the model, not counting round 0.
	Rounds     uint32 `json:"rounds"`
	Planned    uint32 `json:"planned_rounds"`
	Stopped    string `json:"stopped,omitempty"`
	Parameters int    `json:"parameters"`
	// Hospitals are those in any of the rounds, and Records are theirs.
	Hospitals []string `json:"hospitals"`
	Records   uint64   `json:"records"`
	// Epsilon is that of all the planned rounds. It is nil for a job without noise.
	Epsilon *float64 `json:"epsilon"`
	Delta   float64  `json:"delta,omitempty"`

	Model     []byte  `json:"-"` // the ONNX file
	ModelHash string  `json:"model_sha256"`
	Weights   []int64 `json:"-"`
	// LogitsDividedBy is 0 unless the weights are so large that the file had to divide its logits, to be proved.
	LogitsDividedBy int `json:"logits_divided_by,omitempty"`
	// LogitsMultipliedBy is 0 unless the scores vary so little that the file had to multiply them, to be proved.
	LogitsMultipliedBy int `json:"logits_multiplied_by,omitempty"`

	Steps     []receipt.Step `json:"steps"`
	NotProved []string       `json:"not_proved"`
}

// CheckFile adds the step that a file, which has this name, is the trained model. Its error is a [*receipt.Failure].
func (t *Trained) CheckFile(name string, model []byte) error {
	if !bytes.Equal(model, t.Model) {
		return &receipt.Failure{Passed: t.Steps, Step: "file", Err: fmt.Errorf("%s is not the model that follows from these rounds", name)}
	}
	t.Steps = append(t.Steps, receipt.Step{Name: "file", Detail: name + " is that model, byte for byte"})
	return nil
}

// A Replay checks a job's receipt one round at a time, and keeps only the weights between them.
// Call [Replay.Round] for as long as [Replay.Next] names one, and then [Replay.Finish].
// Every error is a [*receipt.Failure]. It is for one goroutine.
type Replay struct {
	rounds *receipt.Verifier
	*state.Training
	roster uint32 // the epoch of those who signed the head
	round  uint32
	state  training.State
	seats  map[uint32]bool
	passed []receipt.Step
}

// NewReplay checks the head of a job's receipt, an encoded wire.JobReceipt.
func NewReplay(trust *identity.Trust, head []byte) (*Replay, error) {
	r := &Replay{rounds: receipt.NewVerifier(trust), seats: map[uint32]bool{}}
	detail, err := r.readHead(trust, head)
	if err != nil {
		return nil, r.fail("job", err)
	}
	r.passed = []receipt.Step{{Name: "job", Detail: detail}}
	if caution := receipt.HandedOver(trust, r.roster); caution != nil {
		r.passed = append(r.passed, *caution)
	}
	return r, nil
}

func (r *Replay) readHead(trust *identity.Trust, data []byte) (string, error) {
	head, err := wire.Decode[wire.JobReceipt](data)
	if err != nil {
		return "", err
	}
	at, stored, err := checkpoint.NewVerifier(trust).Standalone(head.StateProof)
	if err != nil {
		return "", err
	}
	r.Training, err = state.NewView(at, stored).Training(head.Job)
	if err != nil {
		return "", err
	}
	if !bytes.Equal(r.Job.Id, head.Job) || !bytes.Equal(head.Job, state.JobID(trust.ID, r.Job.Author, r.Job.Spec)) || r.Starter.Card.GetName() != r.Job.Team {
		return "", errors.New("the job's id is not that of its team and its terms")
	}
	r.roster = at.Roster
	if r.Job.Finished == 0 {
		return "", errors.New("this job has no weights, since not even its round 0 has finished")
	}
	return fmt.Sprintf("a quorum of %s signed the checkpoint at height %d, which holds the job that %s started at height %d",
		trust.Genesis.Name, at.Height, r.Job.Team, r.Job.Started.Height), nil
}

// Next returns the number of the tally whose receipt comes next, if one does.
func (r *Replay) Next() (tally uint64, more bool) {
	if r.round == r.Job.Finished {
		return 0, false
	}
	return r.Job.Tallies[r.round], true
}

// NextID returns the id that that tally must have.
func (r *Replay) NextID() []byte { return state.RoundID(r.Job.Id, r.round, r.state.Weights) }

// Round checks the next round's receipt in full, and takes its sum into the weights.
// After an error it can be called again, with another.
func (r *Replay) Round(data []byte) error {
	checked, err := r.rounds.VerifyRound(data, r.roster, r.Training, r.round, r.state.Weights)
	if failed, ok := errors.AsType[*receipt.Failure](err); ok {
		return r.fail(fmt.Sprintf("round %d, %s", r.round, failed.Step), failed.Err)
	}
	next, err := r.Plan.Advance(r.state, r.round, checked.Tally.Result.Counts, checked.Records)
	if err != nil {
		return r.fail("weights", err)
	}
	if checked.Caution != nil && !slices.Contains(r.passed, *checked.Caution) {
		r.passed = append(r.passed, *checked.Caution)
	}
	for _, seat := range checked.Tally.Seal.Cohort {
		r.seats[seat] = r.round > 0
	}
	r.state, r.round = next, r.round+1
	return nil
}

func (r *Replay) fail(step string, err error) error {
	return &receipt.Failure{Passed: r.passed, Step: step, Err: err}
}

// Finish returns the model that follows from the rounds.
func (r *Replay) Finish() (*Trained, error) {
	job := r.Job
	if _, more := r.Next(); more || !slices.Equal(r.state.Weights, job.Weights) {
		return nil, r.fail("weights", errors.New("the rounds do not lead to the weights on the ledger"))
	}
	model, divisor := export.ONNX(r.Plan, r.Spec, r.state.Weights), 1.0
	if job.IntegerModels <= 1 {
		model, divisor = v1.ONNX(r.Plan, r.Spec, r.state.Weights)
	}
	t := &Trained{
		Job: hex.EncodeToString(job.Id), Challenge: job.Spec.Challenge, Team: job.Team, Title: job.Spec.Title,
		Rounds: job.Finished - 1, Planned: job.Spec.Rounds, Stopped: state.WhyStopped(job), Parameters: r.Plan.Parameters,
		Delta: job.Spec.Delta, Model: model, ModelHash: hex.EncodeToString(wire.Hash(model)), Weights: r.state.Weights,
		Hospitals: []string{}, NotProved: NotProved,
	}
	written := "from the last weights"
	switch {
	case divisor > 1:
		t.LogitsDividedBy = int(divisor)
		written += fmt.Sprintf(", with its logits divided by %d", t.LogitsDividedBy)
	case divisor < 1:
		t.LogitsMultipliedBy = int(1 / divisor)
		written += fmt.Sprintf(", with its logits multiplied by %d", t.LogitsMultipliedBy)
	}
	if !r.Plan.Exact() {
		t.Epsilon = new(privacy.Epsilon(r.Plan.Cost(), job.Spec.Delta))
	}
	for number, seat := range r.Panel.Seats {
		if r.seats[uint32(number)] {
			t.Hospitals, t.Records = append(t.Hospitals, seat.Hospital), t.Records+seat.Records
		}
	}
	t.Steps = append(r.passed,
		receipt.Step{Name: "rounds", Detail: fmt.Sprintf("in each of the %d rounds and in round 0, the key came from the recorded key generation, a cohort of at least %d hospitals was sealed, each signed its report and proved it within bounds, and the published counts are the plaintext of their sum, with the signs of any noise picked by the members' coin",
			t.Rounds, r.Spec.MinHospitals)},
		receipt.Step{Name: "weights", Detail: "the first weights follow from the lots that hospitals drew in round 0, and each step from them was computed again here"},
		receipt.Step{Name: "model", Detail: "the model file was written here " + written + ", and has the SHA-256 " + t.ModelHash},
	)
	return t, nil
}
