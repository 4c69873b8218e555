package checker

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"
)

const (
	// A pattern takes numbers until it has enoughBits, and is dropped with fewer than leastBits, at which
	// chance would find it in gigabytes. So a hospital's two class counts, or a lone accuracy, are not searched for.
	leastBits, enoughBits = 48, 72
	floatsInPattern       = 4

	anchorSize = 8
	filterBits = 22
)

// A pattern is the start of a secret in one encoding.
type pattern struct {
	what   string
	data   []byte
	anchor int // where its most telling bytes are
}

// patterns finds any of many patterns in one pass.
type patterns struct {
	byAnchor map[uint64][]pattern
	filter   []uint64 // a bit for each anchor, to spare most lookups
	longest  int
}

func newPatterns() *patterns {
	return &patterns{byAnchor: map[uint64][]pattern{}, filter: make([]uint64, 1<<filterBits/64)}
}

// encodings are the ways in which a bug would plausibly write a list of counts.
var encodings = map[string]func(to []byte, n uint64) []byte{
	"varints":            binary.AppendUvarint, // and single bytes, for small numbers
	"varints in hex":     func(to []byte, n uint64) []byte { return hex.AppendEncode(to, binary.AppendUvarint(nil, n)) },
	"32-bit integers":    func(to []byte, n uint64) []byte { return binary.LittleEndian.AppendUint32(to, uint32(n)) },
	"64-bit integers":    binary.LittleEndian.AppendUint64,
	"big-endian 32 bits": func(to []byte, n uint64) []byte { return binary.BigEndian.AppendUint32(to, uint32(n)) },
	"big-endian 64 bits": binary.BigEndian.AppendUint64,
	"scalars": func(to []byte, n uint64) []byte {
		return append(binary.LittleEndian.AppendUint64(to, n), make([]byte, 24)...)
	},
	"text":               func(to []byte, n uint64) []byte { return fmt.Appendf(to, "%d ", n) },
	"a string of digits": func(to []byte, n uint64) []byte { return fmt.Appendf(to, "%d", n) },
}

func (p *patterns) addNumbers(what string, numbers []uint64) {
	taken, information := 0, 0
	for ; taken < len(numbers) && information < enoughBits; taken++ {
		if taken == 0 || numbers[taken] != numbers[taken-1] {
			information += max(1, bits.Len64(numbers[taken]))
		}
	}
	if information < leastBits {
		return
	}
	for name, appendNumber := range encodings {
		var data []byte
		for _, n := range numbers[:taken] {
			data = appendNumber(data, n)
		}
		p.add(what+", as "+name, bytes.TrimSuffix(data, []byte(" ")))
	}
}

func (p *patterns) addFloats(what string, floats []float32) {
	if len(floats) < floatsInPattern {
		return
	}
	var single, double, text []byte
	for _, x := range floats[:floatsInPattern] {
		single = binary.LittleEndian.AppendUint32(single, math.Float32bits(x))
		double = binary.LittleEndian.AppendUint64(double, math.Float64bits(float64(x)))
		text = fmt.Appendf(text, "%v ", x)
	}
	p.add(what+", as float32", single)
	p.add(what+", as float64", double)
	p.add(what+", as text", bytes.TrimSpace(appendDigits(nil, text)))
}

func (p *patterns) add(what string, data []byte) {
	best, most := -1, -1
	for i := 0; i+anchorSize <= len(data); i++ {
		if n := anchorSize - bytes.Count(data[i:i+anchorSize], []byte{0}); n > most {
			best, most = i, n
		}
	}
	if best < 0 {
		return
	}
	anchor := binary.LittleEndian.Uint64(data[best:])
	word, bit := filterPlace(anchor)
	p.filter[word] |= bit
	p.byAnchor[anchor] = append(p.byAnchor[anchor], pattern{what, data, best})
	p.longest = max(p.longest, len(data))
}

func filterPlace(anchor uint64) (word, bit uint64) {
	place := anchor * 0x9e3779b97f4a7c15 >> (64 - filterBits)
	return place / 64, 1 << (place % 64)
}

// find notes each pattern that is in data.
func (p *patterns) find(data []byte, found map[string]bool) {
	for i := 0; i+anchorSize <= len(data); i++ {
		anchor := binary.LittleEndian.Uint64(data[i:])
		if word, bit := filterPlace(anchor); p.filter[word]&bit == 0 {
			continue
		}
		for _, candidate := range p.byAnchor[anchor] {
			if i >= candidate.anchor && bytes.HasPrefix(data[i-candidate.anchor:], candidate.data) {
				found[candidate.what] = true
			}
		}
	}
}

// appendDigits appends the digits of text, with one space for each run of anything else.
// So a list reads the same whether it was printed by Go, as JSON, as CSV or with a name before each number.
func appendDigits(to, text []byte) []byte {
	for _, b := range text {
		if '0' <= b && b <= '9' {
			to = append(to, b)
		} else if len(to) == 0 || to[len(to)-1] != ' ' {
			to = append(to, ' ')
		}
	}
	return to
}
