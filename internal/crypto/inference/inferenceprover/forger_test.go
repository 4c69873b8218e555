package inferenceprover

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// mistake is a verifier's flaw: a message that it does not hash, which a prover can
// then choose after the challenges, or a challenge that it fixes.
type mistake struct {
	unhashed string
	fixed    string
	at       int64
}

// flawed is a transcript with a mistake. With none, it is the real one.
type flawed struct {
	tape.Transcript
	mistake
}

func (t flawed) Append(label string, data []byte) {
	if label != t.unhashed {
		t.Transcript.Append(label, data)
	}
}

func (t flawed) Challenge(label string) *group.Scalar {
	if label == t.fixed {
		return group.ScalarFromInt64(t.at)
	}
	return t.Transcript.Challenge(label)
}

func (m mistake) transcript(s *inference.Statement, commitment []byte) flawed {
	t, digest := flawed{s.Format.NewTranscript(), m}, s.DigestOf(commitment)
	t.Append("commitment", digest[:])
	t.Append("model", s.Model.Digest[:])
	t.Append("coin", s.Coin[:])
	t.Append("key", s.Key[:])
	t.Append("ciphertexts", s.Ciphertexts)
	return t
}

// verify is the real verifier, but for the mistake.
func (m mistake) verify(item inference.Item) error {
	v := must(inference.NewVerifier(item, false))
	size := v.CommitmentSize()
	v.In = must(tape.NewReader(m.transcript(item.Statement, item.Proof[:size]), item.Proof[size:], nil, v.Messages()))
	return check(v)
}

func check(v *inference.Verifier) error {
	equations, err := v.Equations()
	if err != nil {
		return err
	}
	return pedersen.Check([][]*pedersen.Equation{equations})[0]
}

// forger is a prover that can put any scalar anywhere, and change any message. It
// follows the definitions of docs/reference/protocol/inference.md on whole vectors, so it is also the plain
// twin of the real prover. It has nothing to hide: its masks, pads and blinders are 0.
type forger struct {
	*inference.Public
	fixture     *fixture
	statement   *inference.Statement
	ciphertexts []group.Ciphertext
	out         *tape.Writer
	// cheats holds what to do just before the message with each label is worked out.
	cheats cheats

	// Columns hold page p at p·pageSize.
	packColumns       [][]group.Scalar
	rows, outcomes, h []group.Scalar
	n, m              []group.Scalar   // the joint counts, and the counts in the ciphertexts
	w                 [][]group.Scalar // the chunks
	f                 []group.Scalar

	// extra holds what a cheat adds to the values of the message with each label.
	extra map[string][]group.Scalar
	d     []group.Scalar
	// unfolded is what the present fold's claim is short of the truth. ofChunks keeps that of the first.
	unfolded, ofChunks group.Scalar

	// sent says where each label's last message starts, among the points or the scalars.
	sent            map[string]int
	points, scalars int
	replaced        map[int][]byte
	commitment      []byte
}

type cheats map[string]func(*forger)

func scalar(k int64) *group.Scalar { return group.ScalarFromInt64(k) }

func add(x, y *group.Scalar) { x.Add(x, y) }

func minus(x, y *group.Scalar) *group.Scalar { return new(group.Scalar).Subtract(x, y) }

func over(x, y *group.Scalar) *group.Scalar { return scalars.Product(x, new(group.Scalar).Invert(y)) }

// commitEach commits to each part of v.
func commitEach(v []group.Scalar, length int) (points []group.Point) {
	for part := range slices.Chunk(v, length) {
		points = append(points, *new(group.Point).VarTimeMultiScalarMult(part, pedersen.Generators(len(part))))
	}
	return points
}

func commitValues(v ...group.Scalar) []group.Point {
	return pedersenprover.CommitValues(v, make([]group.Scalar, len(v)))
}

func (f *forger) before(label string) {
	if cheat := f.cheats[label]; cheat != nil {
		cheat(f)
	}
}

// spoil adds x to value i of a message that is yet to be sent.
func (f *forger) spoil(label string, i int, x *group.Scalar) {
	f.extra[label] = append(f.extra[label], make([]group.Scalar, max(i+1-len(f.extra[label]), 0))...)
	add(&f.extra[label][i], x)
}

// spoiled returns a message's values, with what the cheats add to them.
func (f *forger) spoiled(label string, values ...group.Scalar) []group.Scalar {
	f.before(label)
	scalars.AddScaled(values, scalars.One(), f.extra[label])
	return values
}

func (f *forger) sendPoints(label string, points ...group.Point) {
	f.sent[label], f.points = f.points, f.points+len(points)
	f.out.Points(label, points...)
}

func (f *forger) sendScalars(label string, values ...group.Scalar) {
	f.sent[label], f.scalars = f.Messages().Points+f.scalars, f.scalars+len(values)
	var pointers []*group.Scalar
	for i := range values {
		pointers = append(pointers, &values[i])
	}
	f.out.Scalars(label, pointers...)
}

// resend changes value i of a message whose challenges have been drawn.
func (f *forger) resend(label string, i int, encoded []byte) { f.replaced[f.sent[label]+i] = encoded }

// index returns where a place is in the columns.
func (f *forger) index(place int) int {
	page, at := f.Locate(place % f.Records)
	return (place/f.Records*f.TablePages()+page)*f.PageSize + at
}

// entry returns where bit j of record i is in a chunk.
func (f *forger) entry(i, j int) int { return (j/64*f.Run+i)*64 + j%64 }

// cellOf returns the true joint count of a place.
func (f *forger) cellOf(place int) int {
	page, record := f.Pages[f.index(place)/f.PageSize], int(f.fixture.set.recordAt[place%f.Records])
	return f.FirstCell[page.Zone] + f.fixture.rows[record*f.Tables()+page.Table]*f.Model.Outcomes(page.Table) + f.outcomeOf(place)
}

func (f *forger) outcomeOf(place int) int {
	outcomes := make([]uint16, f.Tables())
	f.Model.Program.Evaluate(f.featuresOf(place%f.Records), outcomes)
	return int(outcomes[place/f.Records])
}

func (f *forger) featuresOf(place int) []int32 {
	return slices.Clone(f.fixture.set.record(int(f.fixture.set.recordAt[place])))
}

// setPacks enrols features at a place.
func (f *forger) setPacks(place int, features []int32) {
	for t := range f.packColumns {
		f.packColumns[t][f.index(place)] = group.Scalar{}
	}
	for n, at := range f.Positions {
		u := scalar(int64(features[n]) - int64(f.Schema.Features[n].Min))
		scalars.AddProduct(&f.packColumns[at.Pack][f.index(place)], u, &inference.PowersOfTwo[at.Bit])
	}
}

// setBits gives the sampled records at a place the wires of these features, after an edit.
func (f *forger) setBits(place int, features []int32, edit func(wires []int64)) {
	wires, words := make([]int64, len(f.Model.Program.Wires)+f.Model.Paths), make([]uint64, f.Model.Words)
	wires[circuit.One] = 1
	for n, r := range f.Schema.Features {
		wires[circuit.Feature(n)] = int64(features[n]) - int64(r.Min)
	}
	f.Model.Program.Assigner()(features, wires)
	if edit != nil {
		edit(wires)
	}
	writeBits(f.Model, words, 1, wires)
	f.atPlace(place, func(w []group.Scalar, i int) {
		for j := range 64 * len(words) {
			w[f.entry(i, j)] = *scalar(int64(words[j/64] >> (j % 64) & 1))
		}
	})
}

func (f *forger) atPlace(place int, use func(chunk []group.Scalar, i int)) {
	for k := range f.w {
		for i := range f.Run {
			if f.Place(k, i) == place {
				use(f.w[k], i)
			}
		}
	}
}

// forge makes a report, with an enrolment of its own, for a verifier with this mistake.
func forge(fixture *fixture, cheats cheats, flaw mistake) inference.Item {
	item, _ := forgeWithValue(fixture, cheats, flaw)
	return item
}

// forgeWithValue also returns the true ⟨f, φ⟩.
func forgeWithValue(fixture *fixture, cheats cheats, flaw mistake) (_ inference.Item, value *group.Scalar) {
	s, _ := fixture.statement(make([]uint64, len(fixture.Model.Counts)), [32]byte{9})
	f := &forger{
		Public: must(s.Decode()), fixture: fixture, statement: s, cheats: cheats,
		extra: map[string][]group.Scalar{}, sent: map[string]int{}, replaced: map[int][]byte{},
	}
	f.fillIn()
	f.before("enrolment")
	enrolled := commitEach(slices.Concat(append(f.packColumns, f.rows)...), f.PageSize)
	s.Enrolment = must(inference.ParseEnrolment(f.Schema, f.Records, group.AppendPoints(nil, enrolled)))
	f.commitOutcomes()
	f.sumCounts()
	f.before("ciphertexts")
	f.encrypt()
	f.before("statement")

	f.out = tape.NewWriter(flaw.transcript(s, f.commitment))
	f.commitAll()
	gates := f.foldChunks()
	f.proveCounts()
	value = f.open(gates, f.foldPages())
	proof := f.out.Proof()
	for at, encoded := range f.replaced {
		copy(proof[32*at:], encoded)
	}
	return inference.Item{Statement: s, Proof: slices.Concat(f.commitment, proof)}, value
}

// fillIn starts from the truth.
func (f *forger) fillIn() {
	column := func() []group.Scalar { return make([]group.Scalar, len(f.Pages)*f.PageSize) }
	f.rows, f.outcomes, f.h, f.n = column(), column(), column(), make([]group.Scalar, f.JointCounts())
	for range f.Packs() {
		f.packColumns = append(f.packColumns, column()[:f.TablePages()*f.PageSize])
	}
	for range f.Chunks {
		f.w = append(f.w, make([]group.Scalar, f.Length()))
	}
	for place := range f.Records * f.Tables() {
		f.rows[f.index(place)], f.outcomes[f.index(place)] = *scalar(int64(f.fixture.set.rows[place])), *scalar(int64(f.outcomeOf(place)))
		add(&f.n[f.cellOf(place)], scalar(1))
	}
	for place := range f.Records {
		f.setPacks(place, f.featuresOf(place))
		f.setBits(place, f.featuresOf(place), nil)
	}
}

func (f *forger) commitOutcomes() {
	f.commitment = group.AppendPoints(nil, commitEach(f.outcomes, f.PageSize))
}

func (f *forger) sumCounts() {
	f.m = make([]group.Scalar, len(f.Model.Counts))
	for j, count := range f.Model.Counts {
		for z, zone := range f.Zones {
			if zone.Table != count.Table {
				continue
			}
			for _, row := range count.Rows {
				for _, o := range count.Outcomes {
					add(&f.m[j], &f.OfZone(f.n, z)[row*f.Model.Outcomes(count.Table)+o])
				}
			}
		}
	}
}

// encrypt gives every ciphertext the randomness 1.
func (f *forger) encrypt() {
	f.ciphertexts = nil
	for _, value := range commitValues(f.m...) {
		f.ciphertexts = append(f.ciphertexts, group.Ciphertext{A: *pedersen.G, B: *value.Add(&value, testKey)})
	}
	f.statement.Ciphertexts = group.AppendCiphertexts(nil, f.ciphertexts)
}

// difference returns X − v at an index of the columns.
func (f *forger) difference(index int) *group.Scalar {
	v := new(group.Scalar).MultiplyAdd(f.Zeta, &f.rows[index], &f.outcomes[index])
	return minus(&f.X[f.Pages[index/f.PageSize].Zone], v)
}

// commitAll sends the first five messages.
func (f *forger) commitAll() {
	f.sendPoints("pads", make([]group.Point, 3)...)
	f.before("C")
	chunks := make([]group.Point, f.ChunkStrips()*f.Chunks)
	for k, w := range f.w {
		for t, point := range commitEach(w, f.Width) {
			chunks[t*f.Chunks+k] = point
		}
	}
	f.sendPoints("C", chunks...)
	f.sendPoints("J", commitEach(f.n, f.Width)...)
	f.DrawWeights(f.out)
	f.Weights.WeighGates()
	for place := range f.Records * f.Tables() {
		f.h[f.index(place)].Invert(f.difference(f.index(place)))
	}
	f.before("H")
	f.sendPoints("H", commitEach(f.h, f.PageSize)...)
	f.sendPoints("M", commitValues(f.spoiled("M", group.Scalar{})...)...)
}

// sidesOf returns the sides of a chunk's bits and of its gates, and its link.
func (f *forger) sidesOf(w []group.Scalar, unit *group.Scalar) (bits, gates sides, link *group.Scalar) {
	bits, gates, link = sides{slices.Clone(w), scalars.Powers(f.Y, len(w)+1)[1:]}, newSides(f.GateSides()), new(group.Scalar)
	for c := range w {
		bits.right[c].Multiply(&bits.right[c], minus(&w[c], unit))
	}
	gamma, delta := f.Gamma.Expand(f.Run), f.Delta.Expand(f.Run)
	for i := range f.Run {
		record := make([]group.Scalar, f.Model.Program.Bits)
		for j := range record {
			record[j] = w[f.entry(i, j)]
		}
		wires := recordOf(f.Model, record)
		left, right := f.Weights.SidesOf(wires)
		for t := range left {
			gates.left[t*f.Run+i], gates.right[t*f.Run+i] = left[t], *scalars.Product(&delta[i], &right[t])
		}
		scalars.AddProduct(link, &gamma[i], f.Weights.LinkOf(wires.Wires))
	}
	return bits, gates, link
}

func (s sides) value() *group.Scalar { return scalars.Dot(s.left, s.right) }

// fold folds t into s, and returns the challenge. With the cheat "late q" or "late t", it
// changes the last cross term afterwards, so that the claim about the fold is true.
func (f *forger) fold(s, t sides, term, challenge string, claimed *group.Scalar, last bool) group.Scalar {
	cross := s.cross(t)
	f.sendScalars(term, *cross)
	r := f.out.Challenge(challenge)
	s.add(r, t)
	scalars.AddProduct(&f.unfolded, scalars.Product(r, r), minus(t.value(), claimed))
	if _, late := f.cheats["late "+term]; late && last {
		f.resend(term, 0, cross.Add(cross, over(&f.unfolded, r)).Bytes())
	}
	return *r
}

func join(s, t sides) sides {
	return sides{slices.Concat(s.left, t.left), slices.Concat(s.right, t.right)}
}

// foldChunks returns the sides of the folded bits and gates.
func (f *forger) foldChunks() (folded sides) {
	f.before("q")
	f.f, folded = make([]group.Scalar, f.Strips()*f.Width), newSides(f.Length()+f.GateSides())
	f.sendScalars("q", group.Scalar{})
	for k, w := range f.w {
		bits, gates, _ := f.sidesOf(w, scalars.One())
		f.R = append(f.R, f.fold(folded, join(bits, gates), "q", "r", scalar(0), k == f.Chunks-1))
		scalars.AddScaled(f.f, &f.R[k], w)
	}
	f.sendScalars("linked", f.spoiled("linked", group.Scalar{}, *f.link())...)
	f.ofChunks, f.unfolded = f.unfolded, group.Scalar{}
	return folded
}

func (f *forger) link() *group.Scalar {
	_, _, link := f.sidesOf(f.f[:f.Length()], scalars.Total(f.R))
	return link
}

// pageOf returns a page's columns x and λ.
func (f *forger) pageOf(p int) (x, lambda []group.Scalar) {
	x, lambda = make([]group.Scalar, f.PageSize), make([]group.Scalar, f.PageSize)
	table := f.Pages[p].Table
	scalars.AddScaled(x, &f.Mix[f.Packs()+table], f.outcomes[p*f.PageSize:])
	for t := 0; table == 0 && t < f.Packs(); t++ {
		scalars.AddScaled(x, &f.Mix[t], f.packColumns[t][p*f.PageSize:])
	}
	for k := range f.R {
		for i, gamma := range f.Gamma.Expand(f.Run) {
			if page, at := f.Locate(f.Place(k, i)); page == p%f.TablePages() {
				scalars.AddProduct(&lambda[at], &f.R[k], &gamma)
			}
		}
	}
	return x, lambda
}

// secrets returns the m that the ciphertexts hold, and the s of ΣD + M.
func (f *forger) secrets() (m, s *group.Scalar) {
	s = scalars.Total(slices.Concat(f.d, f.extra["M"]))
	if linked := f.extra["linked"]; len(linked) > 1 {
		s.Subtract(s, &linked[1])
	}
	return scalars.Dot(f.Rho, f.m), s.Subtract(s, f.link())
}

// shortfall returns by how much m + s is short of the joint counts times ψ.
func (f *forger) shortfall() *group.Scalar {
	m, s := f.secrets()
	return minus(scalars.Dot(f.n, f.Psi), m.Add(m, s))
}

func (f *forger) proveCounts() {
	f.DrawCountWeights(f.out)
	for p := range f.Pages {
		d := scalars.Product(f.Beta, scalars.Total(f.h[p*f.PageSize:][:f.PageSize]))
		f.d = append(f.d, *d.Add(d, scalars.Dot(f.pageOf(p))))
	}
	f.before("D")
	f.sendPoints("D", commitValues(f.d...)...)
	f.sendPoints("nonces", make([]group.Point, 3)...)
	f.C = f.out.Challenge("c")
	f.before("secrets")
	m, s := f.secrets()
	secrets := f.spoiled("responses", *m, *scalars.Total(f.Rho), *s, group.Scalar{})
	f.sendScalars("responses", scalars.Scaled(f.C, secrets)...)
	scalars.AddScaled(f.f[f.FirstCountStrip()*f.Width:], f.C, f.n)
}

// foldPages returns the sides of the folded pages.
func (f *forger) foldPages() (folded sides) {
	f.Eta = f.out.Challenge("eta")
	inT := f.spoiled("T", group.Scalar{})
	f.sendPoints("T", commitValues(inT...)...)
	f.spoil("pages", 1, &inT[0])
	f.unfolded.Subtract(&f.unfolded, &inT[0])
	folded, weights := newSides(2*f.PageSize), scalars.Powers(f.Eta, f.PageSize+1)[1:]
	for p, page := range f.Pages {
		first, factor := p*f.PageSize, make([]group.Scalar, f.PageSize)
		v, h := slices.Clone(f.outcomes[first:][:f.PageSize]), f.h[first:][:f.PageSize]
		scalars.AddScaled(v, f.Zeta, f.rows[first:])
		for i := range factor {
			if i < page.Filled {
				factor[i].MultiplyAdd(&weights[i], &f.X[page.Zone], f.Beta)
			}
			factor[i].Subtract(&factor[i], scalars.Product(&weights[i], &v[i]))
		}
		x, lambda := f.pageOf(p)
		claimed := new(group.Scalar).Add(&f.d[p], scalars.Total(weights[:page.Filled]))
		f.U = append(f.U, f.fold(folded, join(sides{h, factor}, sides{x, lambda}), "t", "u", claimed, p == len(f.Pages)-1))
		for column, values := range [][]group.Scalar{inference.LinkColumn: x, inference.CellColumn: v, inference.ReciprocalColumn: h} {
			scalars.AddScaled(f.f[f.ColumnStrip(column)*f.Width:], &f.U[p], values)
		}
	}
	f.sendScalars("pages", f.spoiled("pages", group.Scalar{}, *scalars.Dot(scalars.Times(f.U, f.U), f.d), group.Scalar{})...)
	return folded
}

// fitting names the cheat that changes one claim about a side, so that a false sumcheck ends well.
func fitting(claim int) string { return fmt.Sprint("fit claim ", claim) }

var alone = parallel.New(context.Background(), 1)

func recordOf(m *inference.Model, bits []group.Scalar) *inference.ScalarRecord {
	r := m.BorrowRecord()
	copy(r.Bits, bits)
	m.SetWires(r)
	return r
}
