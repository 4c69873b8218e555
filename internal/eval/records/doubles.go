package records

import (
	"hash/maphash"
	"math"
)

// Doubles returns how many records agree with just one or two others in every feature, whatever their ids, or 0 if chance could
// explain that many. It finds a table that was exported twice into one file, with its rows numbered afresh.
//
// If the rows are different patients, and f(k) kinds of row occur k times, then f(k)² is about (k+1)/k · f(k−1) · f(k+1) at most,
// however coarse the columns. So a few doubles among many rows that are unique go unnoticed.
func (s *Set) Doubles() (doubles int) {
	const most, slack = 3, 5
	var occur [most + 2]float64
	seed, parts := maphash.MakeSeed(), s.Len()/KeysAtOnce+1
	for _, m := range identifyByFeatures(s, s) {
		for part := range parts {
			for hashes := sortedHashes(m.keyIn(s), s.Len(), seed, part, parts); len(hashes) > 0; {
				times := leading(hashes, hashes[0])
				if times < len(occur) {
					occur[times]++
				}
				hashes = hashes[times:]
			}
		}
	}
	for k := 2; k <= most; k++ {
		if occur[k] > 3*math.Sqrt((occur[k-1]+slack)*(occur[k+1]+slack)) {
			doubles += k * int(occur[k])
		}
	}
	return doubles
}
