package forest

/*
#cgo LDFLAGS: -lm
#include <math.h>
#include <stddef.h>

static void exponentiate(float *x, size_t count) {
	for (size_t i = 0; i < count; i++) x[i] = expf(x[i]);
}
*/
import "C"

import (
	"math"
	"slices"
	"unsafe"
)

// exponentiate calls the C library's expf, which is the very function that the
// runtime calls in this process. Go's own rounds differently.
func exponentiate(x []float32) {
	C.exponentiate((*C.float)(unsafe.SliceData(x)), C.size_t(len(x)))
}

func logistic(scores []float32) {
	powers := make([]float32, len(scores))
	for i, x := range scores {
		powers[i] = -float32(math.Abs(float64(x)))
	}
	exponentiate(powers)
	for i, x := range scores {
		if scores[i] = 1 / (1 + powers[i]); x < 0 {
			scores[i] = 1 - scores[i]
		}
	}
}

func softmax(scores []float32, width int) {
	for row := range slices.Chunk(scores, width) {
		greatest := float32(-math.MaxFloat32)
		for _, x := range row {
			if x > greatest {
				greatest = x
			}
		}
		for i := range row {
			row[i] -= greatest
		}
	}
	exponentiate(scores)
	for row := range slices.Chunk(scores, width) {
		var total float32
		for _, x := range row {
			total += x
		}
		for i := range row {
			row[i] /= total
		}
	}
}
