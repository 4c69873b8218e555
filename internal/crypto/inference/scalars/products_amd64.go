//go:build !purego

package scalars

import (
	"golang.org/x/sys/cpu"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

var hasADX = cpu.X86.HasADX && cpu.X86.HasBMI2

func addProducts(sum, a, b *group.Scalar, n int, by steps) {
	if hasADX {
		addProductsADX(sum, a, b, n, by.sum, by.a)
	} else {
		addProductsPortably(sum, a, b, n, by)
	}
}

// addProductsADX is like addProductsPortably, for n of 1 or more.
//
//go:noescape
func addProductsADX(sum, a, b *group.Scalar, n, sumStep, aStep int)
