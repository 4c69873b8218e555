package ledger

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
	rosters          = newTable[wire.Roster]("roster")
	reconfigurations = newTable[wire.Reconfiguration]("reconfiguration")
	handovers        = newTable[wire.Handover]("handover/") // by the epoch of the roster that it ends
	exposures        = newTable[wire.Exposure]("exposure/") // by the member's id
	directories      = newTable[wire.Directory]("directory")
	restores         = newTable[wire.Restores]("restores")
	bases            = newTable[wire.Checkpoint]("base")
	oldScores        = newTable[wire.OldScores]("old-scores")
	agendas          = newTable[wire.Agenda]("agenda")
	ceremonies       = newTable[wire.Ceremony]("ceremony/")       // by number
	sealedShares     = newTable[wire.SealedShares]("sealed/")     // by ceremony and dealer
	keys             = newTable[wire.CollectiveKey]("key/")       // by epoch
	parties          = newTable[wire.Party]("party/")             // by public key
	ballots          = newTable[wire.Ballot]("ballot/")           // by the motion's id
	backlogs         = newTable[wire.Backlog]("backlog/")         // by the member's id
	allowances       = newTable[wire.Allowance]("allowance/")     // by public key, or by a member's and then a team's
	sequences        = newTable[wire.Sequence]("sequence/")       // by public key and subject
	hospitals        = newTable[wire.Hospital]("hospital/")       // by name
	teams            = newTable[wire.Team]("team/")               // by name
	codes            = newTable[wire.Code]("code/")               // by public key
	trustFiles       = newTable[wire.TrustFile]("trust/")         // by hash
	challenges       = newTable[wire.Challenge]("challenge/")     // by name
	panels           = newTable[wire.Panel]("panel/")             // by name
	enrolments       = newTable[wire.Enrolment]("enrolment/")     // by panel and hospital
	submissions      = newTable[wire.Number]("submission/")       // by id
	tallies          = newTable[wire.Tally]("tally/")             // by number
	progresses       = newTable[wire.Progress]("progress/")       // by the tally's number
	commitments      = newTable[wire.Commitments]("commitments/") // by the tally's number
	queued           = newTable[wire.Queued]("queued/")           // by the tally's number
	queuedBest       = newTable[wire.Queued]("queued-best/")      // likewise
	queuedProbes     = newTable[wire.Queued]("queued-probe/")     // likewise
	cohortBests      = newTable[wire.CohortBests]("bests/")       // by panel and team
	standings        = newTable[wire.StandingCohort]("standing/") // by panel
	jobs             = newTable[wire.Job]("job/")                 // by id
	consents         = newTable[wire.Consent]("consent/")         // by panel and hospital
	accounts         = newTable[wire.Account]("account/")         // by panel
	finals           = newTable[wire.Final]("final/")             // by challenge
	sampleParts      = newTable[wire.SamplePart]("sample/")       // by challenge and index
	boards           = newTable[wire.Board]("board/")             // by challenge, or by the panel of its final
	rows             = newTable[wire.Row]("row/")                 // by board and number, from 0
	lies             = newTable[wire.Lie]("lie/")                 // by number, from 1

	features        = newTable[wire.FeatureCommitments]("features/") // by panel and hospital
	sharedHistories = newTable[wire.Panel]("history/")               // by the first challenge's panel
)

// IsProgress reports whether a record's key is that of the vouching on a tally. Such a record changes
// with most blocks, and never alone decides a stage.
func IsProgress(key string) bool { return strings.HasPrefix(key, progresses.prefix) }

// EnrolledOn returns the panel, if a key is that of a hospital's enrolment or feature commitments, and otherwise "". Such a record never changes.
func EnrolledOn(key string) string {
	for _, prefix := range []string{enrolments.prefix, features.prefix} {
		if id, isEnrolled := strings.CutPrefix(key, prefix); isEnrolled {
			return id[:max(strings.LastIndex(id, "/"), 0)]
		}
	}
	return ""
}

// only is the id in a table that has one record.
const only = ""

func numberID[N uint32 | uint64](n N) string { return strconv.FormatUint(uint64(n), 10) }
func bytesID(b []byte) string                { return hex.EncodeToString(b) }
func pairID(a, b string) string              { return a + "/" + b }

type table[T any, P wire.Pointer[T]] struct{ prefix string }

func newTable[T any, P wire.Pointer[T]](prefix string) table[T, P] { return table[T, P]{prefix} }

// get returns a record, or nil. The view keeps it, and a block writes back whatever is changed in it.
func (t table[T, P]) get(v *View, id string) P {
	m, _ := t.load(v, id).message.(P)
	return m
}

// edit is get, but makes an empty record where there is none.
func (t table[T, P]) edit(v *View, id string) P {
	if t.get(v, id) == nil {
		t.put(v, id, new(T))
	}
	return t.get(v, id)
}

// must is get, for a record that another record names.
func (t table[T, P]) must(v *View, id string) P {
	m := t.get(v, id)
	if m == nil {
		panic(readFailure{fmt.Errorf("the ledger's state lacks %s%s", t.prefix, id)})
	}
	return m
}

func (t table[T, P]) put(v *View, id string, m P) { t.load(v, id).message = m }

func (t table[T, P]) remove(v *View, id string) { t.load(v, id).message = nil }

func (t table[T, P]) load(v *View, id string) *record {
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
		panic(readFailure{fmt.Errorf("reading %s: %w", key, err)})
	}
	v.records[key] = r
	return r
}

type record struct {
	stored  []byte
	message proto.Message // nil if there is none
}

// changes returns a write for each record that differs from what is stored.
// An empty record is stored as none. The order is arbitrary, and the tree's root ignores it.
func (v *View) changes() []merkle.Write {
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

// readFailure carries a store's error up to the package's edge, so that the rules can be read
// without an error check after every look-up. Each exported function defers catch.
type readFailure struct{ error }

func catch(err *error) {
	switch failure := recover().(type) {
	case nil:
	case readFailure:
		*err = failure.error
	default:
		panic(failure)
	}
}

// rethrow is for rules that call an exported method. It passes a refusal on, and turns any
// other error back into a failure of the store, which must never become an entry's verdict.
func rethrow(err error) error {
	if err != nil && wire.ReasonOf(err) == wire.Reason_REASON_UNSPECIFIED {
		panic(readFailure{err})
	}
	return err
}
