// Package halving shows, in two points for each halving of a vector f, that a point Γ is ⟨f, g⟩ + ⟨f, b⟩·U. The vector b is public,
// or is f itself. It is the norm-linear argument of Bulletproofs++ (Eagen, Kanjalkar, Ruffing and Nick, EUROCRYPT 2024), without weights.
//
// In a round, with each vector cut into halves, the prover sends
//
//	X = ⟨f_1, g_2⟩ + ⟨f_2, g_1⟩ + (⟨f_1, b_2⟩ + ⟨f_2, b_1⟩)·U        Y = ⟨f_2, g_2⟩ + ⟨f_2, b_2⟩·U
//
// and gets s. Each vector v becomes v_1 + s·v_2, and Γ becomes Γ + s·X + (s² − 1)·Y. At the end it sends what is left of f.
//
// It hides nothing about f, not even from a stopwatch: it is a shorter way to send a response that could have been sent whole.
// The transcript must already fix Γ, g and any public b.
package halving

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// mostLeft ends the rounds. Another would save at most 128 bytes.
const mostLeft = 12

// Shape returns how often a vector of n entries is halved, and how many are then left. It must first be filled up to left·2^rounds.
func Shape(n int) (rounds, left int) {
	for left = n; left > mostLeft; rounds++ {
		left = (left + 1) / 2
	}
	return rounds, left
}

// Weights returns the multiples of the points that were sent, in order, which the rounds add to Γ.
func Weights(challenges []group.Scalar) []group.Scalar {
	weights := make([]group.Scalar, 2*len(challenges))
	for j, s := range challenges {
		weights[2*j] = s
		weights[2*j+1].Subtract(scalars.Product(&s, &s), scalars.One())
	}
	return weights
}

// Spread returns the vector whose dot product with any v is that of left with what the rounds leave of v.
func Spread(challenges, left []group.Scalar) []group.Scalar {
	spread := make([]group.Scalar, len(left)<<len(challenges))
	n := copy(spread, left)
	for j := len(challenges) - 1; j >= 0; j, n = j-1, 2*n {
		scalars.AddScaled(spread[n:], &challenges[j], spread[:n])
	}
	return spread
}
