package inferenceprover

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
)

func mostOutcomes(m *inference.Model) (most int) {
	for _, outcome := range m.Program.Outcomes {
		most = max(most, outcome.Values)
	}
	return most
}

// addSums sets the sums that the gates need, given the numbers.
func addSums(m *inference.Model, wires []int64) {
	last, sum := circuit.One, int64(0)
	for _, s := range m.Steps {
		if s.To != last {
			last, sum = s.To, 0
		}
		sum += s.By * wires[s.From]
		wires[s.To] = sum
	}
}

// bitsOf returns the bits of some numbers, one after the other.
func bitsOf(values []int64, lower uint8, excess int64) (bits uint64) {
	for i := len(values) - 1; i >= 0; i-- {
		value := values[i]
		bits = bits<<(lower&63)<<1 | uint64(value+excess&-(value>>(lower&63)))&(2<<(lower&63)-1)
	}
	return bits
}

// writeBits writes a record's numbers as bits, in a vector whose words are step apart.
func writeBits(m *inference.Model, words []uint64, step int, wires []int64) {
	var word uint64
	var at, filled uint
	for i := range m.Numbers {
		n := &m.Numbers[i]
		var bits uint64
		switch values := wires[n.Wire:][:n.Wires]; {
		case n.Leaves:
			from := uint64(values[0] - n.Excess)
			bits = (from>>6 - 1) >> 63 << (from & 63)
		case n.Lower == 0:
			for j := len(values) - 1; j >= 0; j-- {
				bits += bits + uint64(values[j]&1)
			}
		default:
			bits = bitsOf(values, n.Lower, n.Excess)
		}
		width := uint(n.Width())
		word |= bits << (filled & 63)
		filled += width
		if filled >= 64 {
			filled -= 64
			words[at], word = word, bits>>(width-filled)
			at += uint(step)
		}
	}
	if filled > 0 {
		words[at] = word
	}
}
