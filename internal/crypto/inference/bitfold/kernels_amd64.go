//go:build !purego

package bitfold

import "golang.org/x/sys/cpu"

func dot(sums *[limbs][lanes]int64, b *block, bits *[blockWords]uint64) {
	if cpu.X86.HasAVX2 {
		dotAVX2(sums, b, bits)
	} else {
		dotPortably(sums, b, bits)
	}
}

func add(b, step *block, bits *[blockWords]uint64) {
	if cpu.X86.HasAVX2 {
		addAVX2(b, step, bits)
	} else {
		addPortably(b, step, bits)
	}
}

//go:noescape
func dotAVX2(sums *[limbs][lanes]int64, b *block, bits *[blockWords]uint64)

//go:noescape
func addAVX2(b, step *block, bits *[blockWords]uint64)
