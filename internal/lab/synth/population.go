package synth

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/draw"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// These lengths are in units of the noise, which is 1 in each feature.
const (
	centreLength = 1.2
	splitLength  = 2.0
	shiftSize    = 0.2 // in each feature
)

// A population is the patients of one challenge. A record of class c is
//
//	centres[c] ± splits[c] + its hospital's shift + noise
//
// with either sign as likely. A linear model can use only the centres; networks and trees can use the splits too.
type population struct {
	schema          records.Schema
	centres, splits [][]float32
}

// A site is how one hospital's patients differ from the population's.
type site struct {
	labelMix []float64
	shift    []float32
}

func newPopulation(rng *rand.Rand, spec workload.Challenge) *population {
	p := &population{schema: records.Schema{Targets: target.Classification("label")}}
	for i := range spec.Features {
		p.schema.Features = append(p.schema.Features, fmt.Sprintf("feature_%d", i))
	}
	importance := draw.Zipf(spec.Features, 0.5) // as in real tables, a few features say the most
	// The noise of hundreds of features would hide a signal of fixed length from a model with a small sample.
	boost := sqrt(sqrt(float32(max(spec.Features, 32)) / 32))
	for i := range spec.Classes {
		p.schema.Targets[0].Classes = append(p.schema.Targets[0].Classes, fmt.Sprintf("class_%d", i))
		p.centres = append(p.centres, direction(rng, importance, boost*centreLength))
		p.splits = append(p.splits, direction(rng, importance, boost*splitLength))
	}
	return p
}

// direction returns a random vector of about the given length, stretched along the important features.
func direction(rng *rand.Rand, importance []float64, length float32) []float32 {
	vector, scales := make([]float32, len(importance)), make([]float32, len(importance))
	for i, weight := range importance {
		scales[i] = float32(weight)
	}
	scale := length / sqrt(dot(scales, scales))
	for i := range vector {
		vector[i] = draw.Bell(rng) * scales[i] * scale
	}
	return vector
}

// average is the site of the public sample: no shift, and every class as common.
func (p *population) average() site {
	return site{labelMix: draw.Zipf(len(p.centres), 0), shift: make([]float32, len(p.schema.Features))}
}

func (p *population) site(rng *rand.Rand, labelSkew float64) site {
	s := site{labelMix: draw.Zipf(len(p.centres), labelSkew), shift: make([]float32, len(p.schema.Features))}
	rng.Shuffle(len(s.labelMix), func(i, j int) { s.labelMix[i], s.labelMix[j] = s.labelMix[j], s.labelMix[i] })
	for i := range s.shift {
		s.shift[i] = shiftSize * draw.Bell(rng)
	}
	return s
}

// sample draws records at a site. Their ids begin with name.
func (p *population) sample(rng *rand.Rand, s site, name string, size int) *records.Set {
	set := &records.Set{
		Schema:   p.schema,
		Features: make([]float32, size*len(s.shift)),
		Labels:   make([]int, size),
		IDs:      make([]string, size),
	}
	for r := range size {
		class, _ := draw.Weighted(rng, s.labelMix)
		set.Labels[r], set.IDs[r] = class, name+"-"+strconv.Itoa(r)
		row := set.Row(r)
		for i := range row {
			row[i] = p.centres[class][i] + s.shift[i] + draw.Bell(rng)
		}
		addScaled(row, sign(rng), p.splits[class])
	}
	return set
}
