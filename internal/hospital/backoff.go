package hospital

import (
	"math/rand/v2"
	"time"
)

// backoff returns a wait that doubles with each earlier try, from first up to most. A random
// part of it is left out, so that hospitals which failed together do not return together.
func backoff(earlier int, first, most time.Duration) time.Duration {
	wait := min(first<<min(earlier, 16), most)
	return wait - rand.N(wait/4)
}
