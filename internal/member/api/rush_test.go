package api

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

func TestASecondOfARushFitsUnlessTheLargeRoomIsInUse(t *testing.T) {
	const hospitals, scores, size, capacityBytes = 40, 20, 45 << 10, 704 << 20
	for _, largeRoom := range []int{0, 560 << 20} {
		synctest.Test(t, func(t *testing.T) {
			in, capacity := newIntake(), fair.NewCapacity(capacityBytes)
			in.bays[0].rush = capacity.Room(rushBytes)
			if _, err := capacity.Room(largeRoom).EnterAfter(t.Context(), largeRoom, func() {}); err != nil {
				t.Fatal(err)
			}
			var underWay atomic.Int64
			resume := make(chan struct{})
			defer close(resume)
			for h := range hospitals {
				flood(t.Context(), in, fmt.Sprint(h), scores, size, func() {
					underWay.Add(1)
					<-resume
				})
			}
			synctest.Wait()
			if n := underWay.Load(); (largeRoom == 0 && n != hospitals*scores) || (largeRoom > 0 && n*size > 2*shortHalfBytes) {
				t.Errorf("with %d bytes of the large room in use, %d reports are under way", largeRoom, n)
			}
		})
	}
}
