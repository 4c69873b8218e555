package privacy

const (
	// FewestScores is among how many scores a budget must be shared at least. Narrow noise has lighter tails than a
	// Gaussian, and only the sum of several scores' losses is close enough to one: a single score would exceed δ.
	FewestScores = 16
	// MinScoreDelta is the least δ for which the tests confirm that charge by an exact convolution.
	MinScoreDelta = 1e-8
)
