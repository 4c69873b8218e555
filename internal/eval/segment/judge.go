package segment

import (
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// These bound the time for one region, on a busy core of the machines that models' costs were fitted to. BenchmarkJudge checks them.
const (
	perRegion = 100 * time.Microsecond
	perWord   = 40 * time.Nanosecond
	// If distances are scored, each voxel takes so much, and more for each round along its row and its column, as does each of those lines.
	perVoxel, perLine        = 35 * time.Nanosecond, 150 * time.Nanosecond
	perRound, perScalarRound = 7 * time.Nanosecond, 80 * time.Nanosecond
)

// A Judge scores one model's masks on one set of patients. A patient whom it is never shown gets the worst of every score.
// It can score different patients at once.
type Judge struct {
	targets []bundle.Mask
	terms   []*wire.Target // of the same masks
	truths  io.ReaderAt
	worst   []uint32 // one patient's integers

	integers   []uint32 // whoever scores a patient owns that patient's
	workspaces sync.Pool
}

// A workspace is the memory for scoring one patient, which is used again.
type workspace struct {
	truth truth
	ruler ruler
	// Each pair has the model's, and then the truth's.
	regions, surfaces [2][]uint64
}

// NewJudge takes a challenge's targets and inputs, and the file that has so many patients' truths. It returns nil if no target is a mask.
func NewJudge(targets []*wire.Target, inputs []bundle.Input, truths io.ReaderAt, patients int) *Judge {
	j := &Judge{targets: bundle.MasksIn(targets, inputs), truths: truths}
	if j.targets == nil {
		return nil
	}
	j.workspaces.New = func() any { return new(workspace) }
	j.terms = targets[len(targets)-len(j.targets):]
	for _, t := range j.terms {
		for range t.Mask.Regions {
			j.worst = appendIntegers(j.worst, t, missed)
		}
	}
	j.integers = slices.Repeat(j.worst, patients)
	return j
}

// Cost bounds the processor time that [Judge.Score] takes for one patient.
func (j *Judge) Cost() (cost time.Duration) {
	if j == nil {
		return 0
	}
	for i, t := range j.targets {
		each := perRegion + perWord*time.Duration(gridOf(t.Most).words())
		if target.HasDistances(j.terms[i]) {
			each += gridOf(t.Most).measuring()
		}
		cost += each * time.Duration(len(t.Regions))
	}
	return cost
}

func (g grid) measuring() time.Duration {
	round := perRound
	if !useVectors {
		round = perScalarRound
	}
	along := func(places int) time.Duration {
		return time.Duration(roundsFor(places)) * (perLine + round*time.Duration(places))
	}
	rows, columns := time.Duration(g.rows), time.Duration(g.columns)
	return time.Duration(g.planes) * (perVoxel*rows*columns + rows*along(g.columns) + columns*along(g.rows))
}

// Bytes bounds the memory that scoring one patient takes, with the masks that are given.
func (j *Judge) Bytes() (bytes int) {
	if j == nil {
		return 0
	}
	for i, t := range j.targets {
		g := gridOf(t.Most)
		bytes += 3*t.Bytes() + 4*g.words()*wordBytes
		if target.HasDistances(j.terms[i]) {
			bytes += 4*bundle.Values(t.Most) + 24*g.rows*g.columns + 20*(g.planes+g.rows+g.columns)
		}
	}
	return bytes
}

// Score takes a patient's masks as [Pack] wrote them, in place of any that it was shown before. One that is nil, or has the wrong size,
// gets the worst scores. No mask can cause an error, which is always the machine's trouble. It takes the same steps for any masks, of any sides.
func (j *Judge) Score(patient int, masks [][]byte) error {
	w := j.workspaces.Get().(*workspace)
	defer j.workspaces.Put(w)
	truths, err := bundlefile.Section(j.truths, patient)
	if err != nil {
		return err
	}
	own := j.integers[patient*len(j.worst):][:0]
	for i, t := range j.targets {
		if err := w.truth.read(truths, t); err != nil {
			return err
		}
		drawn, isUsable := w.truth.packed, i < len(masks) && len(masks[i]) == len(w.truth.packed)
		if isUsable { // otherwise the truth stands in, to take the same time
			drawn = masks[i]
		}
		for region := range t.Regions {
			s := w.scoreRegion(j.terms[i], region, drawn)
			if !isUsable {
				s = missed
			}
			own = appendIntegers(own, j.terms[i], s)
		}
	}
	return nil
}

// Integers returns each patient's in turn: for each region of each mask, one for each of [loss.Of]. It is nil if the judge is.
// Call it once no more patients are being scored.
func (j *Judge) Integers() []uint32 {
	if j == nil {
		return nil
	}
	return j.integers
}

type scores struct{ dice, surfaceDice, hd95 float64 }

// missed is for a region that only one of the two masks has, or a model that failed.
var missed = scores{hd95: math.Inf(1)}

func appendIntegers(integers []uint32, t *wire.Target, s scores) []uint32 {
	byFigure := map[string]float64{loss.Dice: s.dice, loss.SurfaceDice: s.surfaceDice, loss.HD95: s.hd95}
	for _, l := range loss.Of(t) {
		integers = append(integers, uint32(l.Integer(0, byFigure[l.Figure])))
	}
	return integers
}

func (w *workspace) scoreRegion(t *wire.Target, region int, drawn []byte) scores {
	g := w.truth.grid
	for side, packed := range [2][]byte{drawn, w.truth.packed} {
		w.regions[side] = g.unpack(w.regions[side], packed[region*g.words()*wordBytes:])
	}
	s := scores{dice: dice(w.regions[0], w.regions[1])}
	if target.HasDistances(t) {
		s.surfaceDice, s.hd95 = w.scoreSurfaces(t.Mask, region)
	}
	switch isDrawn, isTrue := count(w.regions[0]) > 0, count(w.regions[1]) > 0; {
	case !isDrawn && !isTrue:
		return scores{dice: 1, surfaceDice: 1}
	case !isDrawn || !isTrue:
		return missed
	}
	return s
}

// scoreSurfaces takes as long if a region is empty, though its results then mean nothing.
func (w *workspace) scoreSurfaces(mask *wire.Mask, region int) (surfaceDice, hd95 float64) {
	for side, voxels := range w.regions {
		w.surfaces[side] = w.truth.surface(w.surfaces[side], voxels)
	}
	near, all := 0, 0
	for side := range w.surfaces {
		d := w.ruler.measure(w.truth.grid, w.truth.spacing, w.surfaces[side], w.surfaces[1-side])
		if len(mask.Tolerances) > 0 {
			near += d.within(mask.Tolerances[region])
		}
		all, hd95 = all+d.asked, max(hd95, d.percentile95())
	}
	return float64(near) / float64(all), hd95
}
