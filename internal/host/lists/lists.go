// Package lists has the few operations on slices and maps that many packages need, and that the standard library lacks.
// A slice that it returns is new, and never nil.
package lists

// A Number is any of the kinds that the programs keep lists of.
type Number interface {
	~int | ~int32 | ~int64 | ~uint32 | ~uint64 | ~float32 | ~float64
}

// Map returns what f gives for each item, in order.
func Map[From, To any](items []From, f func(From) To) []To {
	mapped := make([]To, len(items))
	for i, item := range items {
		mapped[i] = f(item)
	}
	return mapped
}

// Convert returns the numbers in another type, each as Go converts it.
func Convert[To, From Number](numbers []From) []To {
	return Map(numbers, func(n From) To { return To(n) })
}

// Pick returns the items at these places.
func Pick[T any, Place ~int | ~uint16 | ~uint32](items []T, places []Place) []T {
	return Map(places, func(place Place) T { return items[place] })
}

// Find returns the first item that is wanted, or else the zero value.
func Find[T any](items []T, isWanted func(T) bool) (none T) {
	for _, item := range items {
		if isWanted(item) {
			return item
		}
	}
	return none
}

// Filter returns the items that are wanted in a new list, which is nil if there are none.
func Filter[T any](items []T, isWanted func(T) bool) (wanted []T) {
	for _, item := range items {
		if isWanted(item) {
			wanted = append(wanted, item)
		}
	}
	return wanted
}

// Split returns the items that are wanted, and the others.
func Split[T any](items []T, isWanted func(T) bool) (wanted, others []T) {
	for _, item := range items {
		if isWanted(item) {
			wanted = append(wanted, item)
		} else {
			others = append(others, item)
		}
	}
	return wanted, others
}

// Count returns how many items are wanted.
func Count[T any](items []T, isWanted func(T) bool) (n int) {
	for _, item := range items {
		if isWanted(item) {
			n++
		}
	}
	return n
}

// Sum adds from the first number to the last, so that floating point gives the same bits everywhere.
func Sum[N Number](numbers []N) (sum N) {
	for _, n := range numbers {
		sum += n
	}
	return sum
}

// SumOf adds up what f gives for each item, in the same way.
func SumOf[T any, N Number](items []T, f func(T) N) (sum N) {
	for _, item := range items {
		sum += f(item)
	}
	return sum
}

// UpTo returns the integers from 0 to below n.
func UpTo[N Number](n int) []N {
	integers := make([]N, n)
	for i := range integers {
		integers[i] = N(i)
	}
	return integers
}

// Put sets an entry of a map, which it makes if that is nil. So the zero value of whatever holds the map is ready.
func Put[M ~map[K]V, K comparable, V any](m *M, key K, value V) {
	if *m == nil {
		*m = M{}
	}
	(*m)[key] = value
}

// Entry returns an entry of a map of pointers. If there is none, it first puts a zero value there.
func Entry[K comparable, V any](m *map[K]*V, key K) *V {
	if (*m)[key] == nil {
		Put(m, key, new(V))
	}
	return (*m)[key]
}
