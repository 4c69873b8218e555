package inference

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/exact/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/exact/fold"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

// A lie changes the wires of a record, which an honest prover has just assigned.
// as gives the honest wires of any record.
type lie func(p *compile.Program, record int, wires []int64, as func(record int) []int64)

// forge runs the real prover without its checks. It first encrypts the counts that
// the lying wires give, after recount has had its way with them.
func (h *hospital) forge(tb testing.TB, tell lie, recount func([]uint64)) []byte {
	tb.Helper()
	p, _, err := h.shape()
	if err != nil {
		tb.Fatal(err)
	}
	assigner := h.lying(p, tell)
	counts := h.countWires(p, assigner())
	if recount != nil {
		recount(counts)
	}
	h.encrypt(counts)
	_, decoded, err := h.decode()
	if err != nil {
		tb.Fatal(err)
	}
	witness := fold.Witness{Assigner: assigner, Blinders: h.set.blinders, Randomness: h.randomness}
	proof, err := fold.Prove(parallel.New(tb.Context(), 2), h.transcript(), decoded, witness)
	if err != nil {
		tb.Fatal(err)
	}
	return proof
}

func (h *hospital) lying(p *compile.Program, tell lie) fold.Assigner {
	return func() func(int, []int64) {
		assign := h.set.assigner(p)()
		as := func(record int) []int64 {
			wires := append([]int64{1}, make([]int64, p.Wires()-1)...)
			assign(record, wires)
			return wires
		}
		return func(record int, wires []int64) {
			if assign(record, wires); tell != nil {
				tell(p, record, wires, as)
			}
		}
	}
}

func (h *hospital) countWires(p *compile.Program, assign func(int, []int64)) []uint64 {
	counts, wires := make([]uint64, len(h.Counts)+h.Lanes), make([]int64, p.Wires())
	asked, _ := h.counts(len(p.Outcomes))
	for i := range h.Records {
		clear(wires)
		wires[circuit.One] = 1
		assign(i, wires)
		for j, count := range asked {
			for _, row := range count.Rows {
				for _, o := range count.Outcomes {
					counts[j] += uint64(wires[p.Rows[row]] * wires[p.Outcomes[o]])
				}
			}
		}
		if h.Lanes > 0 {
			counts[len(h.Counts)+i%h.Lanes] += uint64(wires[p.Correct])
		}
	}
	return counts
}

// at tells a lie about one record.
func at(victim int, tell func(p *compile.Program, wires []int64, as func(int) []int64)) lie {
	return func(p *compile.Program, record int, wires []int64, as func(int) []int64) {
		if record == victim {
			tell(p, wires, as)
		}
	}
}

// twin returns a record with the victim's row, and another prediction.
func (h *hospital) twin(victim int) int {
	e := h.Model.Evaluator()
	class := func(i int) int { return h.Model.Class(e.Outcome(h.set.record(i))) }
	for i, row := range h.set.rows {
		if row == h.set.rows[victim] && class(i) != class(victim) {
			return i
		}
	}
	panic("the test's model predicts one class for all")
}

// changePrediction gives a record all the numbers of its twin. They agree with each
// other and with its label, and only not with its features.
func (h *hospital) changePrediction(victim int) lie {
	twin := h.twin(victim)
	return at(victim, func(p *compile.Program, wires []int64, as func(int) []int64) {
		copy(wires[1+p.Enrolled:], as(twin)[1+p.Enrolled:])
	})
}

// attack is a way to make a proof of false counts. It may change the statement.
type attack struct {
	name  string
	want  error
	forge func(tb testing.TB, h *hospital) []byte
}

// move returns the attack that moves one record from the first count that has any,
// from first on, to the next.
func move(first func(*hospital) int) func(testing.TB, *hospital) []byte {
	return func(tb testing.TB, h *hospital) []byte {
		return h.forge(tb, nil, func(counts []uint64) {
			counts = counts[first(h):]
			j := slices.IndexFunc(counts, func(m uint64) bool { return m > 0 })
			counts[j]--
			counts[j+1]++
		})
	}
}

// withRecords proves honestly, but about records that change has altered.
func withRecords(change func(h *hospital, features []int32, rows []int)) func(testing.TB, *hospital) []byte {
	return func(tb testing.TB, h *hospital) []byte {
		set := *h.set
		set.features, set.rows = slices.Clone(set.features), slices.Clone(set.rows)
		change(h, set.features, set.rows)
		h.set = &set
		return h.forge(tb, nil, nil)
	}
}

var allAttacks = slices.Concat(modelAttacks, recordAttacks, enrolmentAttacks)

var modelAttacks = []attack{
	{"one prediction changed", ErrConstraints, func(tb testing.TB, h *hospital) []byte {
		return h.forge(tb, h.changePrediction(h.Records-1), nil)
	}},
	{"another model's working", ErrConstraints, func(tb testing.TB, h *hospital) []byte {
		other := *h.Model
		other.Output = slices.Clone(other.Output)
		other.Output[0].Bias++
		p, _ := h.Schema.compile(&other)
		return h.forge(tb, func(_ *compile.Program, record int, wires []int64, _ func(int) []int64) {
			clear(wires[1:])
			h.set.assigner(p)()(record, wires)
		}, nil)
	}},
}

// These meet the same checks whatever the kind of model. They need four bins.
var recordAttacks = []attack{
	{"a label changed", ErrOpening, withRecords(func(_ *hospital, _ []int32, rows []int) { rows[3] = (rows[3] + 1) % 2 })},
	{"two labels swapped", ErrOpening, withRecords(func(_ *hospital, _ []int32, rows []int) {
		other := slices.IndexFunc(rows, func(row int) bool { return row != rows[0] })
		rows[0], rows[other] = rows[other], rows[0]
	})},
	{"a record repeated in place of another", ErrOpening, withRecords(func(h *hospital, features []int32, _ []int) {
		copy(features, h.set.record(h.twin(0)))
	})},
	{"a record dropped", ErrConstraints, func(tb testing.TB, h *hospital) []byte {
		return h.forge(tb, at(5, func(p *compile.Program, wires []int64, _ func(int) []int64) { clear(wires[1+p.Enrolled:]) }), nil)
	}},
	{"a record counted under two outcomes", ErrConstraints, func(tb testing.TB, h *hospital) []byte {
		return h.forge(tb, at(5, func(p *compile.Program, wires []int64, _ func(int) []int64) {
			wires[p.Outcomes[0]], wires[p.Outcomes[1]] = 1, 1
		}), nil)
	}},
	{"a record's correctness turned over", ErrConstraints, func(tb testing.TB, h *hospital) []byte {
		return h.forge(tb, at(5, func(p *compile.Program, wires []int64, _ func(int) []int64) { wires[p.Correct] ^= 1 }), nil)
	}},
	{"another model's proof", ErrSumcheck, func(tb testing.TB, h *hospital) []byte {
		asked, other := h.Model, *h.Model
		other.Output = slices.Clone(other.Output)
		other.Output[0].Bias++
		h.Model = &other
		defer func() { h.Model = asked }()
		return h.forge(tb, nil, nil)
	}},
	{"a count moved between cells", ErrCounts, move(func(*hospital) int { return 0 })},
	{"a count moved between lanes", ErrCounts, move(func(h *hospital) int { return len(h.Counts) })},
	{"a count moved between bins", ErrCounts, move(func(*hospital) int { return 4 })},
	{"a record moved to the next bin of its class", ErrConstraints, func(tb testing.TB, h *hospital) []byte {
		victim := slices.Index(h.outcomes(h.Model), 2)
		return h.forge(tb, at(victim, func(p *compile.Program, wires []int64, _ func(int) []int64) {
			wires[p.Outcomes[2]], wires[p.Outcomes[3]] = 0, 1
		}), nil)
	}},
}

// enrolLying commits to the lying wires, and then tries to prove them valid.
func enrolLying(tell func(p *compile.Program, wires []int64)) func(testing.TB, *hospital) []byte {
	return func(tb testing.TB, h *hospital) []byte {
		*h = *h.enrolment()
		return h.forge(tb, h.recommit(tb, tell), nil)
	}
}

func (h *hospital) recommit(tb testing.TB, tell func(p *compile.Program, wires []int64)) lie {
	p, _, _ := h.shape()
	told := at(7, func(p *compile.Program, wires []int64, _ func(int) []int64) { tell(p, wires) })
	points, err := fold.Enrol(parallel.New(tb.Context(), 1), p.Circuit, h.Records, 20, h.lying(p, told), h.set.blinders)
	if err != nil {
		tb.Fatal(err)
	}
	h.Commitment = group.AppendPoints(nil, points)
	return told
}

var enrolmentAttacks = []attack{
	{"a feature one above its range", ErrConstraints, enrolLying(func(p *compile.Program, wires []int64) {
		wires[1], wires[1+p.Enrolled], wires[2+p.Enrolled] = 1<<16, 1<<15-1, 1
	})},
	{"a record with no row", ErrConstraints, enrolLying(func(p *compile.Program, wires []int64) {
		clear(wires[p.Rows[0] : p.Enrolled+1])
	})},
	{"a record with two rows", ErrConstraints, enrolLying(func(p *compile.Program, wires []int64) {
		wires[p.Rows[0]], wires[p.Rows[1]] = 1, 1
	})},
	{"class counts that are not the labels'", ErrCounts, func(tb testing.TB, h *hospital) []byte {
		*h = *h.enrolment()
		return move(func(*hospital) int { return 0 })(tb, h)
	}},
}

func TestCheatingProversAreRefused(t *testing.T) {
	for name, kind := range kinds {
		honest, all := newHospital(t, kind, 1, 70, 15), modelAttacks
		if name == "logistic" {
			all = allAttacks
		}
		for _, a := range append(all, attack{"no lie", nil, func(tb testing.TB, h *hospital) []byte { return h.forge(tb, nil, nil) }}) {
			h := honest.clone()
			proof := a.forge(t, h)
			if err := Verify(h.Statement, proof); !errors.Is(err, a.want) {
				t.Errorf("%s, %s: got %v, want %v", name, a.name, err, a.want)
			}
		}
	}
}

func TestOnePredictionIn50000(t *testing.T) {
	h := newHospital(t, shape{features: 1, classes: 2, bins: 2}, 1, 50_000, 10)
	proof := h.forge(t, h.changePrediction(31_416), nil)
	if err := Verify(h.Statement, proof); !errors.Is(err, ErrConstraints) {
		t.Errorf("got %v", err)
	}
}

// This is why a verifier must have seen the enrolment proof.
func TestWithoutEnrolmentARecordCanVanish(t *testing.T) {
	h := newHospital(t, kinds["logistic"], 1, 70, 15)
	proof := h.forge(t, h.recommit(t, func(p *compile.Program, wires []int64) {
		wires[p.Rows[0]], wires[p.Rows[1]], wires[p.Correct] = 0, 0, 0
	}), nil)
	if err := Verify(h.Statement, proof); err != nil {
		t.Errorf("a model's proof should not notice: %v", err)
	}
}
