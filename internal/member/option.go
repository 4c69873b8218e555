package member

import (
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/member/consensus"
)

// An Option is for programs that wrap a member, such as tests. No setting leads to one.
type Option struct {
	interceptors []connect.Interceptor
	now          func() time.Time
	tamper       consensus.Tamper
}

// WithInterceptors passes the calls and streams that a member serves, and those that it makes to its peers, through interceptors.
func WithInterceptors(interceptors ...connect.Interceptor) Option {
	return Option{interceptors: interceptors}
}

// WithClock makes a member read its machine's time from now.
func WithClock(now func() time.Time) Option { return Option{now: now} }

// WithTampering passes each consensus message that a member sends through tamper.
func WithTampering(tamper consensus.Tamper) Option { return Option{tamper: tamper} }

func tampering(options []Option) consensus.Tamper {
	for _, option := range options {
		if option.tamper != nil {
			return option.tamper
		}
	}
	return nil
}

func ownClock(options []Option) func() time.Time {
	for _, option := range options {
		if option.now != nil {
			return option.now
		}
	}
	return time.Now
}

func joined(options []Option) (all []connect.Interceptor) {
	for _, option := range options {
		all = append(all, option.interceptors...)
	}
	return all
}
