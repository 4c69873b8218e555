package member

import "connectrpc.com/connect"

// An Option is for programs that wrap a member, such as tests. No setting leads to one.
type Option struct{ interceptors []connect.Interceptor }

// WithInterceptors passes the calls and streams that a member serves, and those that it makes to its peers, through interceptors.
func WithInterceptors(interceptors ...connect.Interceptor) Option { return Option{interceptors} }

func joined(options []Option) (all []connect.Interceptor) {
	for _, option := range options {
		all = append(all, option.interceptors...)
	}
	return all
}
