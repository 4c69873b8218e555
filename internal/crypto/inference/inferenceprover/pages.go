package inferenceprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// byPage cuts a column with an entry for each place into its pages.
func byPage[T any](pages []inference.Page, column []T) [][]T {
	return lists.Map(pages, func(page inference.Page) []T { return column[page.First:][:page.Filled] })
}

// This file is the prover's work on all records, a page at a time. The pages'
// quadratic form is Σ h[i]·(η^(i+1)·(X − v[i]) + β) + x[i]·λ[i], without X and β in
// the padding. Tables are read at addresses that depend on the records' cells.

// hit is a sampled place in a page, and its weight in the link. λ is their sum.
type hit struct {
	at     int
	weight group.Scalar
}

// linkReader gives the link's column x. Its entries are the outcome, and in the first table the packs, mixed.
type linkReader struct {
	*prover
	byOutcome [][]group.Scalar // for each table
	ofPacks   *scalars.Combination
}

func (p *prover) newLinkReader() *linkReader {
	r := &linkReader{prover: p, ofPacks: scalars.NewCombination(scalars.Scaled(scalars.ForLimbs(), p.Mix[:p.Packs()]), p.PackWidth)}
	for table := range p.Tables() {
		multiples := make([]group.Scalar, p.Model.Outcomes(table))
		for o := 1; o < len(multiples); o++ {
			multiples[o].Add(&multiples[o-1], &p.Mix[p.Packs()+table])
		}
		r.byOutcome = append(r.byOutcome, multiples)
	}
	return r
}

// read sets x to the entries of a page.
func (r *linkReader) read(x []group.Scalar, page inference.Page) {
	byOutcome := r.byOutcome[page.Table]
	for i, outcome := range r.commitment.outcomes[page.First:][:len(x)] {
		x[i] = byOutcome[outcome]
	}
	if page.Table == 0 {
		r.ofPacks.AddLimbsTo(x, func(t int) []scalars.Limbs { return r.set.packed[t][page.First:] })
	}
}

// weigh returns the sum of the entries that are hit in a page, each times its weight.
// It gathers them before it uses any, so that they come from memory together.
func (r *linkReader) weigh(page inference.Page, hits []hit) *group.Scalar {
	x, weights := make([]group.Scalar, len(hits)), make([]group.Scalar, len(hits))
	for n, hit := range hits {
		x[n], weights[n] = r.byOutcome[page.Table][r.commitment.outcomes[page.First+hit.at]], hit.weight
	}
	packs := make([]scalars.Limbs, len(hits))
	for t := 0; page.Table == 0 && t < r.Packs(); t++ {
		for n := range hits {
			packs[n] = r.set.packed[t][page.First+hits[n].at]
		}
		scalars.AddScaledLimbs(x, &r.Mix[t], packs)
	}
	return scalars.Dot(weights, x)
}

// sumPages commits to each page's share of the link and of the reciprocals' sum, and
// ties their total to the ciphertexts.
func (p *prover) sumPages() error {
	p.DrawCountWeights(p.out)
	p.hits = make([][]hit, p.TablePages())
	gamma := p.Gamma.Expand(p.Run)
	for k := range p.R {
		for i, weight := range scalars.Scaled(&p.R[k], gamma) {
			page, at := p.Locate(p.Place(k, i))
			p.hits[page] = append(p.hits[page], hit{at, weight})
		}
	}
	sums, link := make([]group.Scalar, len(p.Pages)), p.newLinkReader()
	if err := p.workers.Each(len(p.Pages), func(k int) {
		page, reciprocals := p.Pages[k], p.OfZone(p.Reciprocals, p.Pages[k].Zone)
		sums[k] = *scalars.Product(p.Beta, scalars.TotalAt(reciprocals, p.commitment.cells[page.First:][:page.Filled]))
		sums[k].Add(&sums[k], link.weigh(page, p.hits[k%len(p.hits)]))
	}); err != nil {
		return err
	}
	p.sums, p.sumBlinders = sums, scalars.Random(len(sums))
	p.out.Points("D", pedersenprover.CommitValues(sums, p.sumBlinders)...)
	p.proveCounts(new(group.Scalar).Add(scalars.Total(p.sumBlinders), p.maskLinkBlinder))
	return nil
}

// loadedPage holds a page's columns, as far as it has records.
type loadedPage struct {
	// reciprocals has h on the left, and what multiplies it on the right.
	reciprocals sides
	link        []group.Scalar
}

func (p *prover) loadPage(into *loadedPage, page inference.Page, weights []group.Scalar, link *linkReader) {
	h, factor, x := into.reciprocals.left[:page.Filled], into.reciprocals.right[:page.Filled], into.link[:page.Filled]
	reciprocals, differences := p.OfZone(p.Reciprocals, page.Zone), p.OfZone(p.Differences, page.Zone)
	for i, cell := range p.commitment.cells[page.First:][:page.Filled] {
		h[i], factor[i], x[i] = reciprocals[cell], *p.Beta, differences[cell]
	}
	scalars.AddTimes(factor, weights, x)
	link.read(x, page)
	*into = loadedPage{sides{h, factor}, x}
}

// foldPages folds every page into the three columns of f.
func (p *prover) foldPages() error {
	p.Eta = p.out.Challenge("eta")
	weights, link := p.PlaceWeights().Expand(p.PageSize), p.newLinkReader()
	h, x := p.strip(p.ColumnStrip(inference.ReciprocalColumn)), p.strip(p.ColumnStrip(inference.LinkColumn))
	folded, lambda := sides{h, scalars.Times(p.strip(p.ColumnStrip(inference.CellColumn)), weights)}, make([]group.Scalar, p.PageSize)
	for i := range folded.right {
		folded.right[i].Negate(&folded.right[i])
	}
	value, blinder := new(group.Scalar).Add(scalars.Dot(h, folded.right), &p.pagePads[0]), group.RandomScalar()
	value.Add(value, p.pad(inference.PagesPad))
	p.out.Points("T", pedersenprover.CommitValues([]group.Scalar{*value}, []group.Scalar{*blinder})...)

	const together = 2
	if err := parallel.InTurn(p.workers, len(p.Pages), together, func(ready *[together]loadedPage, from, to int) {
		for n, page := range p.Pages[from:to] {
			if ready[n].link == nil {
				ready[n] = loadedPage{newSides(p.PageSize), make([]group.Scalar, p.PageSize)}
			}
			p.loadPage(&ready[n], page, weights, link)
		}
	}, func(ready *[together]loadedPage, from, to int) error {
		for n := range to - from {
			p.foldPage(&ready[n], folded, x, lambda)
		}
		return nil
	}); err != nil {
		return err
	}
	squares := scalars.Times(p.U, p.U)
	value.Add(value, scalars.Dot(squares, p.sums))
	blinder.Add(blinder, scalars.Dot(squares, p.sumBlinders))
	p.out.Scalars("pages", foldPads(p.pagePads, p.U), value, blinder)

	p.pageSides = sides{slices.Concat(h, x), slices.Concat(folded.right, lambda)}
	p.recoverCells(folded.right)
	p.foldPageBlinders()
	return nil
}

// foldPage sends the next page's cross term, and folds the page into the two sides of the reciprocals, x and λ.
func (p *prover) foldPage(page *loadedPage, folded sides, x, lambda []group.Scalar) {
	k, cross := len(p.U), folded.cross(page.reciprocals)
	cross.Add(cross, scalars.Dot(lambda, page.link))
	for _, hit := range p.hits[k%len(p.hits)] {
		scalars.AddProduct(cross, &hit.weight, &x[hit.at])
	}
	p.out.Scalars("t", cross.Add(cross, &p.pagePads[1+k]))
	u := p.out.Challenge("u")
	folded.add(u, page.reciprocals)
	scalars.AddScaled(x, u, page.link)
	for _, hit := range p.hits[k%len(p.hits)] {
		scalars.AddProduct(&lambda[hit.at], u, &hit.weight)
	}
	p.U = append(p.U, *u)
}

// recoverCells sets the folded column v, given what multiplies the folded reciprocals.
func (p *prover) recoverCells(factor []group.Scalar) {
	weighted := scalars.Scaled(scalars.Minus(scalars.One()), factor)
	for _, piece := range p.KnownFactor() {
		piece.AddWithin(weighted)
	}
	inverses := scalars.Powers(new(group.Scalar).Invert(p.Eta), p.PageSize+1)[1:]
	copy(p.strip(p.ColumnStrip(inference.CellColumn)), scalars.Times(weighted, inverses))
}

func (p *prover) foldPageBlinders() {
	blinders, pages := p.blinders[p.ColumnStrip(0):], p.TablePages()
	link, cell, reciprocal := &blinders[inference.LinkColumn], &blinders[inference.CellColumn], &blinders[inference.ReciprocalColumn]
	for t := range p.Packs() {
		scalars.AddProduct(link, &p.Mix[t], scalars.Dot(p.U[:pages], p.set.blinders[t*pages:]))
	}
	for table := range p.Tables() {
		outcomes := scalars.Dot(inference.InTable(p.Pagination, p.U, table), p.commitment.blinders[table*pages:])
		scalars.AddProduct(link, &p.Mix[p.Packs()+table], outcomes)
		cell.Add(cell, outcomes)
	}
	scalars.AddProduct(cell, p.Zeta, scalars.Dot(p.U, p.set.blinders[p.Packs()*pages:]))
	reciprocal.Add(reciprocal, scalars.Dot(p.U, p.reciprocalBlinders))
}
