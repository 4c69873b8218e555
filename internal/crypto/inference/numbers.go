package inference

import "github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"

// This file turns a record's numbers into its bits.

// number is some wires in a row that have bits of the same weights, and at most 64 in all.
type number struct {
	Wire  circuit.Wire
	Wires uint8
	Lower uint8 // each one's bits below the highest
	// If leaves is set, the one wire holds a leaf's number, and the bits are those of the leaves from excess on.
	Leaves bool
	// Excess is 2^lower less the highest bit's weight, which is added if that bit is set.
	Excess int64
}

func (n *number) Width() int { return int(n.Wires) * (int(n.Lower) + 1) }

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
			numbers = appendNumber(numbers, number{circuit.Wire(w), 1, uint8(d.Width() - 1), false, 1<<(d.Width()-1) - TopWeight(d)})
		}
	}
	return numbers
}

// appendNumber joins one wire to the last number if it can.
func appendNumber(numbers []number, n number) []number {
	if len(numbers) > 0 {
		last := &numbers[len(numbers)-1]
		if !last.Leaves && last.Wire+circuit.Wire(last.Wires) == n.Wire && last.Lower == n.Lower && last.Excess == n.Excess && last.Width()+n.Width() <= 64 {
			last.Wires++
			return numbers
		}
	}
	return append(numbers, n)
}

// runsOf returns where each run of the numbers' wires begins and ends.
func runsOf(numbers []number) (runs [][2]circuit.Wire) {
	for _, n := range numbers {
		if n.Leaves { // whose wire is always set
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1][1] != n.Wire {
			runs = append(runs, [2]circuit.Wire{n.Wire, n.Wire})
		}
		runs[len(runs)-1][1] += circuit.Wire(n.Wires)
	}
	return runs
}
