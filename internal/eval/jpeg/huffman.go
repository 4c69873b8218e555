package jpeg

const maxCodeBits = 16

// A huffman table is canonical (annex C): the codes of each length are consecutive, and come after all shorter ones.
type huffman struct {
	symbols []byte
	// For each length: the first code that is too great to have it, filled to 16 bits, and what turns a code into its symbol's index.
	limit, offset [maxCodeBits + 1]int
}

func (f *File) readCodes(body []byte) error {
	for len(body) > 0 {
		class, id := body[0]>>4, body[0]&15
		if class > 1 || id > 3 || len(body) <= maxCodeBits {
			return ErrDamaged
		}
		h, code, count := new(huffman), 0, 0
		for length := 1; length <= maxCodeBits; length++ {
			h.offset[length] = count - code
			code, count = code+int(body[length]), count+int(body[length])
			h.limit[length] = code << (maxCodeBits - length)
			code *= 2
		}
		body = body[1+maxCodeBits:]
		if h.limit[maxCodeBits] > 1<<maxCodeBits || count > len(body) {
			return ErrDamaged
		}
		h.symbols, body = body[:count], body[count:]
		f.codes[class][id] = h
	}
	return nil
}

// A bitReader reads coded data up to the next marker. Once it has failed, it gives values that are safe to go on with.
type bitReader struct {
	rest   []byte
	held   uint64 // from the top bit down
	count  int    // of those bits
	failed bool
}

func (r *bitReader) fill() {
	for r.count <= 56 && len(r.rest) >= 2 {
		b, size := r.rest[0], 1
		if b == 0xff {
			if r.rest[1] != 0 {
				return
			}
			size = 2
		}
		r.held |= uint64(b) << (56 - r.count)
		r.count, r.rest = r.count+8, r.rest[size:]
	}
}

func (r *bitReader) bits(count int) int {
	if r.count < count {
		r.fill()
	}
	if r.count < count {
		r.failed = true
		return 0
	}
	value := r.held >> (64 - count)
	r.held, r.count = r.held<<count, r.count-count
	return int(value)
}

// signed reads a number whose size takes so many bits. The lower half of the codes stand for negative ones (figure F.12).
func (r *bitReader) signed(count int) int16 {
	value := r.bits(count)
	if 2*value < 1<<count {
		value -= 1<<count - 1
	}
	return int16(value)
}

// symbol returns the two halves of the next symbol: a run of zeros, and the size in bits of the number after them.
func (r *bitReader) symbol(h *huffman) (run, size int) {
	if r.count < maxCodeBits {
		r.fill()
	}
	next := int(r.held >> (64 - maxCodeBits))
	for length := 1; length <= maxCodeBits; length++ {
		if next < h.limit[length] {
			r.bits(length)
			symbol := int(h.symbols[next>>(maxCodeBits-length)+h.offset[length]])
			return symbol >> 4, symbol & 15
		}
	}
	r.failed = true
	return 0, 0
}
