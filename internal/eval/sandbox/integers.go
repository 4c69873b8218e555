package sandbox

import (
	"math"
	"os"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// OpenIntegers is [OpenFeatures] for a file that has each record's features as int32s on their scales, as proofs read them.
// A model sees the values that those stand for. A child can read the whole file, so that must have nothing else.
func OpenIntegers(stored *os.File, records int, scales []*wire.Scale) (*Features, error) {
	f, err := OpenFeatures(stored, records, len(scales), featureBytes)
	if err == nil {
		f.scales = scales
	}
	return f, err
}

// offScales turns a source whose bits are such integers into one of their values.
func offScales(integers source, scales []*wire.Scale) source {
	return func(space *workspace, first, records int) ([]float32, error) {
		features, err := integers(space, first, records)
		for record := range slices.Chunk(features, len(scales)) {
			for i, bits := range record {
				record[i] = float32(scale.Value(scales[i], int32(math.Float32bits(bits))))
			}
		}
		return features, err
	}
}

// ReadingCost returns the nanoseconds that a child takes for a record of a table that is in a file.
func (f *Features) ReadingCost() uint64 {
	const toRead, toConvert = 1, 4
	return uint64(toRead*f.width + toConvert*len(f.scales))
}
