package member

import "connectrpc.com/connect"

// An Option is for programs that wrap a member, such as tests. No setting leads to one.
type Option struct{ calls connect.Option }

// WithInterceptors passes the calls that a member serves, and those that it makes to its peers, through interceptors.
func WithInterceptors(interceptors ...connect.Interceptor) Option {
	return Option{connect.WithInterceptors(interceptors...)}
}

func joined(options []Option) connect.Option {
	var all []connect.Option
	for _, option := range options {
		all = append(all, option.calls)
	}
	return connect.WithOptions(all...)
}
