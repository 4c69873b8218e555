// Package host is the first area: what any of the programs needs of the machine that it runs on.
// Nothing in it knows about tallies, members or models, and it may import no other area.
//
//	bugtest   marks the test of an open bug as expected to fail
//	config    reads and writes settings files, and refuses unknown keys
//	cputime   reads how long a thread has spent on a core
//	crossingtest  checks that a struct loses no field on its way to another process
//	durable   changes files so that the change survives a loss of power
//	fair      shares a limited resource among callers
//	heap      paces the garbage collector for a node
//	lists     has what package slices lacks
//	monitor   serves health, metrics and profiles
//	original  tells the data folder that a node left from a copy of it
//	sysmon    keeps Go's monitor thread from waking so often
//	textfile  reads text that may begin with a byte order mark
//	progress  lets long work say how far it has come
//	trouble   waits for a thread that is refused, and stops a process whose disk fails under a mapping
//	wait      rests, backs off and wakes goroutines
package host
