//go:build !purego

package segment

// Each of these does the first part of its namesake's work, in whole vectors, and returns how many cells that was.

func inVectors(cells []uint32) int {
	if !useVectors {
		return 0
	}
	return len(cells) &^ 7
}

func countOnVectors(gaps, beside []uint32, surface []uint64) int {
	count := inVectors(gaps)
	if count > 0 {
		countOnAVX2(&gaps[0], &beside[:count][0], &surface[:(count+wordBits-1)/wordBits][0], count)
	}
	return count
}

func markUnaskedVectors(cells []uint32, asked []uint64) int {
	count := inVectors(cells)
	if count > 0 {
		markUnaskedAVX2(&cells[0], &asked[:(count+wordBits-1)/wordBits][0], count)
	}
	return count
}

func squareNearerVectors(squares []float64, before, after []uint32, planes int, step float64) int {
	count := inVectors(before)
	if count > 0 {
		squareNearerAVX2(&squares[:count][0], &before[0], &after[:count][0], count, float64(planes), step)
	}
	return count
}

func upToVectors(bits []uint32, most uint32) (done int, n, gap uint32) {
	count := inVectors(bits)
	if count == 0 {
		return 0, 0, ^gap
	}
	var counts, gaps [8]uint32
	upToAVX2(&counts, &gaps, &bits[0], count, most)
	gap = gaps[0]
	for lane := range counts {
		n, gap = n+counts[lane], min(gap, gaps[lane])
	}
	return count, n, gap
}

//go:noescape
func countOnAVX2(gaps, beside *uint32, surface *uint64, count int)

//go:noescape
func markUnaskedAVX2(cells *uint32, asked *uint64, count int)

//go:noescape
func squareNearerAVX2(squares *float64, before, after *uint32, count int, planes, step float64)

//go:noescape
func upToAVX2(counts, gaps *[8]uint32, bits *uint32, count int, most uint32)
