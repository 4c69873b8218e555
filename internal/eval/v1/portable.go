package v1

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/v1/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// portableLog returns the natural logarithm of a positive number, with the same bits on every machine, which
// [math.Log] does not promise. It is the rule of docs/reference/models.md: with x = m·2^e for m in [½, 1) and
// s = (m − 1)/(m + 1), it is e·ln 2 + 2s·(1 + s²/3 + s⁴/5 + … + s³⁴/35), by Horner's rule.
// The conversions to float64 forbid fusing a product with a sum.
func portableLog(x float64) float64 {
	m, e := math.Frexp(x)
	s := (m - 1) / (m + 1)
	square, series := s*s, 0.0
	for k := 35.0; k > 0; k -= 2 {
		series = float64(series*square) + 1/k
	}
	return float64(float64(e)*math.Ln2) + float64(2*s*series)
}

// portableLogit returns the log odds of a risk below 1, as [portableLog] gives them. It is −∞ for a risk of 0.
func portableLogit(risk float32) float64 {
	if risk == 0 {
		return math.Inf(-1)
	}
	return portableLog(float64(risk)) - portableLog(1-float64(risk))
}

// valueOn returns the value that an integer stands for, which is NaN for a missing one.
// It divides where it can, since only whole powers of ten are exact.
func valueOn(s *wire.Scale, n int32) float64 {
	switch {
	case s.Missing && n == scale.Missing(s):
		return math.NaN()
	case s.Decimals > 0:
		return float64(n) / math.Pow10(int(s.Decimals))
	}
	return float64(float64(n) * math.Pow10(int(-s.Decimals)))
}
