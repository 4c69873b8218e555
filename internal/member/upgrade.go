package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/member/api"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
)

// openLedger returns a database on which this program can run the next block. One under earlier rules is upgraded instead, and the member then starts again.
func (m *member) openLedger(trust *identity.Trust) (*statedb.DB, error) {
	dir := m.config.Data
	// An earlier program's folder is not opened, or marked, until the upgrade is sure to go ahead.
	if trust.Genesis.Rules < version.Rules && !datafolder.IsMarked(dir, version.MemberData) {
		if err := m.upgrade(trust); err != nil {
			return nil, err
		}
	}
	if err := datafolder.Mark(dir, version.MemberData); err != nil {
		return nil, err
	}
	db, err := recovery.OpenLedger(dir)
	if err != nil {
		return nil, err
	}
	needed, err := recovery.NeedsUpgrade(db, trust)
	if !needed && err == nil {
		return db, nil
	}
	err = errors.Join(err, db.Close())
	db.Wait()
	if err != nil {
		return nil, err
	}
	return nil, cmp.Or(m.upgrade(trust), recovery.ErrStartAgain)
}

// upgrade returns nil only if the ledger needs none.
func (m *member) upgrade(trust *identity.Trust) error {
	peers := mesh.New(m.key, m.config.Routes, m.hooks.Interceptors)
	defer peers.Close()
	u, err := recovery.OpenUpgrade(recovery.UpgradeConfig{Dir: m.config.Data, Key: m.key, Trust: trust, Witness: m.witness, Peers: peers, Ticket: m.ticket, Log: m.log})
	if u == nil || err != nil {
		return err
	}
	m.health.Ask(func(context.Context) error { return u.Problem() })
	address := m.config.APIListen
	if self := identity.MemberByKey(u.Known().Latest(), m.key.Public()); self != nil {
		address = cmp.Or(address, u.Known().Card(self).ApiAddress)
	}
	if address != "" { // or it is not in office, and nobody asks it
		listener, err := link.Listen(address)
		if err != nil {
			return fmt.Errorf("serving the API (api_listen sets another address): %w", err)
		}
		server := link.NewServer(m.key, api.UpgradeHandler(u), m.log)
		defer listener.Close() // the server may not have taken it yet
		defer server.Close()
		go func() { _ = server.ServeTLS(listener, "", "") }() // the others then say that this member is not heard
	}
	return u.Run(m.life)
}
