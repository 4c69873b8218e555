package state

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The state is a map from a table's prefix and an id to an encoded message.
var (
	Rosters          = newTable[wire.Roster]("roster")
	Reconfigurations = newTable[wire.Reconfiguration]("reconfiguration")
	Handovers        = newTable[wire.Handover]("handover/") // by the epoch of the roster that it ends
	Exposures        = newTable[wire.Exposure]("exposure/") // by the member's id
	Directories      = newTable[wire.Directory]("directory")
	Restores         = newTable[wire.Restores]("restores")
	Bases            = newTable[wire.Checkpoint]("base")
	OldScores        = newTable[wire.OldScores]("old-scores")
	Agendas          = newTable[wire.Agenda]("agenda")
	Ceremonies       = newTable[wire.Ceremony]("ceremony/")       // by number
	SealedShares     = newTable[wire.SealedShares]("sealed/")     // by ceremony and dealer
	Keys             = newTable[wire.CollectiveKey]("key/")       // by epoch
	Parties          = newTable[wire.Party]("party/")             // by public key
	Ballots          = newTable[wire.Ballot]("ballot/")           // by the motion's id
	Backlogs         = newTable[wire.Backlog]("backlog/")         // by the member's id
	Allowances       = newTable[wire.Allowance]("allowance/")     // by public key, or by a member's and then a team's
	Sequences        = newTable[wire.Sequence]("sequence/")       // by public key and subject
	Hospitals        = newTable[wire.Hospital]("hospital/")       // by name
	Teams            = newTable[wire.Team]("team/")               // by name
	Codes            = newTable[wire.Code]("code/")               // by public key
	TrustFiles       = newTable[wire.TrustFile]("trust/")         // by hash
	Challenges       = newTable[wire.Challenge]("challenge/")     // by name
	Panels           = newTable[wire.Panel]("panel/")             // by name
	Enrolments       = newTable[wire.Enrolment]("enrolment/")     // by panel and hospital
	Submissions      = newTable[wire.Number]("submission/")       // by id
	Alikes           = newTable[wire.Alike]("alike/")             // by team and likeness
	Tallies          = newTable[wire.Tally]("tally/")             // by number
	Progresses       = newTable[wire.Progress]("progress/")       // by the tally's number
	Commitments      = newTable[wire.Commitments]("commitments/") // by the tally's number
	Contenders       = newTable[wire.Contender]("bests/")         // by panel and team
	Turns            = newTable[wire.Turns]("turns/")             // by panel
	Epochs           = newTable[wire.Epochs]("epochs/")           // by panel
	EpochBases       = newTable[wire.Base]("epoch/")              // by panel and epoch
	Jobs             = newTable[wire.Job]("job/")                 // by id
	Consents         = newTable[wire.Consent]("consent/")         // by panel and hospital
	Accounts         = newTable[wire.Account]("account/")         // by panel
	Finals           = newTable[wire.Final]("final/")             // by challenge
	SampleParts      = newTable[wire.SamplePart]("sample/")       // by challenge and index
	Boards           = newTable[wire.Board]("board/")             // by challenge, or by the panel of its final
	Rows             = newTable[wire.Row]("row/")                 // by board and number, from 0
	Lies             = newTable[wire.Lie]("lie/")                 // by number, from 1

	Features        = newTable[wire.FeatureCommitments]("features/") // by panel and hospital
	SharedHistories = newTable[wire.Panel]("history/")               // by the first challenge's panel

	// Only the migration reads these, and it empties them.
	Standings    = newTable[wire.StandingCohort]("standing/") // by panel
	Queued       = newTable[wire.Queued]("queued/")           // by the tally's number
	QueuedBest   = newTable[wire.Queued]("queued-best/")      // likewise
	QueuedProbes = newTable[wire.Queued]("queued-probe/")     // likewise
)

// IsProgress reports whether a record's key is that of the vouching on a tally. Such a record changes
// with most blocks, and never alone decides a stage.
func IsProgress(key string) bool { return strings.HasPrefix(key, Progresses.prefix) }

// EnrolledOn returns the panel, if a key is that of a hospital's enrolment or feature commitments, and otherwise "". Such a record never changes.
func EnrolledOn(key string) string {
	for _, prefix := range []string{Enrolments.prefix, Features.prefix} {
		if id, isEnrolled := strings.CutPrefix(key, prefix); isEnrolled {
			return id[:max(strings.LastIndex(id, "/"), 0)]
		}
	}
	return ""
}

// Only is the id in a table that has one record.
const Only = ""

// NumberID returns the id of a record that goes by a number.
func NumberID[N uint32 | uint64](n N) string { return strconv.FormatUint(uint64(n), 10) }

// BytesID returns the id of a record that goes by a key or a hash.
func BytesID(b []byte) string { return hex.EncodeToString(b) }

// PairID returns the id of a record that goes by two others.
func PairID(a, b string) string { return a + "/" + b }

// A Table is the records under one prefix. Only the rules change them.
type Table[T any, P wire.Pointer[T]] struct{ prefix string }

func newTable[T any, P wire.Pointer[T]](prefix string) Table[T, P] { return Table[T, P]{prefix} }

// Get returns a record, or nil. The view keeps it, and a block writes back whatever is changed in it.
func (t Table[T, P]) Get(v Viewer, id string) P {
	m, _ := t.load(v.view(), id).message.(P)
	return m
}

// Edit is Get, but makes an empty record where there is none.
func (t Table[T, P]) Edit(v Viewer, id string) P {
	if t.Get(v, id) == nil {
		t.Put(v, id, new(T))
	}
	return t.Get(v, id)
}

// Must is Get, for a record that another record names.
func (t Table[T, P]) Must(v Viewer, id string) P {
	m := t.Get(v, id)
	if m == nil {
		panic(ReadFailure{fmt.Errorf("the ledger's state lacks %s%s", t.prefix, id)})
	}
	return m
}

// Put replaces a record.
func (t Table[T, P]) Put(v Viewer, id string, m P) { t.load(v.view(), id).message = m }

// Remove deletes a record.
func (t Table[T, P]) Remove(v Viewer, id string) { t.load(v.view(), id).message = nil }

func (t Table[T, P]) load(v *View, id string) *record {
	var room [96]byte // a block looks the same records up thousands of times, which then allocates nothing
	if r, ok := v.records[string(append(append(room[:0], t.prefix...), id...))]; ok {
		return r
	}
	key := t.prefix + id
	if v.under != nil {
		r := new(record)
		if m := t.load(v.under, id).message; m != nil {
			r.message = proto.Clone(m)
		}
		v.records[key] = r
		return r
	}
	stored, err := v.state.Get([]byte(key))
	r := &record{stored: stored}
	if err == nil && stored != nil {
		r.message = P(new(T))
		err = proto.Unmarshal(stored, r.message)
	}
	if err != nil {
		panic(ReadFailure{fmt.Errorf("reading %s: %w", key, err)})
	}
	v.records[key] = r
	return r
}

type record struct {
	stored  []byte
	message proto.Message // nil if there is none
}

// Changes returns a write for each record that differs from what is stored.
// An empty record is stored as none. The order is arbitrary, and the tree's root ignores it.
func (v *View) Changes() []merkle.Write {
	var writes []merkle.Write
	for key, r := range v.records {
		var value []byte
		if r.message != nil {
			value = wire.Encode(r.message)
		}
		if string(value) == string(r.stored) {
			continue
		}
		if len(value) == 0 {
			value = nil
		}
		writes = append(writes, merkle.Write{Key: []byte(key), Value: value})
	}
	return writes
}

// ReadFailure carries a store's error up to the package's edge, so that the rules can be read
// without an error check after every look-up. Each exported function defers [Catch].
type ReadFailure struct{ error }

// Fail ends a reading of a state that is broken, with an error for [Catch].
func Fail(err error) { panic(ReadFailure{err}) }

// Catch is deferred by whatever uses a [Table], and turns a failure to read into its error.
func Catch(err *error) {
	switch failure := recover().(type) {
	case nil:
	case ReadFailure:
		*err = failure.error
	default:
		panic(failure)
	}
}

// Rethrow is for rules that call an exported method. It passes a refusal on, and turns any
// other error back into a failure of the store, which must never become an entry's verdict.
func Rethrow(err error) error {
	if err != nil && wire.ReasonOf(err) == wire.Reason_REASON_UNSPECIFIED {
		Fail(err)
	}
	return err
}
