package scalars

import (
	"math/bits"
	"sync"
)

// Spare keeps long vectors for another use, until the collector frees them. A proof needs megabytes, and fresh ones
// would cost a fault for each page. The zero value is empty, and it is safe for concurrent use.
type Spare[T any] struct{ bySize [4 * bits.UintSize]sync.Pool }

// classOf rounds a length up by at most a quarter, and numbers the results.
func classOf(n int) (class, length int) {
	shift := max(bits.Len(uint(max(n, 1)-1))-3, 0)
	top := (max(n, 1) - 1) >> shift
	return 4*shift + top, (top + 1) << shift
}

// Take returns n zeros.
func (s *Spare[T]) Take(n int) []T { return s.take(n, n) }

// TakeDirty is [Spare.Take] for a caller who sets every entry.
func (s *Spare[T]) TakeDirty(n int) []T { return s.take(n, 0) }

func (s *Spare[T]) take(n, zeros int) []T {
	class, length := classOf(n)
	kept, _ := s.bySize[class].Get().(*[]T)
	if kept == nil {
		return make([]T, n, length)
	}
	clear((*kept)[:zeros])
	return (*kept)[:n]
}

// Give takes back what Take returned, which must no longer be in use. It ignores any other vector that is too short for its class.
func (s *Spare[T]) Give(v []T) {
	if class, length := classOf(cap(v)); length == cap(v) {
		s.bySize[class].Put(&v)
	}
}
