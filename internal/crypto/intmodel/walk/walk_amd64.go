//go:build !purego

package walk

import "golang.org/x/sys/cpu"

var addInts, addFloats = addPortable[int32], addPortable[float32]

func init() {
	if cpu.X86.HasAVX2 {
		addInts, addFloats = addIntsAVX2, addFloatsAVX2
	}
}

//go:noescape
func walk(t *Tree, keys []Column, leaves *Leaves)

//go:noescape
func addIntsAVX2(sums, table []int32, width int, leaves *Leaves)

//go:noescape
func addFloatsAVX2(sums, table []float32, width int, leaves *Leaves)
