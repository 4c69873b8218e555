//go:build !purego

package intmodel

import "github.com/tallyboard/tallyboard/internal/crypto/intmodel/ranked"

// EachKernel calls f once for each set of kernels that this processor can run.
func EachKernel(f func(name string)) {
	avx2, avx512, ranks, wide := useAVX2, useAVX512, ranked.Supported, ranked.Wide
	defer func() { useAVX2, useAVX512, ranked.Supported, ranked.Wide = avx2, avx512, ranks, wide }()
	if avx512 {
		f("AVX-512")
	}
	useAVX512, ranked.Wide = false, false
	if avx2 {
		f("AVX2")
	}
	useAVX2, ranked.Supported = false, false
	f("portable")
}
