//go:build !amd64 || purego

package walk

var (
	walk      = walkPortable
	addInts   = addPortable[int32]
	addFloats = addPortable[float32]
)
