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
	ordered      func(entries [][]byte)
}

// WithInterceptors passes the calls and streams that a member serves, and those that it makes to its peers, through interceptors.
func WithInterceptors(interceptors ...connect.Interceptor) Option {
	return Option{interceptors: interceptors}
}

// WithClock makes a member read its machine's time from now.
func WithClock(now func() time.Time) Option { return Option{now: now} }

// WithTampering passes each consensus message that a member sends through tamper.
func WithTampering(tamper consensus.Tamper) Option { return Option{tamper: tamper} }

// WithOrdered tells ordered of each block's entries, most of which no peer has sent this member. It must not wait.
func WithOrdered(ordered func(entries [][]byte)) Option { return Option{ordered: ordered} }

// joined returns one option that has them all.
func joined(options []Option) Option {
	all := Option{now: time.Now, ordered: func([][]byte) {}}
	for _, option := range options {
		all.interceptors = append(all.interceptors, option.interceptors...)
		if option.now != nil {
			all.now = option.now
		}
		if option.tamper != nil {
			all.tamper = option.tamper
		}
		if option.ordered != nil {
			all.ordered = option.ordered
		}
	}
	return all
}
