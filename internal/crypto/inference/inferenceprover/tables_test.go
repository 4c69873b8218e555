package inferenceprover

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// threeTables has a front, and two further tables whose rows and outcomes differ in number from the first's.
func threeTables(t testing.TB) *fixture {
	features := toyFeatures[:4]
	return newFixture(t, scene{records: 200, front: true, strides: inference.Strides{Front: 2, Rest: 3}, program: withTables(toyProgram(features, 3, 1, 0), features), features: features})
}

// in returns where the record at a place of the first table is in another.
func (f *forger) in(table, place int) int { return table*f.Records + place }

// inward returns a sampled place whose outcome is 1 in the first and the last table, so that both can move either way.
func (f *forger) inward() int {
	_, one := f.pair()
	return one
}

var tableAttacks = []attack{
	{name: "a sampled outcome in the second table that is not the model's", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) {
		place := f.in(1, f.Place(1, 1))
		f.misreport(place, f.step(place))
	}}},
	{name: "a sampled outcome in the last table that is not the model's", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) {
		f.misreport(f.in(2, f.inward()), 1)
	}}},
	{name: "errors in two tables that cancel in the link", want: inference.ErrSumcheck, fools: mistake{fixed: "mix", at: 1}, cheats: cheats{"enrolment": func(f *forger) {
		f.misreport(f.inward(), 1)
		f.misreport(f.in(2, f.inward()), -1)
	}}},
	{name: "counts of the last table that are not its outcomes' totals", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) {
		place := f.in(2, f.unsampled())
		f.recount(place, f.step(place))
	}}},
	{name: "a record of the last table that is counted in the first", want: inference.ErrSumcheck, fools: mistake{fixed: "X", at: 1 << 40}, cheats: cheats{"enrolment": func(f *forger) {
		place := f.in(2, f.unsampled())
		add(&f.n[f.cellOf(place)], scalar(-1))
		add(&f.OfZone(f.n, 1)[int(f.fixture.set.rows[place])*f.Model.Outcomes(0)+f.outcomeOf(place)], scalar(1))
	}}},
	{name: "an outcome that only another table has", want: inference.ErrSumcheck, cheats: cheats{"enrolment": func(f *forger) {
		place := f.in(2, f.unsampled())
		f.outcomes[f.index(place)] = *scalar(int64(f.Model.Outcomes(1) - 1))
	}}},
	{name: "a row of the second table that is not the enrolled one", want: inference.ErrOpening, cheats: cheats{"ciphertexts": func(f *forger) {
		place := f.in(1, f.unsampled())
		by := 1 - 2*int(f.fixture.set.rows[place])
		add(&f.rows[f.index(place)], scalar(int64(by)))
		f.recount(place, by*f.Model.Outcomes(1))
		f.sumCounts()
	}}},
	{name: "an outcome of the last table that is not the committed one", want: inference.ErrOpening, cheats: cheats{"ciphertexts": func(f *forger) {
		place := f.in(2, f.unsampled())
		f.misreport(place, f.step(place))
		f.sumCounts()
	}}},
	{name: "a false ciphertext of the last table", want: inference.ErrSumcheck, cheats: cheats{"ciphertexts": func(f *forger) { add(&f.m[len(f.m)-1], scalar(1)) }}},
	{name: "a last table's error that its page's sum absorbs", want: inference.ErrSumcheck, cheats: cheats{
		"enrolment": func(f *forger) { f.misreport(f.in(2, f.inward()), 1) },
		"D":         func(f *forger) { add(&f.d[len(f.d)-1], f.shortfall()) },
	}},
	{name: "a last table's error, with a false value of the link", want: inference.ErrSumcheck, cheats: cheats{
		"enrolment": func(f *forger) { f.misreport(f.in(2, f.Place(1, 1)), f.step(f.in(2, f.Place(1, 1)))) },
		"linked": func(f *forger) {
			by := new(group.Scalar).Multiply(&f.Mix[f.Packs()+2], scalar(int64(f.step(f.in(2, f.Place(1, 1))))))
			f.spoil("linked", 1, scalars.Product(scalars.Product(&f.R[1], &f.Gamma.Expand(2)[1]), by))
		},
	}},
}

func TestForgeriesInFurtherTablesAreRefused(t *testing.T) {
	f := threeTables(t)
	refuse(t, f, tableAttacks)
}

func TestSeveralTablesAreProvedTogether(t *testing.T) {
	f := threeTables(t)
	c := must(f.set.Commit(t.Context(), f.Subject, 2))
	s, randomness := f.statement(f.count(c.Outcomes()), [32]byte{3})
	proof, err := Prove(t.Context(), s, c, randomness, 2)
	if size := must(f.Model.Size(200, f.Strides, inference.Padded)); err != nil || len(proof) != size.Bytes {
		t.Errorf("a proof of %d bytes, where %d were expected: %v", len(proof), size.Bytes, err)
	}
	outcomes := f.outcomes()
	outcomes[2] = uint16(f.Model.Outcomes(2))
	if _, err := f.set.CommitTo(t.Context(), f.Subject, outcomes, 1); err != ErrWitness {
		t.Errorf("committing to an outcome that only another table has: %v", err)
	}
}
