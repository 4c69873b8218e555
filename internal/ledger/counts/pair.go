package counts

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A pair is two models that are compared on the same records, in the tables of [target.Paired]. In place of a confusion matrix,
// a joint table has its agreements: for each true class, the records on which neither model is right, only the second, only the first, and both.
//
// With noise, no joint table or gap is decrypted. Each loss has three sums: of the first model, of the second, and of the square of
// their difference. One more counts the table's records. Together they cost no more privacy than one model's score, which is what is charged.

// Agreements is how many a row has.
const Agreements = 4

// moments give those three values of a record, from its two losses as shares of their range.
var moments = [...]func(a, b float64) float64{
	func(a, _ float64) float64 { return a },
	func(_, b float64) float64 { return b },
	func(a, b float64) float64 { return float64((a - b) * (a - b)) },
}

// A challenge may have enrolled its records with no thought of sums, so a record adds only so many steps to one of a pair: the largest set
// then stays within a proof's bound. That would be far too coarse for each record, so only a hospital's total is rounded to them.
// A study has more, since its least noise is a number of steps.
const pairSteps, pairStepsInStudy, fineSteps = 64, 192, 1 << 20

// IsPair reports whether the layout is that of two models.
func (l Layout) IsPair() bool { return len(l.Tables) > 0 && l.Tables[0].Alone != nil }

// Each returns, for each model, a layout with its own tables and bins.
func (l Layout) Each() []Layout {
	if !l.IsPair() {
		return []Layout{l}
	}
	alone := lists.Map(l.Tables, func(t target.Table) target.Table { return *t.Alone })
	return []Layout{{Tables: alone, Binning: l.Binning}, {Tables: alone, Binning: l.Second}}
}

func hasAgreement(t target.Table) bool { return t.Kind == target.Joint && !t.AgainstRest }

// agreementOf returns that of the records in one cell of a joint table.
func (s *section) agreementOf(row, column int) (agreement int) {
	first, second := column/s.Alone.Columns, column%s.Alone.Columns
	if s.bins != nil {
		first, second = s.bins.Class(first), s.second.Class(second)
	}
	if first == row {
		agreement += 2
	}
	if second == row {
		agreement++
	}
	return agreement
}

// constrainAgreements makes each the sum of its cells.
func (l Layout) constrainAgreements(s *tally.Statement, sections []section) {
	for first := 0; l.IsPair() && first < l.Decrypted(); first += l.part() {
		for _, table := range sections {
			for row := 0; hasAgreement(table.Table) && row < table.Rows; row++ {
				var cells [Agreements][]tally.Term
				for column := range table.Columns {
					own := &cells[table.agreementOf(row, column)]
					*own = append(*own, tally.Term{Index: first + table.bin(row, column), Coefficient: 1})
				}
				for agreement, terms := range cells {
					requireEqual(s, terms, tally.Term{Index: first + table.cell(row, agreement)})
				}
			}
		}
	}
}

// columnsOfPair is [columnsOf] for a table of a pair.
func columnsOfPair(t target.Table, first, second func(int) int64) func(record int) int64 {
	switch t.Kind {
	case target.Joint:
		return func(record int) int64 { return first(record)*int64(t.Alone.Columns) + second(record) }
	case target.Gap:
		most, cuts := int64(t.GapScale().High), target.ErrorCuts(t.GapScale())
		size := func(value int64) int64 { return min(max(value, -value), most) }
		return func(record int) int64 { return int64(intmodel.Passed(size(first(record))-size(second(record)), cuts)) }
	}
	return func(int) int64 { return 0 }
}

// pairedIntegers returns a pair's [Layout.Integers], given those of each model. A square is rounded up.
func (l Layout) pairedIntegers(first, second []uint32) (paired []uint32) {
	var steps []int64
	for _, t := range l.Tables {
		for range totalsOf(*t.Alone) {
			steps = append(steps, int64(t.Loss.Steps))
		}
	}
	for i := 0; i < len(first) && steps != nil; i++ {
		most := steps[i%len(steps)]
		a, b := min(int64(first[i]), most), min(int64(second[i]), most)
		paired = append(paired, uint32(a), uint32(b), uint32(((a-b)*(a-b)+most-1)/most))
	}
	return paired
}

// lossesInPair returns those by which a table compares the models: the target's own, or for a risk that has none, the Brier score.
func lossesInPair(t target.Table) []loss.Loss {
	switch {
	case t.Alone.Kind == target.Error:
		return []loss.Loss{{Figure: t.Figure("mae"), Most: scale.Value(t.ErrorScale, t.GapScale().High)}}
	case t.Alone.GivesLoss():
		return loss.Of(t.Target)
	case t.Alone.Kind == target.Risk:
		return brier
	}
	return nil
}

var brier = loss.Of(&wire.Target{Loss: &wire.Loss{Rule: wire.Loss_RULE_BRIER}})

// sharesItsCost reports whether a table has both agreements and sums, and no parts to pay for those. Each then gets half of a table's cost.
func sharesItsCost(t target.Table) bool {
	return hasAgreement(t) && t.Alone.Kind == target.Risk && t.Loss == nil
}

// A Compared is one loss of both models in a table of a pair.
type Compared struct {
	Figure string
	// Most is the greatest loss, of which the cells and sums hold shares.
	Most float64
	// In returns both models' shares in a cell. In a gap it has only by how much each is the worse. It is nil for a region.
	In func(row, column int) (first, second float64)
	// NeedsBins means that it says nothing if a model's bins were waived.
	NeedsBins bool
}

// Compared returns the losses that a table of a pair shows, in the order of their sums. It needs the bins.
func (l Layout) Compared(table int) (all []Compared) {
	t := l.Tables[table]
	losses := lossesInPair(t)
	if !l.Noisy && t.Alone.Kind == target.Risk && losses[0].Figure != brier[0].Figure { // exact cells show any loss
		losses = append(losses, brier...)
	}
	for _, own := range losses {
		c := Compared{Figure: own.Figure, Most: own.Most, NeedsBins: t.Classes != nil && own.Figure != "cost"}
		switch t.Kind {
		case target.Gap:
			columns, most := target.ErrorColumns(t.GapScale()), float64(t.GapScale().High)
			c.In = func(_, column int) (_, _ float64) {
				gap := columns[column].Value / most
				return max(gap, 0), max(-gap, 0)
			}
		case target.Joint:
			// The bins are public, and seldom reach the rule's greatest loss. Going by theirs takes less noise.
			first, ofFirst := lossesByCell(own, *t.Alone, l.Binning[table], c.NeedsBins)
			second, ofSecond := lossesByCell(own, *t.Alone, l.Second[table], c.NeedsBins)
			most, n := max(ofFirst, ofSecond, math.SmallestNonzeroFloat32), t.Alone.Columns
			c.Most, c.In = most, func(row, column int) (_, _ float64) {
				return first[row*n+column/n] / most, second[row*n+column%n] / most
			}
		}
		all = append(all, c)
	}
	return all
}

// lossesByCell returns one model's, row by row, and the greatest.
func lossesByCell(l loss.Loss, t target.Table, bins *binning.Bins, ofRisk bool) (losses []float64, most float64) {
	for cell := range t.Rows * t.Columns {
		column := cell % t.Columns
		output := float64(column)
		if ofRisk {
			output = float64(bins.Risks[column])
		} else if bins != nil {
			output = float64(bins.Class(column))
		}
		losses = append(losses, l.At(cell/t.Columns, output))
		most = max(most, losses[cell])
	}
	return losses, most
}

func (l Layout) sumsOfPair(part, table int) (sums []Sum) {
	t, steps, fine := l.Tables[table], uint64(pairSteps), uint64(fineSteps)
	if l.Study {
		steps = pairStepsInStudy
	}
	if t.Kind == target.Region {
		fine = uint64(t.Loss.Steps)
	}
	add := func(figure string) {
		sums = append(sums, Sum{loss.Loss{Figure: figure, Steps: steps}, part, table, len(sums), fine})
	}
	for _, own := range lossesInPair(t) {
		for range moments {
			add(own.Figure)
		}
	}
	if sums != nil {
		add(loss.Remaining)
	}
	return sums
}

// termsInPair returns the counts that add up to a sum times its fine steps, plus its remainder.
func (l Layout) termsInPair(sum Sum, s *section) []tally.Term {
	first := sum.Part * l.part()
	if s.Kind == target.Region && sum.Figure != loss.Remaining {
		return []tally.Term{{Index: first + s.totals + sum.place, Coefficient: int64(sum.Steps)}}
	}
	share := func(int, int) float64 { return 1 }
	if sum.Figure != loss.Remaining {
		in := l.Compared(sum.Table)[sum.place/len(moments)].In
		share = func(row, column int) float64 { return min(moments[sum.place%len(moments)](in(row, column)), 1) }
	}
	terms := run(first+s.histogram, s.Rows*s.Columns)
	for i := range terms {
		terms[i].Coefficient = int64(math.Round(share(i/s.Columns, i%s.Columns)*float64(sum.fine))) * int64(sum.Steps)
	}
	return terms
}

// widthInPair returns that of a sum's noise. Replacing a record moves a loss's three sums by at most 2 in squared length,
// since the square is large only where the two losses cannot both move far. docs/reference/protocol/reports.md has the argument.
func (l Layout) widthInPair(sum Sum, ofCounts privacy.Width) privacy.Width {
	const forRounding = 2 // steps
	t, parts := l.Tables[sum.Table], 1
	moved := 2 * len(lossesInPair(t))
	if sum.Part > 0 { // it can leave one subgroup for another, which also moves their numbers
		moved = 2 * (moved + 1)
	}
	if sharesItsCost(t) {
		moved *= 2
	}
	if t.Alone.GivesLoss() {
		parts = int(t.Loss.Parts)
	}
	return ofCounts.ForSums(moved, sum.Steps+forRounding, parts)
}

// NoisedAgreements returns where a table's lie among the counts of a pair's score with noise. The range is empty if it has none.
func (l Layout) NoisedAgreements(part, table int) (from, to int) {
	from = part * l.noisedInPart()
	for _, s := range l.sections()[:table] {
		from += s.noised
	}
	matrix, _ := cellsOf(l.Tables[table])
	return from, from + matrix
}
