package schedule

import "errors"

// A Tier is a class of priority, which says how a task shares the hospital with others. A task only ever moves to a later one.
type Tier int

const (
	// An Ordinary run is short, and is never interrupted.
	Ordinary Tier = iota
	// Long runs go one at a time, as do long proofs, and both yield their cores to ordinary ones.
	Long
	// Runs on large images, or of large files, can take many minutes and most of the memory. They go one at a time,
	// apart from long runs, and yield to ordinary ones even if the hospital then looks stalled in their own challenge.
	Large
	// Runs that have overrun their cost go one at a time too, and yield to all other work.
	Overrun
)

// ErrChangedTier ends an attempt that must start again in the task's new tier.
var ErrChangedTier = errors.New("the task has changed tiers")
