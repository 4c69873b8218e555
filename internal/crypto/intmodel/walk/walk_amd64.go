//go:build !purego

package walk

import "golang.org/x/sys/cpu"

var addInts, addFloats = addPortable[int32], addPortable[float32]

func init() {
	if cpu.X86.HasAVX2 {
		addInts, addFloats = addIntsInVectors, addFloatsInVectors
	}
}

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

//go:noescape
func walkShallow(s *shallow, depth int, keys []Column, leaves *Leaves)

//go:noescape
func walk(t *Tree, keys []Column, leaves *Leaves)

//go:noescape
func addIntsInVectors(sums, table []int32, width int, leaves *Leaves)

//go:noescape
func addFloatsInVectors(sums, table []float32, width int, leaves *Leaves)
