package binning

import "math"

// Log returns the natural logarithm of a positive number, with the same bits on every machine, which
// [math.Log] does not promise. It is the rule of docs/reference/protocol/earlier-versions.md: with x = m·2^e for m in [½, 1) and
// s = (m − 1)/(m + 1), it is e·ln 2 + 2s·(1 + s²/3 + s⁴/5 + … + s³⁴/35), by Horner's rule.
// The conversions to float64 forbid fusing a product with a sum.
func Log(x float64) float64 {
	m, e := math.Frexp(x)
	s := (m - 1) / (m + 1)
	square, series := s*s, 0.0
	for k := 35.0; k > 0; k -= 2 {
		series = float64(series*square) + 1/k
	}
	return float64(float64(e)*math.Ln2) + float64(2*s*series)
}

// Logit returns the log odds of a risk below 1, as [Log] gives them. It is −∞ for a risk of 0.
func Logit(risk float32) float64 {
	if risk == 0 {
		return math.Inf(-1)
	}
	return Log(float64(risk)) - Log(1-float64(risk))
}
