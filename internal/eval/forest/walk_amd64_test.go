package forest

import "testing"

func TestPortableFormMatchesTheRuntime(t *testing.T) {
	defer func(before bool) { useAssembly = before }(useAssembly)
	useAssembly = false
	for seed := range uint64(150) {
		tryRandom(t, seed)
	}
}
