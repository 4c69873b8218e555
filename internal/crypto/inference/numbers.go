package inference

import "github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"

// This file turns a record's numbers into its bits.

// number is some wires in a row that have bits of the same weights, and at most 64 in all.
type number struct {
	wire  circuit.Wire
	wires uint8
	lower uint8 // each one's bits below the highest
	// If leaves is set, the one wire holds a leaf's number, and the bits are those of the leaves from excess on.
	leaves bool
	// excess is 2^lower less the highest bit's weight, which is added if that bit is set.
	excess int64
}

func (n *number) width() int { return int(n.wires) * (int(n.lower) + 1) }

func numbersOf(p *circuit.Program) (numbers []number) {
	trees, path := p.Trees, len(p.Wires)
	for w := 0; w < len(p.Wires); w++ {
		if len(trees) > 0 && int(trees[0].FirstLeaf) == w {
			tree := trees[0]
			for first := 0; first < tree.Leaves; first += 64 {
				numbers = append(numbers, number{circuit.Wire(path + tree.Depth), 1, uint8(min(tree.Leaves-first, 64) - 1), true, int64(first)})
			}
			trees, path, w = trees[1:], path+tree.Depth+1, w+tree.Leaves-1
		} else if d := &p.Wires[w]; d.Most > 0 {
			numbers = appendNumber(numbers, number{circuit.Wire(w), 1, uint8(d.Width() - 1), false, 1<<(d.Width()-1) - topWeight(d)})
		}
	}
	return numbers
}

// appendNumber joins one wire to the last number if it can.
func appendNumber(numbers []number, n number) []number {
	if len(numbers) > 0 {
		last := &numbers[len(numbers)-1]
		if !last.leaves && last.wire+circuit.Wire(last.wires) == n.wire && last.lower == n.lower && last.excess == n.excess && last.width()+n.width() <= 64 {
			last.wires++
			return numbers
		}
	}
	return append(numbers, n)
}

// runsOf returns where each run of the numbers' wires begins and ends.
func runsOf(numbers []number) (runs [][2]circuit.Wire) {
	for _, n := range numbers {
		if n.leaves { // whose wire is always set
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1][1] != n.wire {
			runs = append(runs, [2]circuit.Wire{n.wire, n.wire})
		}
		runs[len(runs)-1][1] += circuit.Wire(n.wires)
	}
	return runs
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
func (m *Model) writeBits(words []uint64, step int, wires []int64) {
	var word uint64
	var at, filled uint
	for i := range m.numbers {
		n := &m.numbers[i]
		var bits uint64
		switch values := wires[n.wire:][:n.wires]; {
		case n.leaves:
			from := uint64(values[0] - n.excess)
			bits = (from>>6 - 1) >> 63 << (from & 63)
		case n.lower == 0:
			for j := len(values) - 1; j >= 0; j-- {
				bits += bits + uint64(values[j]&1)
			}
		default:
			bits = bitsOf(values, n.lower, n.excess)
		}
		width := uint(n.width())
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
