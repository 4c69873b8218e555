package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// Found takes the operator's word that this member has never voted, and makes it a data folder on which it votes from the first block.
func Found(c *Config) error {
	key, trust, err := c.readIdentity()
	if err != nil {
		return err
	}
	if trust.Epoch() > 0 || identity.MemberByKey(trust.Latest(), key.Public()) == nil {
		return errors.New(`only the members in a new trust file found a consortium; this one joins by itself, with "tallyboard member run"`)
	}
	lock, err := c.lockFolder()
	if err != nil {
		return err
	}
	defer lock.Close()
	return recovery.Found(c.Data)
}

// Recover asks the running member that has these settings for its plan to recover the ledger: see [recovery.Recovery.Recover].
func Recover(ctx context.Context, c *Config, request *wire.RecoverRequest) (*wire.RecoveryStatus, error) {
	key, trust, err := c.readIdentity()
	if err != nil {
		return nil, err
	}
	address := c.APIListen
	if self := identity.MemberByKey(trust.Latest(), key.Public()); self != nil {
		address = cmp.Or(address, trust.Card(self).ApiAddress)
	}
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		address = net.JoinHostPort("localhost", port)
	}
	l, err := link.Dial(key, key.MemberCard("this-member", address, ""), link.Routes{})
	if err != nil {
		return nil, err
	}
	defer l.CloseIdleConnections()
	status, err := wireconnect.NewRecoveryServiceClient(l, l.URL, link.Calling(link.MaxRequest)).Recover(ctx, request)
	if refusal := link.Refusal(err); refusal != nil {
		return nil, refusal
	}
	if err != nil {
		return nil, fmt.Errorf(`this member does not answer at %s; start it with "tallyboard member run", and leave it running: %w`, address, err)
	}
	return status, nil
}
