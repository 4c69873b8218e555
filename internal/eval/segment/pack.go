package segment

import (
	"encoding/binary"
	"math"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

const (
	wordBits, wordBytes = 64, 8
	// noLabel stands for any value that is not from 0 to 255.
	noLabel = math.MaxUint8 + 1
	// unknown is set beside the bits of the regions for a value that is none of the labels.
	unknown = 1 << 63
)

var order = binary.LittleEndian

// A Value is what a model's output may hold. Give booleans as bytes.
type Value interface {
	~float32 | ~float64 | ~uint8 | ~int8 | ~uint16 | ~int16 | ~uint32 | ~int32 | ~uint64 | ~int64
}

// Pack writes a model's output as the mask of a patient with these sides, into so many bytes as [bundle.Target.Bytes] gives. It returns false if the model has
// failed on the patient: the shape is wrong, a score is NaN, or a label is not the challenge's. Of equal scores, the first wins.
// The output has the greatest sides, and whatever it holds on the padding is ignored.
// It goes through every voxel either way, with no branch on a value.
func Pack[T Value](t bundle.Mask, sides []int, shape []int64, values []T, into []byte) bool {
	isFloat := T(1)/2 != 0
	form, voxels := t.FormOf(isFloat, shape), bundle.Values(t.Most)
	if form == bundle.Unusable || len(into) != t.Bytes() {
		return false
	}
	if channels := shape[len(shape)-len(sides)-1]; len(values) != int(channels)*voxels {
		return false
	}
	regionsOf := regionsByLabel(t)
	return pack(t, sides, into, func(first int, regions []uint64) {
		switch form {
		case bundle.LabelMap:
			fromLabels(regions, regionsOf, values[first:])
		case bundle.FlagByRegion:
			clear(regions)
			for region := range t.Regions {
				for i, flag := range values[region*voxels+first:][:len(regions)] {
					regions[i] |= bit(flag != 0) << region
				}
			}
		default:
			var greatest [wordBits]T
			copy(greatest[:], values[first:][:len(regions)])
			clear(regions)
			for place, label := range t.Labels {
				for i, score := range values[place*voxels+first:][:len(regions)] {
					wins := -(bit(score > greatest[i]) | bit(place == 0))
					regions[i] = regions[i]&(unknown|^wins) | regionsOf[label]&wins | bit(score != score)*unknown
					greatest[i] = max(greatest[i], score)
				}
			}
		}
	})
}

func fromLabels[T Value](regions []uint64, regionsOf *[noLabel + 1]uint64, labels []T) {
	for i, label := range labels[:len(regions)] {
		whole := min(uint64(int64(label)), noLabel)
		regions[i] = regionsOf[whole] | bit(T(whole) != label)*unknown
	}
}

// regionsByLabel returns a bit for each region that a label is in.
func regionsByLabel(t bundle.Mask) *[noLabel + 1]uint64 {
	regionsOf := new([noLabel + 1]uint64)
	for label := range regionsOf {
		regionsOf[label] = unknown
	}
	for _, label := range t.Labels {
		regionsOf[label] = 0
	}
	for region, labels := range t.Regions {
		for _, label := range labels {
			regionsOf[label] |= 1 << region
		}
	}
	return regionsOf
}

// pack has read give the regions of up to a word's worth of voxels at a time, from the first of them. It reports whether all within the sides were known.
func pack(t bundle.Mask, sides []int, into []byte, read func(first int, regions []uint64)) bool {
	var (
		g      = gridOf(t.Most)
		last   = len(sides) - 1
		buffer [wordBits]uint64
		seen   uint64
	)
	for row := range g.planes * g.rows {
		columns := sides[last] * int(bit(bundle.IsWithin(row, sides[:last], t.Most)))
		for word := range g.rowWords() {
			regions := buffer[:min(wordBits, g.columns-word*wordBits)]
			read(row*g.columns+word*wordBits, regions)
			for i := range regions {
				regions[i] &= -bit(word*wordBits+i < columns)
			}
			for region := range t.Regions {
				var bits uint64
				for i, of := range regions {
					bits, seen = bits|(of>>(region&63)&1)<<(i&63), seen|of
				}
				order.PutUint64(into[(region*g.words()+row*g.rowWords()+word)*wordBytes:], bits)
			}
		}
	}
	return seen&unknown == 0
}

func bit(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
