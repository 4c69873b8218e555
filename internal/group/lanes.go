package group

// accelerator holds faster twins of the two routines in which a verifier spends
// its time. They give the same answers as the portable ones, and see no secrets.
// The variable lanes holds this processor's, or nil.
type accelerator struct {
	// decode is like decodeEach.
	decode func(dst []*Point, b []byte) (good int)
	// windowSums is like the function of that name, for a number of windows that
	// is a multiple of laneCount.
	windowSums func(points []affine, d digits) []extended
}

const laneCount = 8
