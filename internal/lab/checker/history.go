package checker

import (
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A History is all that is known of one run.
type History struct {
	Genesis      *wire.Genesis
	Consortium   []byte
	LaterRosters []Roster // by epoch, from 1
	Start, End   time.Time
	Schedule     Schedule

	Calls []Call
	Jobs  []JobCall
	// Borrowed is the submission that the checker's team signed for another team's large model, whose file it never sent.
	Borrowed string
	// Shown has each different score that package client accepted.
	Shown []Shown
	// WithoutCoin has, for each submission whose receipt was read, the places in its cohort of the reports that did without their coin.
	WithoutCoin map[string][]int
	// Ledger is nil if no member would give it.
	Ledger *Ledger
	// Clear has, for a few submissions, each hospital's counts as worked out in the clear.
	Clear map[string]map[string][]uint64
	// Findings are the breaches that were plain as soon as they were met.
	Findings []Finding
}

// LiesRecorded returns how many lies the ledger holds.
func (h *History) LiesRecorded() int {
	if h.Ledger == nil {
		return 0
	}
	return len(h.Ledger.Lies)
}

// A Kind is what a call asks for.
type Kind string

// The kinds of call.
const (
	Submit  Kind = "a submission"
	Status  Kind = "a status"
	Board   Kind = "a board"
	Quota   Kind = "a quota"
	Receipt Kind = "a receipt"
)

// AnyMember stands for the member of a call made through package client, which chooses its own.
const AnyMember = "a client"

// A Call is one request and its answer.
type Call struct {
	Kind   Kind
	Member string
	// Returned is zero if the call got no answer, and so may or may not have taken effect.
	Sent, Returned time.Time

	// What it was about. A status is asked for by Submission, which is an id in hex, or by Number.
	Submission, Team, Challenge string
	Number                      uint64
	// MustRefuse is the reason for which a submission has to be refused, if there is one.
	MustRefuse wire.Reason
	// Model is the kind and size of what was submitted.
	Model workload.Model
	// Nudged means that one of its weights was then changed.
	Nudged bool

	Refused wire.Reason
	// Flaw says why the answer proves nothing.
	Flaw string
	// Height is that of the answer, or 0 if it is not known. Package client does not show Checkpoint.
	Height     uint64
	Checkpoint *wire.Checkpoint
	// Tally is nil if there was none. Through package client, it has only its number and saved height.
	Tally *wire.Tally
	Board *wire.Board
	Used  int
	// Scored is when the team that made a submission held its checked receipt.
	Scored time.Time
}

// answered reports whether the call has an answer that rests on a state proof.
func (c *Call) answered() bool { return !c.Returned.IsZero() && c.Flaw == "" && c.Refused == 0 }

// Shown is a score as a client showed it.
type Shown struct {
	Submission      string
	Hospitals       []string
	Counts          []uint64
	InferenceProved bool
	// Exact and Misreported are what it said of that proof.
	Exact       bool
	Misreported uint64
}

// A Ledger is the ledger as it stood at one checkpoint after the run.
type Ledger struct {
	Top     *wire.Checkpoint
	Blocks  []*wire.Block // from height 1
	Tallies []*wire.Tally // from number 1, rounds of training among them
	Lies    []*wire.Lie
	// Handovers has the height of each.
	Handovers []uint64
	// Panels are by name.
	Panels map[string]*Panel
	// Jobs are by id, and may be as they stood after the top.
	Jobs map[string]*wire.Job
}

// A Panel is the ledger's records of one use of the hospitals' records: a challenge's tests, or its training.
type Panel struct {
	Name  string
	Spec  *wire.ChallengeSpec
	Seats []*wire.Seat
	// First is the first panel on the same records, if this is a later one.
	First *Panel
	// Patched is whether the ledger says that its cohorts cut across cells. It only selects the checks.
	Patched bool
	Rows    [][]byte // a test panel's board, which may go on beyond the ledger's top

	RowsHeight uint64 // at which the rows were read
	// Bases are a test panel's, from epoch 1.
	Bases []*wire.Base

	keptOut map[uint32][]string // by epoch, the hospitals that its base lacks for an absence of their own
}

// A Finding is one breach of a promise.
type Finding struct {
	Promise  Promise `json:"promise"`
	Evidence string  `json:"evidence"`
}

func (f Finding) String() string { return fmt.Sprintf("promise %d: %s", f.Promise, f.Evidence) }

// A Promise is a number in docs/promises.md.
type Promise int

// The promises that this package guards.
const (
	SavedByQuorum Promise = iota + 1
	NeverLost
	OneOrder
	ExactSum
	ValidProofs
	AtLeastK
	PublishesWhileUp
	WaitsWhileDown
	ScoresStay
	TwentyADay
	NoPlaintext
	NoSubtraction
	NoEarlyShare
	HealthyKeepPlace
	NeverBackInTime
	TrueRefusals
	OnlyWhatWasSent
	LiesOnRecord
	MembersComeBack
	BacklogClears
	FreshRandomness
	NoCrash
	ProvedAsSaid
	TrueCounts
	RebuildsFirst
	JobsGoOn
)

// The promises about noise, samples, bins, second scores, shared records, large models and changes of members, which it guards too.
const (
	NoiseAsSaid        Promise = 82
	FreshCoin          Promise = 83
	BudgetHolds        Promise = 85
	FreshNoise         Promise = 88
	SampleAsSaid       Promise = 90
	OneCoin            Promise = 91
	RescoredOnce       Promise = 110
	RankedTogether     Promise = 61
	NarrowIsLastResort Promise = 37
	OwnBins            Promise = 112
	RescoredSoon       Promise = 114
	OneHistory         Promise = 220
	OwnFile            Promise = 222
	MembersChange      Promise = 480
)
