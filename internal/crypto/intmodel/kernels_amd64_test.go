//go:build !purego

package intmodel

// EachKernel calls f once for each set of kernels that this processor can run.
func EachKernel(f func(name string)) {
	avx2, avx512 := useAVX2, useAVX512
	defer func() { useAVX2, useAVX512 = avx2, avx512 }()
	if avx512 {
		f("AVX-512")
	}
	useAVX512 = false
	if avx2 {
		f("AVX2")
	}
	useAVX2 = false
	f("portable")
}
