package hospital

import (
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
)

// An Option is for programs that wrap a hospital, such as tests. No setting leads to one.
type Option func(*Hooks)

// Hooks are what options set.
type Hooks struct {
	Requests delivery.RequestSwap // is given every request on the hospital's streams, such as a report
	worker.Hooks
}
