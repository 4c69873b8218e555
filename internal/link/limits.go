package link

// The largest messages that either end of a link will read, in bytes.
const (
	// MaxRequest fits the largest model that a challenge can allow.
	MaxRequest = 33 << 20
	// MaxResponse fits the receipt of a thousand hospitals.
	MaxResponse = 128 << 20
)
