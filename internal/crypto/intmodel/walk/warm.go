package walk

import "unsafe"

const cacheLine = 64

// Warm reads all of a table into the cache, so that the time of the look-ups that follow
// does not depend on whether they keep to a few entries or are spread over many.
func Warm[T any](table []T) {
	var entry T
	warm(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(table))), len(table)*int(unsafe.Sizeof(entry))))
}

// warm returns what it read, so that the compiler keeps the reads.
//
//go:noinline
func warm(table []byte) (seen byte) {
	for i := 0; i < len(table); i += cacheLine {
		seen |= table[i]
	}
	return seen
}
