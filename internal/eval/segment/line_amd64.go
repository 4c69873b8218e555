//go:build !purego

package segment

import "golang.org/x/sys/cpu"

// These are variables so that tests can run every form.
var (
	useVectors = cpu.X86.HasAVX2
	useAVX512  = cpu.X86.HasAVX512F
)

func lowest(squares, nearest, places *block, vertices, heights []float64) {
	switch {
	case useVectors && useAVX512:
		lowestAVX512(squares, nearest, places, &vertices[0], &heights[0], len(heights))
	case useVectors:
		lowestAVX2(squares, nearest, places, &vertices[0], &heights[0], len(heights))
	default:
		lowestPortable(squares, nearest, places, vertices, heights)
	}
}

func roots(cells []uint32, squares []float64) {
	if whole := len(squares) &^ 3; useVectors && whole > 0 {
		rootsAVX2(&cells[0], &squares[0], whole)
		cells, squares = cells[whole:], squares[whole:]
	}
	rootsPortable(cells, squares)
}

//go:noescape
func lowestAVX512(squares, nearest, places *block, vertices, heights *float64, count int)

//go:noescape
func lowestAVX2(squares, nearest, places *block, vertices, heights *float64, count int)

//go:noescape
func rootsAVX2(cells *uint32, squares *float64, count int)
