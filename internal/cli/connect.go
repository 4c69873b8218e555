package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

const (
	trustUsage = "the consortium's trust `FILE`"
	proxyUsage = "reach members through the HTTP or SOCKS5 proxy at this `URL`"
)

// remote holds the flags with which a command reaches a consortium.
type remote struct {
	trustFile, keyFile string
	routes             link.Routes
	timeout            time.Duration
}

// remoteFlags adds those flags to cmd. With a party, such as "team", it also needs that party's key.
func remoteFlags(cmd *cobra.Command, party string) *remote {
	r := new(remote)
	requiredFlag(cmd, &r.trustFile, "trust", trustUsage)
	if party != "" {
		requiredFlag(cmd, &r.keyFile, "key", "the "+party+"'s key `FILE`")
	}
	r.linkFlags(cmd)
	return r
}

func (r *remote) linkFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.routes.Proxy, "proxy", "", proxyUsage)
	r.timeoutFlag(cmd)
}

func (r *remote) timeoutFlag(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long to keep trying members; 0 for no limit")
}

// limit returns a context that ends with the timeout.
func (r *remote) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, r.timeout, fmt.Errorf("the --timeout of %v has passed", r.timeout))
}

// connection is a client, and what it was made from.
type connection struct {
	*client.Client
	trust *identity.Trust
	key   *identity.Key // nil if none was given
}

func (r *remote) open() (_ *connection, err error) {
	c := new(connection)
	if c.trust, err = identity.ReadTrust(r.trustFile); err != nil {
		return nil, err
	}
	if c.trust, err = resumeTrust(c.trust); err != nil {
		return nil, err
	}
	if r.keyFile != "" {
		if c.key, err = identity.ReadKey(r.keyFile); err != nil {
			return nil, err
		}
	}
	if c.Client, err = client.New(c.trust, c.key, r.routes); err != nil {
		return nil, err
	}
	return c, nil
}

// connect calls use with a client that remembers heights from run to run,
// and with a context that ends with the timeout.
func (a *app) connect(cmd *cobra.Command, r *remote, use func(context.Context, *connection) error) error {
	c, err := r.open()
	if err != nil {
		return setupError{err}
	}
	defer c.Close()
	if err := syncHeight(c); err != nil {
		a.note("warning: an answer may be older than one seen before, since heights cannot be kept (%v); set %s to a folder that can be written", err, stateVariable)
	} else {
		defer syncHeight(c)
	}
	ctx, cancel := r.limit(cmd.Context())
	defer cancel()
	return use(ctx, c)
}

// online makes cmd run with a connection, and gives it the flags for that. See remoteFlags for party.
func (a *app) online(cmd *cobra.Command, party string, run func(ctx context.Context, c *connection, args []string) error) *remote {
	r := remoteFlags(cmd, party)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return a.connect(cmd, r, func(ctx context.Context, c *connection) error { return run(ctx, c, args) })
	}
	return r
}
