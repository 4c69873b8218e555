package records

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// A matching is one way to tell the same record in two sets. It has, for each set, a function that gives a record's key,
// which lasts until the next call.
type matching struct{ keyA, keyB func(int) []byte }

// KeysAtOnce is how many records of each set a comparison holds the hashes of, at about 14 bytes each.
const KeysAtOnce = 2_500_000

// partsFor returns in how many parts two sets are compared.
func partsFor(a, b *Set) int { return max(a.Len(), b.Len())/KeysAtOnce + 1 }

// eachKey tells visit how often each key occurs in each set. It tells keys apart by hashes of 64 bits, under a seed that is fresh for each call.
func (m matching) eachKey(a, b *Set, parts int, visit func(inA, inB int)) {
	seed := maphash.MakeSeed()
	for part := range parts {
		ofA, ofB := sortedHashes(m.keyA, a.Len(), seed, part, parts), sortedHashes(m.keyB, b.Len(), seed, part, parts)
		for len(ofA)+len(ofB) > 0 {
			var next uint64
			if len(ofB) == 0 || (len(ofA) > 0 && ofA[0] < ofB[0]) {
				next = ofA[0]
			} else {
				next = ofB[0]
			}
			inA, inB := leading(ofA, next), leading(ofB, next)
			visit(inA, inB)
			ofA, ofB = ofA[inA:], ofB[inB:]
		}
	}
}

// leading returns how many times some hashes begin with one.
func leading(hashes []uint64, hash uint64) (n int) {
	for n < len(hashes) && hashes[n] == hash {
		n++
	}
	return n
}

// sortedHashes returns those of the keys that fall in one of so many parts. Equal keys fall in the same.
func sortedHashes(keyOf func(int) []byte, records int, seed maphash.Seed, part, parts int) []uint64 {
	hashes := make([]uint64, 0, records/parts+records/parts/64)
	for i := range records {
		if hash := maphash.Bytes(seed, keyOf(i)); uint64(uint32(hash))*uint64(parts)>>32 == uint64(part) {
			hashes = append(hashes, hash)
		}
	}
	return sortHashes(hashes)
}

// sortHashes returns a sorted copy. Hashes are spread evenly, so their first bits say nearly where each belongs, which is several times as quick as comparing.
func sortHashes(hashes []uint64) []uint64 {
	width := bits.Len(uint(len(hashes) / 2))
	ends, sorted := make([]int32, 1<<width+1), make([]uint64, len(hashes))
	for _, hash := range hashes {
		ends[hash>>(64-width)+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	for _, hash := range hashes {
		end := &ends[hash>>(64-width)]
		sorted[*end] = hash
		*end++
	}
	first := int32(0)
	for _, end := range ends {
		if end-first > 1 {
			slices.Sort(sorted[first:end])
		}
		first = end
	}
	return sorted
}
