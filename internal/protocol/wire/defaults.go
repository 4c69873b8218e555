package wire

// These stand for the limits on a model that a challenge's terms leave at 0.
const (
	DefaultMaxModelBytes = 16 << 20
	DefaultMaxModelCost  = 150_000 // about 75 s for 500,000 records on one core
)
