package member

import (
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/member/consensus"
)

// An Option is for programs that wrap a member, such as tests. No setting leads to one.
type Option func(*Hooks)

// Hooks are what options set.
type Hooks struct {
	Interceptors []connect.Interceptor  // of the calls and streams that a member serves, and of those that it makes to its peers
	Now          func() time.Time       // its machine's time
	Tamper       consensus.Tamper       // is given each consensus message that it sends
	Ordered      func(entries [][]byte) // is told of each block's entries, most of which no peer has sent this member; it must not wait
}

func hooksOf(options []Option) Hooks {
	hooks := Hooks{Now: time.Now, Ordered: func([][]byte) {}}
	for _, apply := range options {
		apply(&hooks)
	}
	return hooks
}
