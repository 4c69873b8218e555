package ort

/*
#cgo LDFLAGS: -lm
#include <math.h>
#include <stddef.h>

static void exponentiate(float *x, size_t count) {
	for (size_t i = 0; i < count; i++) x[i] = expf(x[i]);
}
*/
import "C"

import "unsafe"

// Exp replaces each number by its exponential, exactly as the runtime's classical
// operators would: both call the C library's expf. Go's own rounds differently.
func Exp(x []float32) {
	C.exponentiate((*C.float)(unsafe.SliceData(x)), C.size_t(len(x)))
}
