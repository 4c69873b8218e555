package intmodel

import (
	"encoding/binary"
	"slices"
)

// manyWeights is the most that the hidden layers of a model have, unless it [Model.IsWide].
const manyWeights = 1 << 20

// IsWide reports whether the layers before the last have so many weights that they must be taken by their [Layer.Filters].
// Multiplied out, a convolution of 32 to 64 channels on 28 × 28 pixels would take a circuit of 600 MB.
func (m *Model) IsWide() bool { return m.hiddenWeights() > manyWeights }

func (m *Model) hiddenWeights() (weights int) {
	for i := range len(m.Layers) - 1 {
		for _, u := range m.Layers[i].Units {
			weights += max(len(u.Inputs), len(u.Weights))
		}
	}
	return weights
}

// InputBytes counts the memory of the units' inputs. A max pool's units each have a list of their own, though they share a window.
func (m *Model) InputBytes() (bytes int) {
	var last memory[int32]
	for i := range m.Layers {
		for _, u := range m.Layers[i].Units {
			if own := memoryOf(u.Inputs); own != last {
				bytes, last = bytes+4*own.length, own
			}
		}
	}
	return bytes
}

// A Filter is a matrix that a layer applies to several windows of values. A dense layer has one, with one window.
// A convolution whose channels vary fastest has one for its inside, and one for each way to overlap its padding.
type Filter struct {
	Rows    [][]int64
	Windows []Window
}

// A Window says that the sum of unit First + j begins with the filter's row j on these inputs.
type Window struct {
	First  int
	Inputs []int32
}

// mostOwn is how many of a unit's last inputs may be outside its window. A max pool's units read a few earlier ones of their own channel.
const mostOwn = 16

// Filters returns those of a valid layer, and how many of each unit's inputs they take. Neighbours that begin with the same inputs make a window.
// Windows share a filter if their weights are in the same memory, as [Unpack] leaves equal ones.
func (l *Layer) Filters() (filters []Filter, taken []int) {
	if l.Kind == Product {
		return nil, make([]int, len(l.Units))
	}
	lists, places := numbering[int64]{}, map[string]int{}
	var key []byte
	for first := 0; first < len(l.Units); first = len(taken) {
		units, taps := window(l.Units[first:])
		key = key[:0]
		for _, u := range units {
			key, taken = binary.AppendUvarint(key, uint64(lists.of(u.Weights[:taps]))), append(taken, taps)
		}
		if taps == 0 {
			continue
		}
		place, known := places[string(key)]
		if !known {
			place, places[string(key)], filters = len(filters), len(filters), append(filters, Filter{})
			for _, u := range units {
				filters[place].Rows = append(filters[place].Rows, u.Weights[:taps])
			}
		}
		filters[place].Windows = append(filters[place].Windows, Window{first, units[0].Inputs[:taps]})
	}
	return filters, taken
}

// window returns the first units that make one, and how many inputs they share.
func window(units []Unit) (_ []Unit, taps int) {
	inputs, n := units[0].Inputs, 1
	for taps = len(inputs); n < len(units); n++ {
		other, same := units[n].Inputs, taps
		if memoryOf(other) != memoryOf(inputs) {
			for same = 0; same < min(taps, len(other)) && other[same] == inputs[same]; {
				same++
			}
		}
		// The second unit settles how many are shared.
		if own := max(len(inputs), len(other)) - same; own > min(mostOwn, same/2) || (n > 1 && same < taps) {
			break
		}
		taps = same
	}
	return units[:n], taps
}

// memory tells lists apart by where they are, without reading them.
type memory[T any] struct {
	first  *T
	length int
}

func memoryOf[T any](list []T) memory[T] {
	if len(list) == 0 {
		return memory[T]{}
	}
	return memory[T]{&list[0], len(list)}
}

func isSame(a, b []int32) bool { return memoryOf(a) == memoryOf(b) || slices.Equal(a, b) }

// A numbering gives each list's memory a number of its own.
type numbering[T any] map[memory[T]]int

func (n numbering[T]) of(list []T) int {
	number, known := n[memoryOf(list)]
	if !known {
		number = len(n)
		n[memoryOf(list)] = number
	}
	return number
}
