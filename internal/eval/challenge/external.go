package challenge

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ExternalModel names a model that each hospital runs by itself, as [wire.ExternalModel] does.
type ExternalModel struct {
	Name             string `toml:"name" json:"name"`
	Version          string `toml:"version,omitempty" json:"version,omitempty"`
	SHA256           string `toml:"sha256,omitempty" json:"sha256,omitempty"`
	ExtractionSHA256 string `toml:"extraction_sha256,omitempty" json:"extraction_sha256,omitempty"`
	// Edges and Risks are by default fitted to the sample.
	Edges []float32 `toml:"edges,omitempty" json:"edges"`
	Risks []float32 `toml:"risks,omitempty" json:"risks"`
}

// setExternalModel needs the challenge's targets, and may lower their bins.
func (f *File) setExternalModel(spec *wire.ChallengeSpec) error {
	e := f.ExternalModel
	if e == nil {
		return nil
	}
	digest, errModel := hex.DecodeString(strings.TrimPrefix(e.SHA256, "sha256:")) // as a container's is written
	script, errScript := hex.DecodeString(e.ExtractionSHA256)
	if errModel != nil || errScript != nil {
		return errors.New("the external model's sha256 and extraction_sha256 must be in hex, as sha256sum prints them")
	}
	spec.ExternalModel = &wire.ExternalModel{Name: e.Name, Version: e.Version, Sha256: digest, ExtractionSha256: script, Edges: e.Edges, Risks: e.Risks}
	if e.Edges != nil || e.Risks != nil || f.Sample == "" || len(target.OnlyClasses(spec.Targets)) != 2 || len(spec.Features) != 1 || spec.Targets[0].Bins == 0 {
		return nil // the check of the terms says what is wrong
	}
	schema := sampleSchema(spec)
	schema.Scales = []*wire.Scale{form.RiskScale()}
	set, err := loadSample(f.Sample, schema)
	if err != nil {
		return fmt.Errorf("the sample: %w", err)
	}
	if set.Len() < fewestRisks {
		return fmt.Errorf("the sample has %d risks, which is too few to fit the bins to; give %d at least, and 1,000 if you can", set.Len(), fewestRisks)
	}
	bins := roundBins(slices.Sorted(slices.Values(set.Features)), int(spec.Targets[0].Bins), binning.Threshold(spec.Targets[0]))
	spec.ExternalModel.Edges, spec.ExternalModel.Risks, spec.Targets[0].Bins = bins.Edges, bins.Risks, uint32(len(bins.Risks))
	return nil
}

const fewestRisks = 200

// roundBins returns at most so many bins for some sorted risks. Their edges have two digits, since a report's net benefit is taken at each.
// They lie half by quantile, for AUROC, and half by √r − √(1−r), along which a bin's width costs calibration about equally. That half reaches beyond the sample, since hospitals' patients may be sicker.
// A team's bins would crowd at the top. journal/2027-01-10-a-model-that-hospitals-run.md has the measurements.
func roundBins(risks []float32, most int, threshold float32) *wire.Bins {
	upTo := func(edge float32) int { return sort.Search(len(risks), func(i int) bool { return risks[i] > edge }) }
	along := func(risk float32) float64 {
		return math.Sqrt(float64(max(risk, 0))) - math.Sqrt(float64(max(1-risk, 0)))
	}
	sums := []float64{0} // of the first so many
	for i, risk := range risks {
		sums = append(sums, sums[i]+float64(min(max(risk, 0), 1)))
	}
	least, greatest := risks[0]/4, min(4*risks[len(risks)-1], (1+risks[len(risks)-1])/2)
	edges, passed, below := []float32{threshold}, 0, float32(0)
	for per := 1_000_000; per >= 100; per /= 10 {
		for digits := 10; digits < 100; digits++ {
			edge := float32(digits) / float32(per)
			last := upTo(edge)
			share := (float64(last)/float64(len(risks)) + (along(edge)-along(least))/(along(greatest)-along(least))) / 2
			// A narrow bin in which hardly any outcome is expected would only add noise, most of all to the slope.
			matters := edge >= 2*below || last == len(risks) || 256*(sums[last]-sums[upTo(below)]) > sums[len(risks)]
			if steps := int(share * float64(most-1)); edge < greatest && steps > passed && matters {
				edges, passed, below = append(edges, edge), steps, edge
			}
		}
	}
	edges = slices.Compact(slices.Sorted(slices.Values(edges)))
	if len(edges)%2 == 0 { // a table has an even number of bins
		edges = append(edges, (edges[len(edges)-1]+1)/2)
	}
	bins, first := binning.Between(edges...), 0
	for bin, edge := range slices.Concat(edges, []float32{math.MaxFloat32}) {
		if last := upTo(edge); last > first {
			bins.Risks[bin], first = float32((sums[last]-sums[first])/float64(last-first)), last
		}
	}
	return bins
}

func externalModelOf(m *wire.ExternalModel) *ExternalModel {
	if m == nil {
		return nil
	}
	return &ExternalModel{m.Name, m.Version, hex.EncodeToString(m.Sha256), hex.EncodeToString(m.ExtractionSha256), m.Edges, m.Risks}
}
