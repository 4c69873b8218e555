//go:build !purego

package segment

import "testing"

func TestOtherProcessorsGiveTheSameDistances(t *testing.T) {
	defer func(vectors, wide bool) { useVectors, useAVX512 = vectors, wide }(useVectors, useAVX512)
	useAVX512 = false
	TestDistancesAreThoseOfASearchThroughEveryVoxel(t)
	useVectors = false
	TestScoresAreMONAIsToTheStep(t)
	TestDistancesAreThoseOfASearchThroughEveryVoxel(t)
}
