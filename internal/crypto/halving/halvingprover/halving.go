// Package halvingprover sends the rounds that package halving describes.
package halvingprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Generators is a prover's g and U.
type Generators interface {
	// Commit returns ⟨whole, g⟩ + onU[0]·U and ⟨second, g_2⟩ + onU[1]·U.
	Commit(whole, second, onU []group.Scalar) []group.Point
	// Halve makes g into g_1 + s·g_2.
	Halve(s *group.Scalar)
}

// Prove returns what so many rounds leave of f. send takes each round's points, and returns its challenge.
func Prove(f, b []group.Scalar, g Generators, rounds int, send func([]group.Point) *group.Scalar) []group.Scalar {
	f, b = slices.Clone(f), slices.Clone(b)
	for range rounds {
		half := len(f) / 2
		swapped := slices.Concat(f[half:], f[:half])
		s := send(g.Commit(swapped, f[half:], []group.Scalar{*scalars.Dot(swapped, b), *scalars.Dot(f[half:], b[half:])}))
		scalars.AddScaled(f[:half], s, f[half:])
		scalars.AddScaled(b[:half], s, b[half:])
		f, b = f[:half], b[:half]
		g.Halve(s)
	}
	return f
}
