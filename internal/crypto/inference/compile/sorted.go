package compile

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// A forest of many trees tests each value many times, and a number for each level of each tree would be most of its bits.
// So such a forest's splits are sorted by threshold, value by value. The prover shows a value's rank among those thresholds once,
// and then that no chosen leaf lies left of a split below that rank, or right of any other.
//
// A value's splits are cut into blocks, so that the rank is a choice of a block and a choice of a place in it.

// mostInBlock keeps the weights of a block's places below 2^50.
const mostInBlock = 32

// blockCost is what a block's second side costs a prover, in bits.
const blockCost = 16

// placeWeights are the powers of 3. A digit from −2 to 2 cannot carry in that base, so one constraint holds for each place of a block.
var placeWeights = func() (powers [mostInBlock]int64) {
	for j, power := 0, int64(1); j < len(powers); j, power = j+1, 3*power {
		powers[j] = power
	}
	return powers
}()

// A ranking is a forest's splits of one value.
type ranking struct {
	input int32
	// ends has −1, the thresholds in order, and then the value's span for as long as the blocks go on. All are less
	// the value's least. A value of rank p is above ends[p], and at most ends[p+1].
	ends         []int64
	blocks, size int
	gapBits      int
	totals       []blockTotals
	wires        rankWires
}

// blockTotals adds up, over a block's splits, the wires that say on which side the chosen leaf lies.
type blockTotals struct {
	left, right circuit.Sum
	turns       circuit.Sum // right less left, times the weight of the split's place
}

// The first sides of a block's gates are wires in a row.
const (
	fromSide   = iota // the least value that has the chosen place in this block
	toSide            // the greatest
	straysSide        // the splits of other blocks that are passed on the wrong side, if the rank is in this one
	turnsSide
	blockSides
)

// rankings is those of a forest, by rising value.
type rankings struct {
	all []*ranking
	// of and rank have each split's ranking and its place there, in the order of the trees' nodes.
	of   []*ranking
	rank []int32
	// The totals become wires after every so many splits, so that a verifier need not keep every tree's wires until the end.
	unnamed, mostUnnamed int
}

// rankingsOf returns nil if a number for each level would cost no more.
func (c *compiler) rankingsOf(trees []intmodel.Tree) *rankings {
	// A key is a threshold, and below that its node's number.
	const nodeBits = 30
	keys, nodes, levelBits := map[int32][]int64{}, 0, 0
	for _, tree := range trees {
		levelBits += c.levelBits(tree.Nodes)
		for _, n := range tree.Nodes {
			if n != intmodel.Leaf {
				keys[n.Input] = append(keys[n.Input], (c.threshold(n)-c.values[n.Input].least)<<nodeBits|int64(nodes))
			}
			nodes++
		}
	}
	rs, cost := &rankings{of: make([]*ranking, nodes), rank: make([]int32, nodes), mostUnnamed: max(1024, nodes/32)}, 0
	for _, input := range slices.Sorted(maps.Keys(keys)) {
		sorted := keys[input]
		slices.Sort(sorted)
		r := &ranking{input: input, blocks: len(sorted)/cmp.Or(c.forcedBlock, mostInBlock) + 1}
		r.size, r.totals = len(sorted)/r.blocks+1, make([]blockTotals, r.blocks)
		r.ends = slices.Repeat([]int64{span(c.bounds.Values[input])}, r.blocks*r.size+1)
		r.ends[0] = -1
		for p, key := range sorted {
			n := key & (1<<nodeBits - 1)
			r.ends[p+1], rs.of[n], rs.rank[n] = key>>nodeBits, r, int32(p)
		}
		for p, end := range r.ends[1:] {
			r.gapBits = max(r.gapBits, width(end-r.ends[p]-1))
		}
		rs.all, cost = append(rs.all, r), cost+blockCost*r.blocks+2*(r.size+r.gapBits)
	}
	if cost >= levelBits && c.forcedBlock == 0 {
		return nil
	}
	// Growing these lists bit by bit would take a tenth of the time of compiling.
	const room = 12
	for _, r := range rs.all {
		for b, memory := 0, make(circuit.Form, 4*room*r.blocks); b < r.blocks; b, memory = b+1, memory[4*room:] {
			t := &r.totals[b]
			t.left.Linear, t.right.Linear, t.turns.Linear = memory[:0:room], memory[room:room:2*room], memory[2*room:2*room:4*room]
		}
	}
	c.Wires = slices.Grow(c.Wires, 2*nodes)
	return rs
}

// levelBits counts those that [compiler.addLevel] would add for a tree.
func (c *compiler) levelBits(nodes []intmodel.Node) (bits int) {
	widths, depths := make([]int, 0, 16), make([]int, 1, 16)
	for _, n := range nodes {
		depth := depths[len(depths)-1]
		depths = depths[:len(depths)-1]
		if n == intmodel.Leaf {
			continue
		}
		if depth == len(widths) {
			widths = append(widths, 0)
		}
		wider := max(width(span(c.bounds.Values[n.Input]))-widths[depth], 0)
		widths[depth], bits, depths = widths[depth]+wider, bits+wider, append(depths, depth+1, depth+1)
	}
	return bits
}

// addToBlocks takes the splits of a tree, which has so many of the forest's nodes before it.
func (c *compiler) addToBlocks(rs *rankings, levels [][]split, before int) {
	for _, level := range levels {
		for _, s := range level {
			r, p := rs.of[before+s.node], int(rs.rank[before+s.node])
			b, weight := &r.totals[p/r.size], placeWeights[p%r.size]
			b.left.Add(1, s.left)
			b.right.Add(1, s.right)
			b.turns.Add(weight, s.right).Add(-weight, s.left)
		}
		rs.unnamed += len(level)
	}
	if rs.unnamed >= rs.mostUnnamed {
		c.nameTotals(rs)
	}
}

func (c *compiler) nameTotals(rs *rankings) {
	rs.unnamed = 0
	for _, r := range rs.all {
		for b := range r.totals {
			for _, total := range [...]*circuit.Sum{&r.totals[b].left, &r.totals[b].right, &r.totals[b].turns} {
				if len(total.Linear) > 1 {
					named := c.Define(circuit.Sum{Linear: slices.Clone(total.Linear)})
					total.Linear = append(total.Linear[:0], circuit.Term{Wire: named, Coefficient: 1})
				}
			}
		}
	}
}

// addRankings follows the trees, and tells each of their splits where its block's sides are. It returns the step that must come before their walks.
func (c *compiler) addRankings(rs *rankings, nodes []node) func(*record) {
	c.nameTotals(rs)
	all := rs.all
	for _, r := range all {
		c.addRanking(r)
	}
	for n, r := range rs.of {
		if r != nil {
			size := int32(r.size)
			nodes[n].wire, nodes[n].number = r.wires.sides+circuit.Wire(rs.rank[n]/size*blockSides), rs.rank[n]%size
		}
	}
	return func(rec *record) {
		for _, r := range all {
			clear(rec.wires[r.wires.sides:][:blockSides*r.blocks])
		}
	}
}

// rankWires are the numbers of one ranking, and the first of its blocks' sides.
type rankWires struct {
	block                       []circuit.Wire
	place                       choice
	above, below, digits, sides circuit.Wire
}

// addRanking has a constraint for each of a block's sides.
func (c *compiler) addRanking(r *ranking) {
	w := &r.wires
	*w = rankWires{block: c.Choice(r.blocks), place: c.addChoice(r.size), above: c.Number(r.gapBits), below: c.Number(r.gapBits)}
	v := c.values[r.input].number
	required := [blockSides]circuit.Sum{fromSide: circuit.Total(w.above).Plus(-1, v), toSide: circuit.Sum{}.Plus(-1, w.below).Plus(-1, v)}
	// A place's digit is its right less its left, plus 1 from the chosen place on. That is a bit only if the split is not passed on the wrong side.
	w.digits = circuit.Wire(len(c.Wires))
	for j, e := range w.place.wires {
		required[turnsSide] = required[turnsSide].Plus((3*placeWeights[r.size-1]-placeWeights[j])/2, e).Plus(-placeWeights[j], c.Number(1))
	}
	w.sides = circuit.Wire(len(c.Wires))
	var strays circuit.Sum
	for _, later := range r.totals[1:] {
		strays = strays.PlusSum(1, later.right)
	}
	for b, chosen := range w.block {
		sides := [blockSides]circuit.Sum{straysSide: strays, turnsSide: r.totals[b].turns}
		sides[fromSide].Linear, sides[toSide].Linear = make(circuit.Form, 0, r.size), make(circuit.Form, 0, r.size)
		for j, e := range w.place.wires {
			sides[fromSide].Add(r.ends[b*r.size+j]+1, e)
			sides[toSide].Add(r.ends[b*r.size+j+1], e)
		}
		for n, side := range sides {
			wire := circuit.Wire(len(c.Wires))
			c.Wires, c.assigned = append(c.Wires, circuit.Definition{Form: side.Linear}), append(c.assigned, wire)
			required[n] = required[n].PlusSum(1, c.Multiply(circuit.Total(wire), circuit.Total(chosen)))
		}
		if b+1 < r.blocks {
			strays = circuit.Total(w.sides+circuit.Wire(blockSides*b+straysSide)).PlusSum(1, r.totals[b].left).PlusSum(-1, r.totals[b+1].right)
		}
	}
	for _, s := range required {
		c.Require(s)
	}
	r.totals = nil
	c.then(func(rec *record) { r.assign(rec, rec.wires[v]) })
}

// rightShift is where a block's count of splits passed on the right lies, above that of those passed on the left, until the walks have ended.
const rightShift = 32

// addTurns takes the trees from these nodes to their leaves, and adds each split that is passed to its block's sides.
func (w *walk) addTurns(r *record, at *[treesTogether]int32) {
	// A load may have to wait for the address of every store before it. So the walks go first, and the blocks follow.
	var passed [128]struct{ sides, place, right, mask int32 }
	for moves := range slices.Chunk(w.moves, len(passed)) {
		for i, m := range moves {
			n := &w.nodes[at[m.tree]]
			right := int32((n.threshold - r.values[n.input]) >> 63)
			p := &passed[i]
			p.sides, p.place, p.right, p.mask, at[m.tree] = int32(n.wire), n.number, right, n.mask, n.next[right&1]
		}
		for _, p := range passed[:len(moves)] {
			right, mask, sides := int64(p.right), int64(p.mask), (*[blockSides]int64)(r.wires[p.sides:])
			sides[straysSide] += 1 << (right & rightShift) & mask
			sides[turnsSide] += (right - (placeWeights[p.place&(mostInBlock-1)] ^ right)) & mask
		}
	}
}

// assign follows the walks. It takes the value less its least.
func (r *ranking) assign(rec *record, v int64) {
	w, rank := &r.wires, 0
	for n := len(r.ends) - 1; n > 1; n -= n / 2 {
		rank += n / 2 & int((r.ends[rank+n/2]-v)>>63)
	}
	// This divides in constant time.
	block := int(uint64(rank) * (1<<40/uint64(r.size) + 1) >> 40)
	place := rank - block*r.size
	choose(rec.wires, w.block, block)
	w.place.set(rec, place)
	rec.wires[w.above], rec.wires[w.below] = v-r.ends[rank]-1, r.ends[rank+1]-v

	all, strays := rec.wires[w.sides:][:blockSides*r.blocks], int64(0)
	for b := range r.blocks {
		strays += all[blockSides*b+straysSide] >> rightShift
	}
	for b := range r.blocks {
		sides, ends := all[blockSides*b:][:blockSides], r.ends[b*r.size+place:][:2]
		passed := sides[straysSide]
		strays -= passed >> rightShift
		sides[fromSide], sides[toSide], sides[straysSide] = ends[0]+1, ends[1], strays
		strays += passed & (1<<rightShift - 1)
	}
	digits := uint64(all[blockSides*block+turnsSide] + (3*placeWeights[r.size-1]-placeWeights[place])/2)
	for j := range circuit.Wire(r.size) {
		rec.wires[w.digits+j], digits = int64(digits%3), digits/3
	}
}

// A choice is some bits of which one is 1. A prover is told which in the way that it is told of a tree's leaf.
type choice struct {
	wires []circuit.Wire
	entry int // in the paths
}

func (c *compiler) addChoice(n int) choice {
	wires := c.Choice(n)
	c.trees, c.paths = append(c.trees, circuit.Tree{FirstLeaf: wires[0], Leaves: n}), c.paths+1
	return choice{wires, c.paths - 1}
}

func (c *choice) set(r *record, chosen int) {
	if len(r.paths) > 0 {
		r.paths[c.entry] = int64(chosen)
	} else {
		r.wires[c.wires[chosen]] = 1
	}
}
