//go:build !purego

package intmodel

import (
	"golang.org/x/sys/cpu"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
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

// perWeightOfThree returns the picoseconds that addUpThree takes for a record's weight.
func perWeightOfThree() int {
	if useAVX512 {
		return 26
	}
	return 45
}

func addUpThree(out *[3]column, values []column, s *[3]sum) {
	switch {
	case useAVX512:
		addUpThreeAVX512(out, &values[0], s)
	case useAVX2:
		addUpThreeAVX2(out, &values[0], s)
	default:
		addUpEach(out, values, s)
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

func load(columns []column, features []int32) {
	if useAVX2 && len(columns) >= 4 && len(features) >= walk.Block*len(columns) {
		loadAVX2(columns, &features[0])
	} else {
		loadPortable(columns, features)
	}
}

func setKeys(keys *walk.Column, values *column) {
	if useAVX2 {
		setKeysAVX2(keys, values)
	} else {
		setKeysPortable(keys, values)
	}
}

//go:noescape
func loadAVX2(columns []column, features *int32)

//go:noescape
func setKeysAVX2(keys *walk.Column, values *column)

//go:noescape
func addUpAVX512(out, values *column, s *sum)

//go:noescape
func addUpAVX2(out, values *column, s *sum)

//go:noescape
func addUpThreeAVX512(out *[3]column, values *column, s *[3]sum)

//go:noescape
func addUpThreeAVX2(out *[3]column, values *column, s *[3]sum)

//go:noescape
func lookUpAVX512(values *column, pieces []piece)

//go:noescape
func lookUpAVX2(values *column, pieces []piece)

//go:noescape
func rankAVX2(scores []column)
