package metrics

import (
	"runtime"
	"testing"
)

// A client holds the figures of each class of every score on its boards.
func TestAClassHoldsNoRoomForFiguresThatItLacks(t *testing.T) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	matrix, classes := tableOf([][]uint64{{90, 10}, {20, 80}}, nil), make([]Class, 5000)
	before := live()
	for i := range classes {
		classes[i] = classOf(matrix, 0)
	}
	if each := (live() - before) / int64(len(classes)); each > 1000 {
		t.Errorf("a class holds %d bytes", each)
	}
	runtime.KeepAlive(classes)
}
