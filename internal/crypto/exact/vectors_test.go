package inference

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

const vectorFile = "testdata/vectors.json"

var results = map[string]error{
	"valid": nil, "statement": ErrStatement, "commitment": ErrCommitment, "ciphertexts": ErrCiphertexts,
	"length": ErrLength, "point": ErrPoint, "scalar": ErrScalar,
	"sumcheck": ErrSumcheck, "opening": ErrOpening, "constraints": ErrConstraints, "counts": ErrCounts,
}

type vector struct {
	Name        string      `json:"name"`
	Hunts       string      `json:"hunts"`
	Context     vectors.Hex `json:"context"`
	Features    [][2]int32  `json:"features"`
	Rows        []int       `json:"rows"`
	Records     int         `json:"records"`
	Commitment  vectors.Hex `json:"commitment"`
	Model       vectors.Hex `json:"model"`
	Counts      [][2][]int  `json:"counts"`
	Lanes       int         `json:"lanes"`
	Key         vectors.Hex `json:"key"`
	Ciphertexts vectors.Hex `json:"ciphertexts"`
	Proof       vectors.Hex `json:"proof"`
	Result      string      `json:"result"`
}

func newVector(name string, s *Statement, proof []byte, want error) vector {
	v := vector{
		Name: name, Context: s.Context, Rows: s.Schema.RowClasses, Records: s.Records, Commitment: s.Commitment,
		Lanes: s.Lanes, Key: s.Key[:], Ciphertexts: s.Ciphertexts, Proof: proof,
	}
	for _, r := range s.Schema.Features {
		v.Features = append(v.Features, [2]int32{r.Min, r.Max})
	}
	if s.Model != nil {
		v.Model = s.Model.Encode()
	}
	for _, count := range s.Counts {
		v.Counts = append(v.Counts, [2][]int{count.Rows, append([]int{}, count.Outcomes...)})
	}
	for result, err := range results {
		if err == want {
			v.Result, v.Hunts = result, "a verifier that skips or loosens the check called "+result
		}
	}
	if want == nil {
		v.Hunts = "a verifier with another circuit, layout or transcript"
	}
	return v
}

func (v vector) item(tb testing.TB) Item {
	s := &Statement{
		Context: v.Context, Schema: Schema{RowClasses: v.Rows}, Records: v.Records, Commitment: v.Commitment,
		Lanes: v.Lanes, Key: [32]byte(v.Key), Ciphertexts: v.Ciphertexts,
	}
	for _, r := range v.Features {
		s.Schema.Features = append(s.Schema.Features, intmodel.Range{Min: r[0], Max: r[1]})
	}
	for _, count := range v.Counts {
		s.Counts = append(s.Counts, Count{Rows: count[0], Outcomes: count[1]})
	}
	if len(v.Model) > 0 {
		var err error
		if s.Model, err = intmodel.Decode(v.Model); err != nil {
			tb.Fatal(err)
		}
	}
	return Item{s, v.Proof}
}

func makeVectors(t *testing.T) (all []vector) {
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		h := newHospital(t, kinds[name], 2, 150, 23)
		all = append(all, newVector(name, h.Statement, h.prove(t, 1), nil))
	}
	honest := newHospital(t, kinds["logistic"], 1, 70, 15)
	enrolment, longer := honest.enrolment(), newHospital(t, kinds["logistic"], 1, 8193, 15)
	all = append(all, newVector("enrolment", enrolment.Statement, enrolment.prove(t, 1), nil),
		newVector("chunks of 128 records, in wider strips", longer.Statement, longer.prove(t, 1), nil))
	for _, a := range allAttacks {
		h := honest.clone()
		proof := a.forge(t, h)
		all = append(all, newVector(a.name, h.Statement, proof, a.want))
	}

	good := honest.prove(t, 1)
	last := len(good) - 32
	add := func(name string, want error, proof []byte, change func(*Statement)) {
		h := honest.clone()
		if change != nil {
			change(h.Statement)
		}
		all = append(all, newVector(name, h.Statement, proof, want))
	}
	add("a byte too many", ErrLength, append(slices.Clone(good), 0), nil)
	add("a scalar too few", ErrLength, good[:last], nil)
	add("a point that does not decode", ErrPoint, vectors.Replace(good, 0, vectors.NoPoint...), nil)
	add("a scalar plus the order", ErrScalar, vectors.Replace(good, last, vectors.PlusOrder(good[last:])...), nil)
	add("another last scalar", ErrOpening, vectors.Replace(good, last, good[last]^1), nil)
	add("nothing but zeros", ErrSumcheck, make([]byte, len(good)), nil)
	add("another context", ErrSumcheck, good, func(s *Statement) { s.Context = []byte("another hospital") })
	add("a record fewer", ErrSumcheck, good, func(s *Statement) { s.Records-- })
	add("a chunk too few", ErrCommitment, good, func(s *Statement) { s.Commitment = s.Commitment[32:] })
	add("a ciphertext too few", ErrCiphertexts, good, func(s *Statement) { s.Ciphertexts = s.Ciphertexts[64:] })
	add("a ciphertext that does not decode", ErrCiphertexts, good, func(s *Statement) {
		s.Ciphertexts = vectors.Replace(s.Ciphertexts, 32, vectors.NoPoint...)
	})
	add("the identity as key", ErrStatement, good, func(s *Statement) { s.Key = [32]byte{} })

	flat := honest.clone()
	flat.Model = &intmodel.Model{Features: flat.Schema.Features, Output: []intmodel.Unit{{Weights: []int64{0, 0}}}, Cuts: []int64{-1}}
	flat.Counts = countsFor(flat.Schema, flat.Model)
	flat.encrypt(flat.count(flat.outcomes(flat.Model), flat.set.rows))
	return append(all, newVector("a constraint whose part outside gates comes to 0", flat.Statement, flat.prove(t, 1), nil))
}

func readVectors(tb testing.TB) (all []vector) {
	vectors.Read(tb, vectorFile, &all)
	return all
}

// The batch also shows that each proof in one gets the verdict that it gets alone.
func TestVectors(t *testing.T) {
	if *vectors.Remake {
		vectors.Write(t, vectorFile, makeVectors(t))
	}
	all := readVectors(t)
	var items []Item
	for _, v := range all {
		items = append(items, v.item(t))
	}
	for i, inBatch := range VerifyBatch(items) {
		want, known := results[all[i].Result]
		if alone := Verify(items[i].Statement, items[i].Proof); !known || !errors.Is(alone, want) || !errors.Is(inBatch, want) {
			t.Errorf("%s: got %v alone and %v in a batch, want %s", all[i].Name, alone, inBatch, all[i].Result)
		}
	}
}

// A hospital must be able to make its commitment again, with any later version.
func TestVectorsCommitment(t *testing.T) {
	frozen := readVectors(t)[0]
	if h := newHospital(t, kinds[frozen.Name], 2, frozen.Records, 0); !bytes.Equal(h.Commitment, frozen.Commitment) {
		t.Error("the same records and seed now give another commitment")
	}
}

func FuzzVerify(f *testing.F) {
	v := readVectors(f)[0]
	f.Add([]byte(v.Proof), []byte(v.Commitment), []byte(v.Ciphertexts))
	f.Fuzz(func(t *testing.T, proof, commitment, ciphertexts []byte) {
		s := v.item(t).Statement
		s.Commitment, s.Ciphertexts = commitment, ciphertexts
		same := bytes.Equal(proof, v.Proof) && bytes.Equal(commitment, v.Commitment) && bytes.Equal(ciphertexts, v.Ciphertexts)
		if err := Verify(s, proof); (err == nil) != same {
			t.Fatalf("got %v", err)
		}
	})
}

// Whatever model and sizes a statement has, checking a proof of the right length
// must not panic, and must not pass one that has nothing in it.
func FuzzStatement(f *testing.F) {
	for _, v := range readVectors(f)[:len(kinds)] {
		f.Add([]byte(v.Model), uint16(v.Records), uint8(v.Lanes), uint8(1), uint8(1))
	}
	f.Fuzz(func(t *testing.T, model []byte, records uint16, lanes, row, outcome uint8) {
		m, err := intmodel.Decode(model)
		if err != nil {
			return
		}
		s := &Statement{
			Schema: Schema{m.Features, []int{0, 1}}, Records: int(records), Model: m, Lanes: int(lanes),
			Counts: []Count{{Rows: []int{int(row)}, Outcomes: []int{int(outcome)}}}, Key: [32]byte(group.Generator().Bytes()),
		}
		size, err := s.ProofSize()
		if err != nil {
			return
		}
		commitment, _ := s.Schema.CommitmentSize(s.Records)
		s.Commitment, s.Ciphertexts = make([]byte, commitment), make([]byte, 64*(1+s.Lanes))
		if err := Verify(s, make([]byte, size)); !errors.Is(err, ErrSumcheck) {
			t.Fatalf("got %v", err)
		}
	})
}
