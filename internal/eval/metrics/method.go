package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// A Method says what some intervals and bounds leave out of account. The zero value leaves nothing out, and is that of every new score.
// A published score keeps the method that it had, so no formula asks for a version: each asks for the one thing that it would allow for.
type Method struct {
	// TrustsNoise takes every hospital to have drawn its noise fairly. See [Method.AllowedSigma].
	TrustsNoise bool
	// ShowsRoundedErrors gives the errors of a number that was enrolled on a grid, however much that hides. See [Counts.doubtRoundedErrors].
	ShowsRoundedErrors bool
	// IgnoresGrid takes each truth to be exactly its row's value.
	IgnoresGrid bool
	// IgnoresUnseen adds little or nothing for the rare records that a small set happens to lack.
	IgnoresUnseen bool
	// IsLinear takes a figure to follow its slopes, and does not search the range that noise could give it.
	IsLinear bool
	// BoundsTrustCounts works out how far misreported or missing records could move a figure as if the counts were exact. A pair gets no such bound.
	BoundsTrustCounts bool
	// IgnoresCaps lets an interval reach past a loss's cap, and takes the best constant to be the one for errors that are not clipped.
	IgnoresCaps bool

	// Only [ScoreByVersion1] sets these. The first does not round a number's predictions to its grid, and the second gives that version's last bits.
	keepsBinValues, inOldOrder bool
}

// MethodOf returns the method of a known version of the figures. Version 1 has formulas of its own, but the curves of version 2.
func MethodOf(version uint32) Method {
	switch version {
	case 0, 1, 2:
		return Method{TrustsNoise: true, ShowsRoundedErrors: true, IgnoresGrid: true, IgnoresUnseen: true, IsLinear: true, BoundsTrustCounts: true, IgnoresCaps: true}
	case 3:
		return Method{TrustsNoise: true, ShowsRoundedErrors: true}
	}
	return Method{}
}

// AllowedSigma returns the standard deviation that figures allow for, in a count to which so many hospitals have added noise.
// It is 0 if they allow only for what was asked of those.
//
// A report proves only that its noise is within a range. The coin mirrors it at random, so a hospital can do no worse than send
// the ends of that range. This is for one that does, as the privacy budget is for one that knows its own noise.
func (m Method) AllowedSigma(width privacy.Width, hospitals int) float64 {
	if m.TrustsNoise || width == 0 {
		return 0
	}
	end := float64(width.Mean()) / float64(width.Unit())
	return math.Sqrt(square(width.Sigma(hospitals-1)) + square(end))
}

// sum returns a total that has noise of this width from so many hospitals.
func (m Method) sum(figure string, total int64, width privacy.Width, hospitals int) Sum {
	return Sum{figure, total, width.Sigma(hospitals), m.AllowedSigma(width, hospitals)}
}
