//go:build !amd64 || purego

package segment

var useVectors = false

func lowest(squares, nearest, places *block, vertices, heights []float64) {
	lowestPortable(squares, nearest, places, vertices, heights)
}

func roots(cells []uint32, squares []float64) { rootsPortable(cells, squares) }
