//go:build !unix

package records

import "time"

var started = time.Now()

// timeSpent goes by the clock on systems that run no node.
func timeSpent() time.Duration { return time.Since(started) }
