package recordset

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// Results are what a model made of every enrolled record, withdrawn or not. They are as secret as the records.
//
// Whoever runs or proves a model never knows who has withdrawn. The node takes those off last of all, so a withdrawal starts no run again.
// Anyone could see that from how late the report came.
type Results struct {
	Counts   []uint64 // of a report from which nobody has withdrawn
	Outcomes []uint16
	Integers []uint32 // see [counts.Layout.Integers]
}

// ResultsBytes returns about the most that a model's results on the set take.
func (s *Set) ResultsBytes() int {
	const inAPair = 4 // times as many integers
	return 2*len(s.kinds) + 4*inAPair*s.Records.Len()*form.Layout(s.Spec).TotalsInPart()
}

func (r *Results) arrays() []array {
	return []array{arrayOf(&r.Counts), arrayOf(&r.Integers), arrayOf(&r.Outcomes)} // the widest first, so that each is aligned
}

// Parts returns what [ParseResults] takes, one after the other. Their size shows nothing of the records.
func (r *Results) Parts() [][]byte {
	parts := [][]byte{nil}
	for _, a := range r.arrays() {
		parts[0] = binary.LittleEndian.AppendUint64(parts[0], uint64(len(a.bytes)))
		parts = append(parts, a.bytes)
	}
	return parts
}

var errBadResults = errors.New("a model's results are cut short")

// ParseResults returns the results with which b starts, in its memory, and what follows them.
func ParseResults(b []byte) (_ *Results, rest []byte, _ error) {
	r := new(Results)
	arrays := r.arrays()
	if len(b) < 8*len(arrays) {
		return nil, nil, errBadResults
	}
	rest = b[8*len(arrays):]
	for i, a := range arrays {
		size := binary.LittleEndian.Uint64(b[8*i:])
		if size > uint64(len(rest)) || size%(8>>i) != 0 {
			return nil, nil, errBadResults
		}
		if size > 0 {
			a.replace(rest[:size])
		}
		rest = rest[size:]
	}
	return r, rest, nil
}

// Count runs m. It is for an audit, whose time nobody outside sees.
func (s *Set) Count(ctx context.Context, pool *sandbox.Pool, m Subject, cores int) (results *Results, _ error) {
	defer s.Read()()
	for _, run := range m.Runs() {
		judge := s.Records.NewJudge()
		predictions, err := pool.RunJudged(ctx, run.Sandboxed, s.Features, cores, sandbox.JudgeOf(judge))
		if err == nil {
			results, err = s.CountPredictions(run, predictions, judge)
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// CountPredictions gives the default class to the records on which the model failed. Nobody is told,
// since a visible failure would be a message from the model. The judge is that of the same run, or nil without masks.
// For the first of a pair's [Subject.Runs], it keeps the answers and returns nil.
func (s *Set) CountPredictions(m Subject, predictions *sandbox.Predictions, judge *segment.Judge) (*Results, error) {
	defer s.Read()()
	layout, tables := m.Layout, m.Layout.Predicted()
	answers := []counts.Answers{{Integers: judge.Integers(), Predict: func(i int) (int, float32) {
		if p := predictions.At(i); !p.Failed {
			return p.Class, float32(p.Risk)
		}
		return tables[i%len(tables)].Fallback()
	}}}
	if m.earlier != nil {
		answers = append(*m.earlier, answers...)
		*m.earlier = answers
		if len(answers) == 1 {
			return nil, nil
		}
	}
	outcomes, integers, err := layout.Outcomes(s.kinds, s.Records.TruthsOf, answers...)
	if err != nil {
		return nil, err
	}
	layout.Integers = integers
	counted, err := layout.CountOutcomes(s.kinds, outcomes)
	return &Results{Counts: counted, Outcomes: outcomes, Integers: integers}, err
}

// Without returns the counts of a report that leaves out the records at some places, which must rise. For private, see [counts.Layout].
func (s *Set) Without(form *form.Form, r *Results, withdrawn []int, private bool) ([]uint64, error) {
	if form.Tally.Step != nil {
		return s.withoutInStep(form, r, withdrawn)
	}
	layout, err := form.Layout()
	if err != nil {
		return nil, err
	}
	defer s.Read()()
	layout.Integers, layout.Withdrawn, layout.Private = r.Integers, withdrawn, private
	return layout.Withdraw(r.Counts, s.kinds, r.Outcomes)
}

// Encrypt returns the ciphertexts and their row proof. counts ends with the noise, if the tally has any.
// The seed must be fresh and not derived, so that a hospital on an old disk cannot use one twice.
func (s *Set) Encrypt(form *form.Form, counts []uint64, seed [32]byte) ([]byte, error) {
	statement, err := form.Statement()
	if err != nil {
		return nil, err
	}
	statement.SplitsSeed = true
	return tallyprover.SeededReport(form.Key, statement, counts, s.openAnchors(form)[:len(statement.Anchors)], seed)
}
