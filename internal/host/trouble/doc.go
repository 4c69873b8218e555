// Package trouble meets two failures of the machine on which Go's runtime would crash: a thread that the system refuses,
// and a mapped page that the disk cannot read. Both strike below any code that could return an error.
//
// Where the process cannot go on, it prints one line on stderr and exits with status 1. No deferred call runs,
// so a restart finds what it would after a kill. Outside Linux, and without cgo, the package does nothing.
package trouble

import "time"

// NodesPatience is how long a node waits for a thread. It has an end, since Go never gives a thread back,
// so only a restart helps a node that has reached a limit of its own.
const NodesPatience = time.Minute
