//go:build !purego

package ranked

import (
	"golang.org/x/sys/cpu"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

// Supported says whether this processor can run a [Forest], and Wide whether it does so with AVX-512.
var Supported, Wide = cpu.X86.HasAVX2, cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

func laneBits() int {
	if Wide {
		return 4
	}
	return 3
}

// rank counts the thresholds that each key is above.
//
//go:noescape
func rank(ranks *bytes, keys *walk.Column, s *search)

// descend finds four times the number of each record's leaf.
//
//go:noescape
func descend(reached, ranks *bytes, t *tree)

// addLeaves takes one addend or more.
//
//go:noescape
func addLeaves(sums *Slab, reached *bytes, addends []addend)
