//go:build !amd64 || purego

package segment

func countOnVectors(_, _ []uint32, _ []uint64) int { return 0 }

func markUnaskedVectors([]uint32, []uint64) int { return 0 }

func squareNearerVectors(_ []float64, _, _ []uint32, _ int, _ float64) int { return 0 }

func upToVectors([]uint32, uint32) (done int, n, gap uint32) { return 0, 0, ^gap }
