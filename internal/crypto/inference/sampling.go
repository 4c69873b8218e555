package inference

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// Strides says how densely a test set is sampled: one record is drawn from each
// run of this many places. Both are from 1 to [MaxStride].
type Strides struct{ Front, Rest int }

// Strides returns the strides that draw about sample records from a challenge that
// has this many at all its hospitals, at most 2^44. The front gets half of the
// sample, or all of its records if they are fewer. It is never the sparser.
func (s Schema) Strides(records, sample uint64) Strides {
	stride := func(records, sample uint64) int { return int(min(max(Ceil(records, max(sample, 1)), 1), MaxStride)) }
	if s.FrontPPM == 0 || sample >= records {
		return Strides{stride(records, sample), stride(records, sample)}
	}
	front := Ceil(records*uint64(s.FrontPPM), Million)
	drawn := min(front, Ceil(sample, 2))
	return Strides{stride(front, drawn), max(stride(records-front, sample-drawn), stride(front, drawn))}
}

// Bound returns how many records can be misreported in a score whose proofs have
// all passed. The chance that any of tries scores has more than its bound is at most
// 2^−20, even if all hospitals collude. With the front's stride it bounds the rare
// records, and with the other it bounds them all. It can exceed the records.
//
// A liar sees its coin first, and can then stay silent. So the bound grows with the
// number of the panel's seats that are absent from the score.
func Bound(stride, seats, absent int, tries uint64) uint64 {
	// Each of m lies is missed with a chance of at most 1 − 1/stride, so all are with
	// at most exp(−m/(stride − ½)). That must be at most 1/odds. Liars also choose how
	// many are absent, and the factors 1/((absent + 1)(absent + 2)) add up to 1.
	if stride <= 1 {
		return 0
	}
	absent = max(absent, 0)
	odds := new(big.Int).Binomial(int64(max(seats, absent)), int64(absent))
	odds.Mul(odds, big.NewInt(int64(absent+1)*int64(absent+2)<<20))
	odds.Mul(odds, new(big.Int).SetUint64(max(tries, 1)))

	const ln2Millionths = 693_148 // rounded up
	m := big.NewInt(int64(2*stride-1) * ln2Millionths)
	m.Mul(m, big.NewInt(int64(log2Above(odds))))
	divisor := big.NewInt(2 * Million * logUnits)
	m.Add(m, divisor).Sub(m, big.NewInt(1))
	return m.Div(m, divisor).Uint64()
}

const logUnits = 1024

// log2Above returns an upper bound on log₂ x, in units of 1/logUnits.
func log2Above(x *big.Int) int {
	shift, one := max(x.BitLen()-32, 0), big.NewInt(1)
	top := new(big.Int).Sub(x, one)
	top.Rsh(top, uint(shift)).Add(top, one)
	top.Exp(top, big.NewInt(logUnits), nil)
	return logUnits*shift + top.Sub(top, one).BitLen()
}

// Draw returns the sampled places, one from each stride of each zone of the first table. They depend on
// nothing that a hospital can still change once it has seen the coin.
func (l *Layout) Draw(coin [32]byte) []int32 {
	t := transcript.New("inference/sample")
	t.Append("coin", coin[:])
	places := make([]int32, 0, l.sampled)
	for z, zone := range InTable(l.Pagination, l.Zones, 0) {
		stride := l.strides[z]
		if stride == 1 {
			for i := range zone.Records {
				places = append(places, int32(zone.First+i))
			}
			continue
		}
		random := t.Bytes("places", 16*Ceil(zone.Records, stride))
		for first := 0; first < zone.Records; first, random = first+stride, random[16:] {
			low, high := binary.LittleEndian.Uint64(random), binary.LittleEndian.Uint64(random[8:])
			offset := bits.Rem64(high, low, uint64(min(stride, zone.Records-first)))
			places = append(places, int32(zone.First+first+int(offset)))
		}
	}
	return places
}
