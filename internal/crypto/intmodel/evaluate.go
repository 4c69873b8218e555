package intmodel

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// A column holds one value for each record of a block, so that a vector instruction works on
// several records at once. The values are integers within ±MaxValue: every operation on them is
// exact, in any order and fused or not, and none is a denormal number, which would be slow.
type column [walk.Block]float64

// Evaluator runs a model on records, a block at a time. A hospital's running time is public, so the
// instructions that it runs depend only on the model and the number of records. The only addresses
// that depend on a record are those of a tree's walk. A tree is first brought into the cache. If it
// and its columns outgrow the first cache, varied records could still take twice as long as equal ones, so its walk is padded.
//
// It is not safe for concurrent use. [Evaluator.Clone] makes another cheaply.
type Evaluator struct {
	*plan
	blocks  [][]column // each has a column for every value
	scratch []forestScratch
	shallow shallowScratch
}

// A model with trees is run on several blocks at once, so that bringing a tree into the cache takes
// a small part of the time. Their values then take at most maxBlockValues columns.
const maxBlocks, maxBlockValues = 16, 4096

func (m *Model) blocksTogether() int {
	if !slices.ContainsFunc(m.Layers, func(l Layer) bool { return l.Kind == Forest }) {
		return 1
	}
	return min(max(maxBlockValues/m.values(), 1), maxBlocks)
}

// MostEvaluators returns how many fit in 512 MB, or 0 if that is more than a machine has cores.
func (m *Model) MostEvaluators() int {
	const room, manyCores = 512 << 20 / (8 * walk.Block), 128
	if most := room / m.values(); most < manyCores {
		return most
	}
	return 0
}

// values returns the length of the model's list.
func (m *Model) values() int {
	values := len(m.Features)
	for i := range m.Layers {
		values += len(m.Layers[i].Units)
	}
	return values
}

// A plan is a model in the form that the kernels read. It is immutable.
type plan struct {
	features, values, scores, together int // the last is the number of blocks that run at once
	layers                             []layerPlan
	heads                              []headPlan
}

type headPlan struct {
	scores int
	bins   []piece // gives the outcome, if there is one score
}

type layerPlan struct {
	sums       []sum
	pieces     []piece
	forest     *forest
	shallow    *shallowForest
	multiplies bool // each sum is that of a Product
}

// A sum gives ⌊scale·(bias + Σ weight·value)⌋, held between least and most.
type sum struct {
	inputs                   []int32
	weights                  []float64
	bias, scale, least, most float64
	// startsThree is set if the next two sums have the same inputs. Then each input is loaded once for all three.
	startsThree bool
}

// A piece gives intercept + slope·t, if it is the last of its table with t above its cut.
type piece struct{ cut, slope, intercept float64 }

// Evaluator returns an evaluator for m, which must be valid.
func (m *Model) Evaluator() *Evaluator {
	p := &plan{features: len(m.Features), values: len(m.Features), scores: len(m.Scores())}
	for i := range m.Layers {
		p.layers, p.values = append(p.layers, planLayer(&m.Layers[i])), p.values+len(m.Layers[i].Units)
	}
	p.together = m.blocksTogether()
	for i := range m.Heads {
		p.heads = append(p.heads, planHead(&m.Heads[i]))
	}
	return (&Evaluator{plan: p}).Clone()
}

// Clone returns an evaluator for another goroutine.
func (e *Evaluator) Clone() *Evaluator {
	blocks := slices.Collect(slices.Chunk(make([]column, e.together*e.values), e.values))
	return &Evaluator{plan: e.plan, blocks: blocks, scratch: make([]forestScratch, e.together)}
}

func planHead(h *Head) headPlan {
	if h.Scores > 1 {
		return headPlan{scores: h.Scores}
	}
	bins := Table{Cuts: h.Cuts, Slopes: make([]int64, h.Outcomes())}
	for bin := range h.Outcomes() {
		bins.Intercepts = append(bins.Intercepts, int64(bin))
	}
	return headPlan{1, bins.pieces()}
}

func planLayer(l *Layer) layerPlan {
	if l.isShallow() {
		return layerPlan{shallow: newShallowForest(l)}
	}
	if l.Kind == Forest {
		return layerPlan{forest: newForest(l)}
	}
	p := layerPlan{sums: make([]sum, len(l.Units)), pieces: l.Table.pieces(), multiplies: l.Kind == Product}
	converted := map[memory[int64]][]float64{}
	for j, u := range l.Units {
		weights, known := converted[memoryOf(u.Weights)]
		if !known {
			weights = lists.Convert[float64](u.Weights)
			converted[memoryOf(u.Weights)] = weights
		}
		s := sum{u.Inputs, weights, float64(u.Bias), math.Ldexp(1, -u.Shift), -MaxValue, MaxValue, l.startsThree(j)}
		switch l.Kind {
		case ReLU:
			s.least = 0
		case Step:
			s.least, s.most = 0, 1
		}
		p.sums[j] = s
	}
	return p
}

func (l *Layer) startsThree(j int) bool {
	return l.Kind != Product && j+2 < len(l.Units) && isSame(l.Units[j].Inputs, l.Units[j+1].Inputs) && isSame(l.Units[j].Inputs, l.Units[j+2].Inputs)
}

func (t *Table) pieces() (pieces []piece) {
	cut := math.Inf(-1)
	for k := range t.Slopes {
		if k > 0 {
			cut = float64(t.Cuts[k-1])
		}
		pieces = append(pieces, piece{cut, float64(t.Slopes[k]), float64(t.Intercepts[k])})
	}
	return pieces
}

// Outcomes sets each record's outcome for every head. Both lists have the records one after another, all in range.
func (e *Evaluator) Outcomes(features []int32, outcomes []uint16) {
	heads := len(e.heads)
	records := len(outcomes) / heads
	e.run(features[:records*e.features], func(first int, values []column) {
		scores := values[e.values-e.scores:]
		for h, head := range e.heads {
			if head.bins != nil {
				lookUp(&scores[0], head.bins)
			} else {
				rank(scores[:head.scores])
			}
			for i := range min(records-first, walk.Block) {
				outcomes[(first+i)*heads+h] = uint16(int64(scores[0][i]))
			}
			scores = scores[head.scores:]
		}
	})
}

// Outcome returns the first head's outcome for one record. It takes as long as a block of them.
func (e *Evaluator) Outcome(features []int32) int {
	outcomes := make([]uint16, len(e.heads))
	e.Outcomes(features, outcomes)
	return int(outcomes[0])
}

// Values calls f with the model's whole list of values for each record in turn. f must not keep the list.
func (e *Evaluator) Values(features []int32, f func(record int, values []int64)) {
	list := make([]int64, e.values)
	e.run(features, func(first int, values []column) {
		for i := range min(len(features)/e.features-first, walk.Block) {
			for v := range list {
				list[v] = int64(values[v][i])
			}
			f(first+i, list)
		}
	})
}

// run works out the values of each block of records, and passes them on with the number of its first record.
func (e *Evaluator) run(features []int32, done func(first int, values []column)) {
	records := len(features) / e.features
	for first := 0; first < records; first += e.together * walk.Block {
		blocks := e.blocks[:min((records-first+walk.Block-1)/walk.Block, e.together)]
		for b, values := range blocks {
			load(values[:e.features], features[(first+b*walk.Block)*e.features:])
		}
		made := e.features
		for i := range e.layers {
			made += e.layers[i].run(e, blocks, made)
		}
		for b, values := range blocks {
			done(first+b*walk.Block, values)
		}
	}
}

// run sets the layer's values, from first on, in each block. It returns their number.
func (l *layerPlan) run(e *Evaluator, blocks [][]column, first int) int {
	if l.shallow != nil {
		l.shallow.run(&e.shallow, blocks, first)
		return l.shallow.units
	}
	if l.forest != nil {
		l.forest.run(e.scratch, blocks, first)
		return len(l.forest.biases)
	}
	for _, values := range blocks {
		for j := 0; j < len(l.sums); j++ {
			switch {
			case l.multiplies:
				multiply(&values[first+j], values, &l.sums[j])
			case l.sums[j].startsThree:
				addUpThree((*[3]column)(values[first+j:]), values, (*[3]sum)(l.sums[j:]))
				j += 2
			default:
				addUp(&values[first+j], values, &l.sums[j])
			}
		}
		for j := 0; l.pieces != nil && j < len(l.sums); j++ {
			lookUp(&values[first+j], l.pieces)
		}
	}
	return len(l.sums)
}
