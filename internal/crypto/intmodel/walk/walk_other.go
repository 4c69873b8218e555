//go:build !amd64 || purego

package walk

var (
	walk      = walkPortable
	addInts   = addPortable[int32]
	addFloats = addPortable[float32]
)

const hasAVX512 = false

func walkShallow(*shallow, int, []Column, *Leaves) {
	panic("walk: no tree is shallow on this processor")
}
