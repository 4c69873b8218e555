// Package synth makes the synthetic records and the ONNX models of a benchmark run.
//
// Call [New] with a plan, then ask for any hospital's records or any arrival's model, in any order and from any
// goroutine. Each follows from the seed and its own index, is the same on every machine (package draw says what that
// takes), and is not kept: ask again rather than hold thousands. Models learn from a public sample that shares no
// record with a hospital.
package synth

import (
	"fmt"
	"sync"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/draw"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// A World makes the records and models of one plan.
type World struct {
	plan       *workload.Plan
	challenges []challenge
}

// A challenge holds what is shared by all its records and models. The costly parts are made when first needed.
type challenge struct {
	population *population
	public     func() *records.Set
	pretrained map[string]func() network // by the hidden widths, as printed
}

// New returns the world of a plan.
func New(plan *workload.Plan) *World {
	w := &World{plan: plan}
	for i, spec := range plan.Challenges {
		if first := plan.FirstOn(i); first != i {
			w.challenges = append(w.challenges, w.challenges[first])
			continue
		}
		population := newPopulation(draw.Stream(plan.Seed, "population", i), spec)
		c := challenge{population: population, pretrained: map[string]func() network{}}
		c.public = sync.OnceValue(func() *records.Set {
			size := max(20_000, 200*spec.Classes)
			return population.sample(draw.Stream(plan.Seed, "public sample", i), population.average(), spec.Name+"-public", size)
		})
		for _, model := range plan.Models {
			c.pretrained[fmt.Sprint(model.Hidden)] = sync.OnceValue(func() network {
				return pretrain(draw.Stream(plan.Seed, "pretraining", i), c.public(), model.Hidden)
			})
		}
		w.challenges = append(w.challenges, c)
	}
	return w
}

// Schema returns the columns and classes of a challenge.
func (w *World) Schema(challenge int) records.Schema {
	return w.challenges[challenge].population.schema
}

// PublicSample returns the records that a challenge's models learn from. They are shared: do not change them.
func (w *World) PublicSample(challenge int) *records.Set {
	return w.challenges[challenge].public()
}

// TestSet returns the records on which a hospital scores a challenge's models.
func (w *World) TestSet(challenge, hospital int) *records.Set {
	return w.hospitalSet("test", challenge, hospital, w.plan.TestRecords[hospital])
}

// TrainingSet returns further records of the same hospital, for joint training.
func (w *World) TrainingSet(challenge, hospital int) *records.Set {
	return w.hospitalSet("training", challenge, hospital, w.plan.TrainingRecords[hospital])
}

func (w *World) hospitalSet(use string, challenge, hospital, size int) *records.Set {
	challenge = w.plan.FirstOn(challenge)
	population := w.challenges[challenge].population
	spec := w.plan.Challenges[challenge]
	site := population.site(draw.Stream(w.plan.Seed, "site", challenge, hospital), spec.LabelSkew)
	rng := draw.Stream(w.plan.Seed, use+" set", challenge, hospital)
	return population.sample(rng, site, fmt.Sprintf("%s-%s-%d", spec.Name, use, hospital), size)
}

// Model returns the file that an arrival sends. Unless it is malformed, it takes float32 [N, features] and gives
// float32 probabilities [N, classes]; trees also give an int64 label.
func (w *World) Model(arrival int) []byte {
	a := w.plan.Arrivals[arrival]
	c := w.challenges[a.Challenge]
	spec := w.plan.Arrivals[a.Original].Model
	rng := draw.Stream(w.plan.Seed, "model", a.Original)

	var m classifier
	if spec.Kind == workload.Trees {
		m = growForest(rng, c.public(), spec.Trees, spec.Depth)
	} else {
		net := c.pretrained[fmt.Sprint(spec.Hidden)]().fineTuned(rng, c.public())
		if spec.Kind == workload.Malformed {
			return flaws[w.malformedBefore(arrival)%len(flaws)](net)
		}
		m = net
	}
	if a.Model.Kind == workload.Repeat {
		m.nudge(draw.Stream(w.plan.Seed, "nudge", arrival))
	}
	return padded(m.export().Bytes(), spec.PaddingMiB, rng)
}

// malformedBefore lets malformed arrivals take the flaws in turn, so that even a short run tries several.
func (w *World) malformedBefore(arrival int) (n int) {
	for _, a := range w.plan.Arrivals[:arrival] {
		if a.Model.Kind == workload.Malformed {
			n++
		}
	}
	return n
}
