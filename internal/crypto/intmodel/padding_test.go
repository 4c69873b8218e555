package intmodel_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

// On a busy machine varied records can take such a forest 2 ns for each level, and equal ones much less if nothing holds them back.
// The test sets only a least time, which no busy machine can break.
func TestEqualRecordsGetThroughALargeForestNoSoonerThanVariedOnes(t *testing.T) {
	const trees, depth, count = 200, 11, 1024
	rng := rand.New(rand.NewPCG(1, 2))
	wide := slices.Repeat(features, 8)
	m := intmodeltest.Forest(rng, wide, 1, trees, depth)
	least := trees * depth * 2 * time.Nanosecond
	if cost := time.Duration(m.Cost()); cost < least {
		t.Errorf("a record's time slot allows %v, and varied records can take %v", cost, least)
	}
	e, equal, outcomes := m.Evaluator(), slices.Repeat(intmodeltest.Records(rng, wide, 1), count), make([]uint16, count)
	for range 20 {
		began := time.Now()
		e.Outcomes(equal, outcomes)
		if took := time.Since(began) / count; took < least {
			t.Fatalf("equal records took %v each, and varied ones can take %v", took, least)
		}
	}
}
