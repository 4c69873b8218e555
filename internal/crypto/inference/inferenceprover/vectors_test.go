package inferenceprover

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

// vectorFiles has those of today's proofs, and those of versions 2 and 1, which are never made again.
var vectorFiles = []string{"../testdata/vectors-4.json.gz", "../testdata/vectors-2.json.gz", "../testdata/vectors.json"}

var results = map[string]error{
	"valid": nil, "statement": inference.ErrStatement, "enrolment": inference.ErrEnrolment, "ciphertexts": inference.ErrCiphertexts,
	"length": inference.ErrLength, "point": inference.ErrPoint, "scalar": inference.ErrScalar,
	"sumcheck": inference.ErrSumcheck, "opening": inference.ErrOpening, "pages": inference.ErrPages, "counts": inference.ErrCounts,
}

type vectorSet struct {
	Circuits []circuitVector `json:"circuits"`
	Proofs   []proofVector   `json:"proofs"`
	Strides  []strideVector  `json:"strides"`
	Bounds   []boundVector   `json:"bounds"`
	Pages    []pageVector    `json:"pages"`

	format inference.Format
}

type circuitVector struct {
	Name        string      `json:"name"`
	Encoding    vectors.Hex `json:"encoding"`
	Wires       []sumVector `json:"wires"`
	Gates       [][2]int64  `json:"gates"`
	Constraints []sumVector `json:"constraints"`
	Outcomes    [][2]int    `json:"outcomes"` // for each table, the wire and how many values it has
}

type sumVector struct {
	Most     int64      `json:"most,omitempty"`
	Sum      [][2]int64 `json:"sum,omitempty"`
	Products [][2]int64 `json:"products,omitempty"`
}

type proofVector struct {
	Name        string        `json:"name"`
	Hunts       string        `json:"hunts"`
	Features    [][2]int32    `json:"features"`
	Rows        []int         `json:"rows"`
	Rare        []int         `json:"rare"`
	FrontPPM    int           `json:"front_ppm"`
	LongPages   bool          `json:"long_pages,omitempty"`
	Records     int           `json:"records"`
	Enrolment   vectors.Hex   `json:"enrolment"`
	Circuit     string        `json:"circuit,omitempty"`
	Model       vectors.Hex   `json:"model,omitempty"`
	Packed      vectors.Hex   `json:"packed,omitempty"`
	Counts      []countVector `json:"counts"`
	Context     vectors.Hex   `json:"context"`
	FrontStride int           `json:"front_stride"`
	RestStride  int           `json:"rest_stride"`
	Coin        vectors.Hex   `json:"coin"`
	Key         vectors.Hex   `json:"key"`
	Ciphertexts vectors.Hex   `json:"ciphertexts"`
	Proof       vectors.Hex   `json:"proof"`
	Result      string        `json:"result"`
	Digest      vectors.Hex   `json:"digest,omitempty"`
	Sample      []int32       `json:"sample,omitempty"`
}

type countVector struct {
	Table    int     `json:"table"`
	Rows     []int   `json:"rows"`
	Outcomes []int   `json:"outcomes"`
	Weights  []int64 `json:"weights,omitempty"`
}

type strideVector struct {
	Records     uint64 `json:"records"`
	Sample      uint64 `json:"sample"`
	FrontPPM    int    `json:"front_ppm"`
	FrontStride int    `json:"front_stride"`
	RestStride  int    `json:"rest_stride"`
}

type boundVector struct {
	Stride int    `json:"stride"`
	Seats  int    `json:"seats"`
	Absent int    `json:"absent"`
	Tries  uint64 `json:"tries"`
	Bound  uint64 `json:"bound"`
}

// A pageVector is for a set whose features each have 32 bits.
type pageVector struct {
	Features int `json:"features"`
	Tables   int `json:"tables"`
	FrontPPM int `json:"front_ppm"`
	Records  int `json:"records"`
	PageSize int `json:"page_size"`
}

func (v pageVector) pageSize() int {
	schema := inference.Schema{Features: slices.Repeat(toyFeatures[4:5], v.Features), Rows: slices.Repeat([]int{2}, v.Tables), FrontPPM: v.FrontPPM}
	if v.FrontPPM > 0 {
		schema.Rare = []int{1}
	}
	return must(schema.Paginate(v.Records)).PageSize
}

func convert[From, To any](all []From, one func(From) To) []To {
	converted := make([]To, len(all))
	for i := range all {
		converted[i] = one(all[i])
	}
	return converted
}

func newCircuitVector(p *circuit.Program) circuitVector {
	pairs := func(f circuit.Form) [][2]int64 {
		return convert(f, func(t circuit.Term) [2]int64 { return [2]int64{int64(t.Wire), t.Coefficient} })
	}
	return circuitVector{
		Name: string(p.Encoding), Encoding: p.Encoding, Outcomes: convert(p.Outcomes, func(o circuit.Outcome) [2]int { return [2]int{int(o.Wire), o.Values} }),
		Wires: convert(p.Wires, func(d circuit.Definition) sumVector { return sumVector{Most: d.Most, Sum: pairs(d.Form)} }),
		Gates: convert(p.Gates, func(g circuit.Gate) [2]int64 { return [2]int64{int64(g.A), int64(g.B)} }),
		Constraints: convert(p.Constraints, func(s circuit.Sum) sumVector {
			return sumVector{Sum: pairs(s.Linear), Products: convert(s.Products, func(p circuit.Product) [2]int64 { return [2]int64{int64(p.Gate), p.Coefficient} })}
		}),
	}
}

func (v circuitVector) program(features int) *circuit.Program {
	form := func(pairs [][2]int64) circuit.Form {
		return convert(pairs, func(p [2]int64) circuit.Term { return circuit.Term{Wire: circuit.Wire(p[0]), Coefficient: p[1]} })
	}
	c := &circuit.Circuit{
		Features: features, Outcomes: convert(v.Outcomes, func(o [2]int) circuit.Outcome { return circuit.Outcome{Wire: circuit.Wire(o[0]), Values: o[1]} }),
		Wires: convert(v.Wires, func(w sumVector) circuit.Definition { return circuit.Definition{Most: w.Most, Form: form(w.Sum)} }),
		Gates: convert(v.Gates, func(g [2]int64) circuit.Gate { return circuit.Gate{A: circuit.Wire(g[0]), B: circuit.Wire(g[1])} }),
		Constraints: convert(v.Constraints, func(s sumVector) circuit.Sum {
			return circuit.Sum{Linear: form(s.Sum), Products: convert(s.Products, func(p [2]int64) circuit.Product { return circuit.Product{Gate: int(p[0]), Coefficient: p[1]} })}
		}),
	}
	for _, d := range c.Wires {
		c.Bits += d.Width()
	}
	return &circuit.Program{Circuit: c, Encoding: v.Encoding}
}

// add adds a proof, and returns it for further changes.
func (set *vectorSet) add(name string, item inference.Item, want error) *proofVector {
	s, program := item.Statement, item.Statement.Model.Program
	schema := s.Enrolment.Schema
	v := proofVector{
		Name: name, Rows: schema.Rows, Rare: append([]int{}, schema.Rare...), FrontPPM: schema.FrontPPM, LongPages: schema.LongPages,
		Features: convert(schema.Features, func(r intmodel.Range) [2]int32 { return [2]int32{r.Min, r.Max} }),
		Counts:   convert(s.Model.Counts, func(c inference.Count) countVector { return countVector(c) }),
		Records:  s.Enrolment.Records, Enrolment: s.Enrolment.Bytes(), Context: s.Context, FrontStride: s.Strides.Front, RestStride: s.Strides.Rest,
		Coin: slices.Clone(s.Coin[:]), Key: slices.Clone(s.Key[:]), Ciphertexts: s.Ciphertexts, Proof: item.Proof,
	}
	if _, err := intmodel.Decode(program.Encoding); err == nil {
		v.Model = program.Encoding
	} else if program.Encoding[0] == 0 {
		v.Packed = program.Encoding[1:]
	} else {
		v.Circuit = string(program.Encoding)
		if !slices.ContainsFunc(set.Circuits, func(c circuitVector) bool { return c.Name == v.Circuit }) {
			set.Circuits = append(set.Circuits, newCircuitVector(program))
		}
	}
	for result, err := range results {
		if err == refusal(want) {
			v.Result, v.Hunts = result, "a verifier that skips or loosens the check called "+result
		}
	}
	if want == nil {
		digest := must(inference.Digest(s.Subject, item.Proof))
		v.Hunts, v.Digest, v.Sample = "a verifier with another circuit, layout, sample or transcript", digest[:], must(s.Decode()).Places
	}
	set.Proofs = append(set.Proofs, v)
	return &set.Proofs[len(set.Proofs)-1]
}

// item fails if the vector's flaw is one that is found before its proof is read.
func (set *vectorSet) item(v proofVector) (inference.Item, error) {
	schema := inference.Schema{Features: convert(v.Features, func(r [2]int32) intmodel.Range { return intmodel.Range{Min: r[0], Max: r[1]} }), Rows: v.Rows, Rare: v.Rare, FrontPPM: v.FrontPPM, LongPages: v.LongPages}
	var program *circuit.Program
	switch {
	case v.Model != nil:
		build := compile.ModelWithin
		if set.format == inference.Masked {
			build = compile.Version1
		}
		program = must(build(inference.MaxBits, must(intmodel.Decode(v.Model))))
	case v.Packed != nil:
		program = must(compile.Model(must(intmodel.Unpack(v.Packed, intmodel.MaxSize))))
	default:
		program = set.Circuits[slices.IndexFunc(set.Circuits, func(c circuitVector) bool { return c.Name == v.Circuit })].program(len(v.Features))
	}
	model, err := inference.NewModel(schema, program, convert(v.Counts, func(c countVector) inference.Count { return inference.Count(c) }))
	if err != nil {
		return inference.Item{}, errors.Join(inference.ErrStatement, err)
	}
	enrolment, err := inference.ParseEnrolment(schema, v.Records, v.Enrolment)
	subject := inference.Subject{Context: v.Context, Enrolment: enrolment, Model: model, Strides: inference.Strides{Front: v.FrontStride, Rest: v.RestStride}, Format: set.format}
	return inference.Item{Statement: &inference.Statement{Subject: subject, Coin: [32]byte(v.Coin), Key: [32]byte(v.Key), Ciphertexts: v.Ciphertexts}, Proof: v.Proof}, err
}

// firstScene is that of the first vector.
var firstScene = scene{records: 200, front: true, strides: inference.Strides{Front: 2, Rest: 7}}

func (set *vectorSet) addValid(t *testing.T) {
	set.add("a front, two packs and two groupings", newFixture(t, firstScene).honest(t), nil)
	random, features := rand.New(rand.NewPCG(1, 2)), []intmodel.Range{{Min: -100, Max: 100}, {Min: 0, Max: 1}, {Min: -1 << 15, Max: 1<<15 - 1}}
	compiled := func(m *intmodel.Model) scene {
		return scene{records: 90, rows: 1, strides: inference.Strides{Front: 9, Rest: 9}, features: features, program: must(compile.Model(m))}
	}
	scenes := map[string]scene{
		"an exact proof":                                    {records: 70},
		"one record, which fills the front":                 {records: 1, front: true, strides: inference.Strides{Front: 3, Rest: 5}},
		"a stride longer than the test set":                 {records: 100, strides: inference.Strides{Front: 1000, Rest: 1000}},
		"an exact front":                                    {records: 256, front: true, strides: inference.Strides{Front: 1, Rest: 50}},
		"chunks of one record":                              {records: 40, strides: inference.Strides{Front: 20, Rest: 20}, spare: 700, features: toyFeatures[:3]},
		"strips that are wider than a page":                 {records: 600},
		"joint counts in several strips":                    {records: 30, rows: 4, outcomes: 70, strides: inference.Strides{Front: 10, Rest: 10}},
		"blocks of two words, and chunks of several strips": {records: 3000},
		"pages of 1,024 places":                             {records: 8193, strides: inference.Strides{Front: 500, Rest: 500}},
		"a linear model with a histogram":                   compiled(intmodeltest.Network(random, features, 1)),
		"a network with two hidden layers":                  compiled(intmodeltest.Network(random, features, 3, 4, 3)),
		"twenty trees, whose splits are sorted":             compiled(intmodeltest.Forest(rand.New(rand.NewPCG(3, 4)), features, 3, 20, 4)),
		"narrow strips with a halved answer":                {records: 31, spare: 8000, features: toyFeatures[:3]},
		"one more record, which makes that answer whole":    {records: 32, spare: 8000, features: toyFeatures[:3]},
		"three trees with a score per class":                compiled(intmodeltest.Forest(random, features, 3, 3, 3)),
	}
	for seed, found := 0, 0; found < 3; seed++ {
		m := rapid.Custom(func(t *rapid.T) *intmodel.Model { return intmodeltest.Draw(t, features, rapid.Int64Range(-9, 9), 9, 2) }).Example(seed)
		kinds := convert(m.Layers, func(l intmodel.Layer) intmodel.Kind { return l.Kind })
		slices.Sort(kinds)
		if m.Validate() == nil && len(slices.Compact(kinds)) == int(intmodel.Product)+1 {
			found++
			scenes[fmt.Sprint("a model with every kind of layer, number ", found)] = compiled(m)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(scenes)) {
		set.add(name, newFixture(t, scenes[name]).honest(t), nil)
	}
}

// barelyWide has two hidden layers, of which the second has three windows of 342 rows on 1,024 values.
func barelyWide() *intmodel.Model {
	const taps, rows, windows = 1024, 342, 3
	random := rand.New(rand.NewPCG(1, 2))
	unit := func(first, inputs int) (u intmodel.Unit) {
		for i := range inputs {
			u.Inputs, u.Weights = append(u.Inputs, int32(first+i)), append(u.Weights, random.Int64N(7)-3)
		}
		return u
	}
	m := &intmodel.Model{Features: toyFeatures[:3], Heads: []intmodel.Head{{Scores: 2}}, Layers: []intmodel.Layer{{Kind: intmodel.Step}, {Kind: intmodel.ReLU}, {}}}
	for range taps + windows {
		m.Layers[0].Units = append(m.Layers[0].Units, unit(0, 3))
	}
	kernels := []intmodel.Unit{unit(0, taps), unit(0, taps), unit(0, taps)}
	for i := range windows * rows {
		u := intmodel.Unit{Inputs: unit(3+i/rows, taps).Inputs, Weights: kernels[i%len(kernels)].Weights, Bias: random.Int64N(9), Shift: 2}
		m.Layers[1].Units = append(m.Layers[1].Units, u)
	}
	m.Layers[2].Units = []intmodel.Unit{unit(3+taps+windows, windows*rows), unit(3+taps+windows, windows*rows)}
	return m
}

func (set *vectorSet) addLarge(t *testing.T) {
	m := barelyWide()
	item := newFixture(t, scene{records: 20, rows: 1, strides: inference.Strides{Front: 20, Rest: 20}, features: m.Features, program: must(compile.Model(m))}).honest(t)
	set.add("a wide model", item, nil)
	m.Layers[1].Units[700].Weights = slices.Clone(m.Layers[1].Units[700].Weights)
	m.Layers[1].Units[700].Weights[501]++
	set.add("a wide model with another weight in one unit", item, inference.ErrSumcheck).Packed = m.Pack()
	long := newFixture(t, scene{records: 1100, front: true, longPages: true, strides: inference.Strides{Front: 50, Rest: 200}}).honest(t)
	set.add("long pages", long, nil)
	set.add("long pages that the schema does not have", long, inference.ErrEnrolment).LongPages = false
	halved := newFixture(t, scene{records: 40_000, longPages: true, strides: inference.Strides{Front: 5000, Rest: 5000}}).honest(t)
	l := must(halved.Statement.Layout())
	lastPoint, lastScalar := l.CommitmentSize()+32*(l.Messages().Points-1), len(halved.Proof)-32
	set.add("a halved answer", halved, nil)
	set.add("a halving whose Y is its X", halved, inference.ErrOpening).Proof = vectors.Replace(halved.Proof, lastPoint, halved.Proof[lastPoint-32:lastPoint]...)
	set.add("another scalar left by the halvings", halved, inference.ErrOpening).Proof = vectors.Replace(halved.Proof, lastScalar, halved.Proof[lastScalar]^1)
	set.add("pages of 8,192 places", newFixture(t, scene{records: 1<<22 + 1, rows: 1, features: toyFeatures[:3], strides: inference.Strides{Front: 1 << 20, Rest: 1 << 20}}).honest(t), nil)
	for _, v := range []pageVector{
		{1, 1, 0, 1 << 22, 0}, {1, 1, 0, 1<<22 + 1, 0}, {1, 3, 0, 1<<23 + 1, 0}, {1, 1, 0, inference.MaxRecords, 0}, {329, 1, 0, 1 << 19, 0}, {330, 1, 0, 1 << 19, 0},
		{329, 1, 1, 1 << 19, 0}, {329, 2, 0, 1 << 19, 0}, {12_000, 1, 0, 700, 0}, {12_000, 1, 0, 40_000, 0}, {inference.MaxFeatures, 1, 0, 1 << 20, 0},
	} {
		v.PageSize = v.pageSize()
		set.Pages = append(set.Pages, v)
	}
}

func (set *vectorSet) addMalformed(t *testing.T) {
	f := newFixture(t, scene{records: 70, features: toyFeatures[:4]})
	item := f.honest(t)
	for _, name := range slices.Sorted(maps.Keys(moves)) {
		s := *item.Statement
		moves[name](f, &s)
		set.add(name, inference.Item{Statement: &s, Proof: item.Proof}, inference.ErrSumcheck)
	}
	good, last := item.Proof, len(item.Proof)-32
	noPoint := func(b []byte, offset int) []byte { return vectors.Replace(b, offset, vectors.NoPoint...) }
	set.add("a byte too many", item, inference.ErrLength).Proof = append(slices.Clone(good), 0)
	set.add("a scalar too few", item, inference.ErrLength).Proof = good[:last]
	set.add("no proof", item, inference.ErrLength).Proof = nil
	set.add("a commitment that does not decode", item, inference.ErrPoint).Proof = noPoint(good, 0)
	set.add("a commitment to the pads that does not decode", item, inference.ErrPoint).Proof = noPoint(good, f.set.CommitmentSize())
	set.add("a scalar plus the order", item, inference.ErrScalar).Proof = vectors.Replace(good, last, vectors.PlusOrder(good[last:])...)
	set.add("another last scalar", item, inference.ErrOpening).Proof = vectors.Replace(good, last, good[last]^1)
	set.add("nothing but zeros", item, inference.ErrSumcheck).Proof = make([]byte, len(good))
	set.add("an enrolment with a point too few", item, inference.ErrEnrolment).Enrolment = f.Enrolment.Bytes()[32:]
	set.add("an enrolment that does not decode", item, inference.ErrEnrolment).Enrolment = noPoint(f.Enrolment.Bytes(), 32)
	set.add("a ciphertext too few", item, inference.ErrCiphertexts).Ciphertexts = item.Statement.Ciphertexts[64:]
	set.add("a ciphertext that does not decode", item, inference.ErrCiphertexts).Ciphertexts = noPoint(item.Statement.Ciphertexts, 32)
	set.add("the identity as key", item, inference.ErrStatement).Key = make([]byte, group.PointSize)
	set.add("a stride of 0", item, inference.ErrStatement).RestStride = 0
	set.add("no records", item, inference.ErrStatement).Records = 0
	set.add("a front with no rare row", item, inference.ErrStatement).FrontPPM = 1
	set.add("a count whose rows are out of order", item, inference.ErrStatement).Counts[0].Rows = []int{1, 0}
	set.add("a count of an outcome that does not exist", item, inference.ErrStatement).Counts[0].Outcomes = []int{3}
	set.add("a count of a table that does not exist", item, inference.ErrStatement).Counts[0].Table = 1
	set.add("a range that is not the circuit's", item, inference.ErrStatement).Features[0][1]++
}

func makeVectors(t *testing.T) *vectorSet {
	set := new(vectorSet)
	set.addValid(t)
	f := target(t)
	for _, a := range slices.Concat(allAttacks, openingAttacks) {
		// A forgery for a verifier that does not hash a message is worth keeping. None fixes a challenge.
		set.add(a.name, forge(f, a.cheats, mistake{unhashed: a.fools.unhashed}), a.want)
	}
	f = threeTables(t)
	set.add("three tables", f.honest(t), nil)
	for _, a := range tableAttacks {
		set.add(a.name, forge(f, a.cheats, mistake{}), a.want)
	}
	set.addMalformed(t)
	set.addLarge(t)
	for _, v := range []strideVector{
		{Records: 2_000_000, Sample: 8000}, {Records: 8001, Sample: 8000}, {Records: 8000, Sample: 8000, FrontPPM: 1}, {Records: 1 << 40, Sample: 0},
		{Records: 2_000_000, Sample: 8000, FrontPPM: 31_250}, {Records: 50_001, Sample: 8001, FrontPPM: 10_000}, {Records: 9000, Sample: 8001, FrontPPM: inference.MaxFrontPPM},
	} {
		strides := inference.Schema{FrontPPM: v.FrontPPM}.Strides(v.Records, v.Sample)
		v.FrontStride, v.RestStride = strides.Front, strides.Rest
		set.Strides = append(set.Strides, v)
	}
	for _, v := range []boundVector{
		{1, 40, 5, 600, 0}, {2, 1, 0, 1, 0}, {256, 40, 0, 1, 0}, {256, 40, 1, 1, 0}, {256, 40, 5, 600, 0}, {250, 988, 20, 1, 0}, {inference.MaxStride, 988, 494, 1 << 40, 0},
	} {
		v.Bound = inference.Bound(v.Stride, v.Seats, v.Absent, v.Tries)
		set.Bounds = append(set.Bounds, v)
	}
	return set
}

func readVectors(tb testing.TB) []*vectorSet {
	sets := []*vectorSet{{}, {format: inference.Halving}, {format: inference.Masked}}
	for n, set := range sets {
		vectors.Read(tb, vectorFiles[n], set)
	}
	return sets
}

// The batch also shows that each proof in one gets the verdict that it gets alone.
func TestVectors(t *testing.T) {
	if *vectors.Remake {
		vectors.Write(t, vectorFiles[0], makeVectors(t))
	}
	for _, set := range readVectors(t) {
		set.check(t)
	}
}

func (set *vectorSet) check(t *testing.T) {
	var items []inference.Item
	var batched []proofVector
	for _, v := range set.Proofs {
		item, err := set.item(v)
		if err == nil {
			items, batched = append(items, item), append(batched, v)
			err = inference.Verify(item.Statement, item.Proof)
		}
		if want, known := results[v.Result]; !known || !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %s", v.Name, err, v.Result)
		}
		if err == nil && (must(inference.Digest(item.Statement.Subject, item.Proof)) != [32]byte(v.Digest) || !slices.Equal(must(item.Statement.Decode()).Places, v.Sample)) {
			t.Errorf("%s has another digest or sample", v.Name)
		}
	}
	for i, err := range inference.VerifyBatch(items) {
		if !errors.Is(err, results[batched[i].Result]) {
			t.Errorf("%s: got %v in a batch, want %s", batched[i].Name, err, batched[i].Result)
		}
	}
	for _, v := range set.Strides {
		if got := (inference.Schema{FrontPPM: v.FrontPPM}).Strides(v.Records, v.Sample); got != (inference.Strides{Front: v.FrontStride, Rest: v.RestStride}) {
			t.Errorf("%+v: got %+v", v, got)
		}
	}
	for _, v := range set.Pages {
		if got := v.pageSize(); got != v.PageSize {
			t.Errorf("%+v: got %d", v, got)
		}
	}
	for _, v := range set.Bounds {
		if got := inference.Bound(v.Stride, v.Seats, v.Absent, v.Tries); got != v.Bound {
			t.Errorf("%+v: got %d", v, got)
		}
	}
}

// A hospital must be able to make its enrolment and its commitments again, and a proof
// that passes, with any later version and on any processor.
func TestVectorsCanBeMadeAgain(t *testing.T) {
	f := newFixture(t, firstScene)
	for _, set := range readVectors(t) {
		frozen := set.Proofs[0]
		if !bytes.Equal(f.Enrolment.Bytes(), frozen.Enrolment) {
			t.Error("the same records and seed now give another enrolment")
		}
		item := f.honest(t)
		if must(inference.Digest(f.Subject, item.Proof)) != [32]byte(frozen.Digest) {
			t.Error("the same outcomes now give another commitment")
		}
		if err := inference.Verify(item.Statement, item.Proof); err != nil {
			t.Error(err)
		}
	}
}

// Whatever a hospital sends, only the frozen bytes pass, and nothing panics.
func FuzzVerify(f *testing.F) {
	sets := readVectors(f)
	for n, set := range sets {
		good := set.Proofs[0]
		f.Add(uint8(n), []byte(good.Proof), []byte(good.Enrolment), []byte(good.Ciphertexts))
	}
	f.Fuzz(func(t *testing.T, n uint8, proof, enrolment, ciphertexts []byte) {
		set := sets[int(n)%len(sets)]
		good := set.Proofs[0]
		v := good
		v.Proof, v.Enrolment, v.Ciphertexts = proof, enrolment, ciphertexts
		item, err := set.item(v)
		if err == nil {
			_, _ = inference.Digest(item.Statement.Subject, proof)
			err = inference.Verify(item.Statement, proof)
		}
		same := bytes.Equal(proof, good.Proof) && bytes.Equal(enrolment, good.Enrolment) && bytes.Equal(ciphertexts, good.Ciphertexts)
		if (err == nil) != same {
			t.Fatalf("got %v", err)
		}
	})
}

// Whatever sizes a statement has, an honest proof passes, and one of zeros does not.
func FuzzSizes(f *testing.F) {
	f.Add(uint16(200), uint8(4), uint8(3), uint16(0), uint8(2), uint8(7), true)
	f.Add(uint16(0), uint8(0), uint8(0), uint16(900), uint8(0), uint8(0), false)
	f.Fuzz(func(t *testing.T, records uint16, rows, outcomes uint8, spare uint16, front, rest uint8, hasFront bool) {
		fixture := newFixture(t, scene{
			records: 1 + int(records%1500), rows: 2 + int(rows%64), outcomes: 1 + int(outcomes%32), spare: int(spare % 1000),
			strides: inference.Strides{Front: 1 + int(front), Rest: 1 + int(rest)}, front: hasFront,
		})
		item := fixture.honest(t)
		verdicts := inference.VerifyBatch([]inference.Item{item, {Statement: item.Statement, Proof: make([]byte, len(item.Proof))}})
		if verdicts[0] != nil || !errors.Is(verdicts[1], inference.ErrOpening) {
			t.Fatalf("got %v", verdicts)
		}
	})
}
