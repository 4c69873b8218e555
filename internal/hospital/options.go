package hospital

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// An Option is for programs that wrap a hospital, such as tests. No setting leads to one.
type Option func(*options)

type options struct {
	request delivery.RequestSwap
	hooks   worker.Hooks
}

// WithRequests passes every request on the hospital's streams, such as a report, through swap.
func WithRequests(swap delivery.RequestSwap) Option { return func(o *options) { o.request = swap } }

// WithFalseResults lets falsify say which of a proved model's results the hospital lies about.
func WithFalseResults(falsify worker.Falsifier) Option {
	return func(o *options) { o.hooks.Falsify = falsify }
}

// WithNoise lets change alter the noise that the hospital has drawn for a report.
func WithNoise(change func(form *form.Form, noise []uint64)) Option {
	return func(o *options) { o.hooks.Noise = change }
}

// WithPace lets pace change the time slot of each step of an ordinary proof, and add a delay to the work in it.
func WithPace(pace func(slot time.Duration) (length, delay time.Duration)) Option {
	return func(o *options) { o.hooks.Pace = pace }
}

// WithCosts lets change alter the costs of each model that is to run in the sandbox.
func WithCosts(change func(*model.Model)) Option { return func(o *options) { o.hooks.Cost = change } }

// WithOutbox lets so many bytes of reports wait for the ledger.
func WithOutbox(bytes int) Option {
	return func(o *options) { o.hooks.OutboxBytes = bytes }
}
