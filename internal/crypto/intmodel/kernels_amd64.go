//go:build !purego

package intmodel

import (
	"golang.org/x/sys/cpu"
)

// These are variables so that tests can run every form.
var (
	useAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasFMA
	useAVX512 = useAVX2 && cpu.X86.HasAVX512F
)

func addUp(out *column, values []column, s *sum) {
	switch {
	case useAVX512:
		addUpAVX512(out, &values[0], s)
	case useAVX2:
		addUpAVX2(out, &values[0], s)
	default:
		addUpPortable(out, values, s)
	}
}

func lookUp(values *column, pieces []piece) {
	switch {
	case useAVX512:
		lookUpAVX512(values, pieces)
	case useAVX2:
		lookUpAVX2(values, pieces)
	default:
		lookUpPortable(values, pieces)
	}
}

func rank(scores []column) {
	if useAVX2 {
		rankAVX2(scores)
	} else {
		rankPortable(scores)
	}
}

//go:noescape
func addUpAVX512(out, values *column, s *sum)

//go:noescape
func addUpAVX2(out, values *column, s *sum)

//go:noescape
func lookUpAVX512(values *column, pieces []piece)

//go:noescape
func lookUpAVX2(values *column, pieces []piece)

//go:noescape
func rankAVX2(scores []column)
