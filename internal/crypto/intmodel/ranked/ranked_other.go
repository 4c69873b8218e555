//go:build !amd64 || purego

package ranked

import "github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"

// Supported says whether this processor can run a [Forest], and Wide whether it does so with AVX-512.
var Supported, Wide = false, false

const unsupported = "ranked: this processor is not supported"

func laneBits() int                      { panic(unsupported) }
func rank(*bytes, *walk.Column, *search) { panic(unsupported) }
func descend(_, _ *bytes, _ *tree)       { panic(unsupported) }
func addLeaves(*Slab, *bytes, []addend)  { panic(unsupported) }
