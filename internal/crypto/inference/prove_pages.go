package inference

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
)

// This file is the prover's work on all records, a page at a time. The pages'
// quadratic form is Σ h[i]·(η^(i+1)·(X − v[i]) + β) + x[i]·λ[i], without X and β in
// the padding. Tables are read at addresses that depend on the records' cells.

// hit is a sampled place in a page, and its weight in the link. λ is their sum.
type hit struct {
	at     int
	weight group.Scalar
}

// commitReciprocals commits to 1/(X − v) for every record, and to each page's pad.
func (p *prover) commitReciprocals() error {
	points, cells := make([]group.Point, len(p.pages)), byPage(p.pages, p.cells)
	p.reciprocalBlinders = scalars.Random(len(points))
	first := 0
	for z, zone := range p.zones {
		pages := ceil(zone.records, p.pageSize)
		if err := p.workers.Split(pages, pagesTogether, func(from, to int) {
			from, to = first+from, first+to
			copy(points[from:], pedersen.CommitFromTable(cells[from:to], p.pageSize, p.ofZone(p.reciprocals, z), p.reciprocalBlinders[from:to]))
		}); err != nil {
			return err
		}
		first += pages
	}
	pedersen.AddValues(points, p.pagePads[1:])
	p.out.Points("H", points...)
	return nil
}

// linkReader gives the link's column x. Its entries are the packs and the outcome, mixed.
type linkReader struct {
	*prover
	byPack, byOutcome []group.Scalar
}

func (p *prover) newLinkReader() *linkReader {
	r := &linkReader{p, p.mix[:p.packs()], make([]group.Scalar, p.model.program.Outcomes)}
	for o := 1; o < len(r.byOutcome); o++ {
		r.byOutcome[o].Add(&r.byOutcome[o-1], &p.mix[p.packs()])
	}
	return r
}

// read sets x to the entries of the places from first on.
func (r *linkReader) read(x []group.Scalar, first int) {
	for i, outcome := range r.commitment.outcomes[first:][:len(x)] {
		x[i] = r.byOutcome[outcome]
	}
	for t := range r.byPack {
		scalars.AddScaledLimbs(x, &r.byPack[t], r.set.packed[t][first:])
	}
}

// sumPages commits to each page's share of the link and of the reciprocals' sum, and
// ties their total to the ciphertexts.
func (p *prover) sumPages() error {
	p.drawCountWeights(p.out)
	p.hits = make([][]hit, len(p.pages))
	gamma := p.gamma.Expand(p.run)
	for k := range p.r {
		for i, weight := range scalars.Scaled(&p.r[k], gamma) {
			page, at := p.locate(p.place(k, i))
			p.hits[page] = append(p.hits[page], hit{at, weight})
		}
	}
	sums, link := make([]group.Scalar, len(p.pages)), p.newLinkReader()
	if err := p.workers.Each(len(p.pages), func(k int) {
		page, reciprocals := p.pages[k], p.ofZone(p.reciprocals, p.pages[k].zone)
		var total group.Scalar
		for _, cell := range p.cells[page.first:][:page.filled] {
			total.Add(&total, &reciprocals[cell])
		}
		sums[k] = *scalars.Product(p.beta, &total)
		for _, hit := range p.hits[k] {
			var x [1]group.Scalar
			link.read(x[:], page.first+hit.at)
			scalars.AddProduct(&sums[k], &hit.weight, &x[0])
		}
	}); err != nil {
		return err
	}
	p.sums, p.sumBlinders = sums, scalars.Random(len(sums))
	p.out.Points("D", pedersen.CommitValues(sums, p.sumBlinders)...)
	p.proveCounts(new(group.Scalar).Add(scalars.Total(p.sumBlinders), p.maskLinkBlinder))
	return nil
}

// loadedPage holds a page's columns, as far as it has records.
type loadedPage struct {
	// reciprocals has h on the left, and what multiplies it on the right.
	reciprocals sides
	link        []group.Scalar
}

func (p *prover) loadPage(into *loadedPage, page page, weights []group.Scalar, link *linkReader) {
	h, factor, x := into.reciprocals.left[:page.filled], into.reciprocals.right[:page.filled], into.link[:page.filled]
	reciprocals, differences := p.ofZone(p.reciprocals, page.zone), p.ofZone(p.differences, page.zone)
	for i, cell := range p.cells[page.first:][:page.filled] {
		h[i], factor[i], x[i] = reciprocals[cell], *p.beta, differences[cell]
	}
	scalars.AddTimes(factor, weights, x)
	link.read(x, page.first)
	*into = loadedPage{sides{h, factor}, x}
}

// foldPages folds every page into the masks of its three columns.
func (p *prover) foldPages() error {
	p.eta = p.out.Challenge("eta")
	weights, link := p.placeWeights().Expand(p.pageSize), p.newLinkReader()
	h, x := p.strip(p.columnStrip(reciprocalColumn)), p.strip(p.columnStrip(linkColumn))
	folded, lambda := sides{h, scalars.Times(p.strip(p.columnStrip(cellColumn)), weights)}, make([]group.Scalar, p.pageSize)
	for i := range folded.right {
		folded.right[i].Negate(&folded.right[i])
	}
	value, blinder := new(group.Scalar).Add(scalars.Dot(h, folded.right), &p.pagePads[0]), group.RandomScalar()
	p.out.Points("T", pedersen.CommitValues([]group.Scalar{*value}, []group.Scalar{*blinder})...)

	ready := make([]loadedPage, min(p.workers.Workers(), len(p.pages)))
	for n := range ready {
		ready[n] = loadedPage{newSides(p.pageSize), make([]group.Scalar, p.pageSize)}
	}
	for pages := range slices.Chunk(p.pages, len(ready)) {
		if err := p.workers.Each(len(pages), func(n int) { p.loadPage(&ready[n], pages[n], weights, link) }); err != nil {
			return err
		}
		for _, page := range ready[:len(pages)] {
			k, cross := len(p.u), folded.cross(page.reciprocals)
			cross.Add(cross, scalars.Dot(lambda, page.link))
			for _, hit := range p.hits[k] {
				scalars.AddProduct(cross, &hit.weight, &x[hit.at])
			}
			p.out.Scalars("t", cross.Add(cross, &p.pagePads[1+k]))
			u := p.out.Challenge("u")
			folded.add(u, page.reciprocals)
			scalars.AddScaled(x, u, page.link)
			for _, hit := range p.hits[k] {
				scalars.AddProduct(&lambda[hit.at], u, &hit.weight)
			}
			p.u = append(p.u, *u)
		}
	}
	squares := scalars.Times(p.u, p.u)
	value.Add(value, scalars.Dot(squares, p.sums))
	blinder.Add(blinder, scalars.Dot(squares, p.sumBlinders))
	p.out.Scalars("pages", foldPads(p.pagePads, p.u), value, blinder)

	p.pageSides = sides{slices.Concat(h, x), slices.Concat(folded.right, lambda)}
	p.recoverCells(folded.right)
	p.foldPageBlinders()
	return nil
}

// recoverCells sets the folded column v, given what multiplies the folded reciprocals.
func (p *prover) recoverCells(factor []group.Scalar) {
	weighted := scalars.Scaled(scalars.Minus(scalars.One()), factor)
	for _, piece := range p.knownFactor() {
		piece.addTo(weighted)
	}
	inverses := scalars.Powers(new(group.Scalar).Invert(p.eta), p.pageSize+1)[1:]
	copy(p.strip(p.columnStrip(cellColumn)), scalars.Times(weighted, inverses))
}

func (p *prover) foldPageBlinders() {
	enrolled := make([]group.Scalar, p.packs()+1) // the packs, and then the rows
	for t := range enrolled {
		enrolled[t] = *scalars.Dot(p.u, p.set.blinders[t*len(p.pages):])
	}
	outcomes, blinders := scalars.Dot(p.u, p.commitment.blinders), p.blinders[p.columnStrip(0):]
	link, cell, reciprocal := &blinders[linkColumn], &blinders[cellColumn], &blinders[reciprocalColumn]
	scalars.AddProduct(link.Add(link, scalars.Dot(p.mix[:p.packs()], enrolled)), &p.mix[p.packs()], outcomes)
	scalars.AddProduct(cell.Add(cell, outcomes), p.zeta, &enrolled[p.packs()])
	reciprocal.Add(reciprocal, scalars.Dot(p.u, p.reciprocalBlinders))
}
