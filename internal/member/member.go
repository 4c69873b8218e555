// Package member is the node that each institution runs.
//
// A member orders entries with the others (package consensus), keeps a copy of the ledger
// (package replica) and the bodies that it names (package bodies), holds one key share, and serves
// the API. What it adds to those packages is the work that the ledger waits for:
//
//	offers.go    check a submitted model, store it, vouch for it
//	reports.go   check a report's proof, store it, vouch for it
//	opening.go   sum a sealed cohort, send a share, open from the first t, vouch for the counts
//	keyholder.go deal and review in key generation
//
// Each of these starts when a message arrives. None depends on that: tend.go compares the ledger's
// agenda with what this member has done, and does whatever is missing. So a member keeps no
// record of its own work, and a restart, a lost message and a pause all take the same path.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/bodies"
	"github.com/tallyboard/tallyboard/internal/consensus"
	"github.com/tallyboard/tallyboard/internal/durable"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/mesh"
	"github.com/tallyboard/tallyboard/internal/replica"
	"github.com/tallyboard/tallyboard/internal/statedb"
)

type member struct {
	key   *identity.Key
	trust *identity.Trust
	log   *slog.Logger

	// life ends when the member stops. Work that must outlast the request that caused it runs under it.
	life context.Context
	fail context.CancelCauseFunc

	db       *statedb.DB
	models   *bodies.Store // a pack for each model
	evidence *bodies.Store // a pack for each tally: its reports and shares
	mesh     *mesh.Mesh
	replica  *replica.Replica

	courier   *courier
	vouches   *vouches
	checker   *checker
	keyholder *keyholder
	dockets   dockets
	errands   errands
	mending   singleflight.Group // by tally id
}

// Run runs a member until ctx ends, which is no error, or until it cannot go on safely.
func Run(ctx context.Context, c *Config, log *slog.Logger) (err error) {
	m := &member{log: log, checker: newChecker()}
	m.life, m.fail = context.WithCancelCause(ctx)
	defer m.fail(nil)
	if m.key, err = identity.ReadKey(c.Key); err != nil {
		return err
	}
	if m.trust, err = identity.ReadTrust(c.Trust); err != nil {
		return err
	}
	closeStores, err := m.openStores(c.Data)
	defer closeStores()
	if err != nil {
		return err
	}
	if err := m.serve(c); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(m.life)
}

// openStores claims the data folder. The caller must call closeAll, even after an error.
func (m *member) openStores(dir string) (closeAll func(), err error) {
	var opened []interface{ Close() error }
	closeAll = func() {
		for i := len(opened) - 1; i >= 0; i-- {
			if err := opened[i].Close(); err != nil {
				m.log.Warn("closing the data folder", "error", err)
			}
		}
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return closeAll, err
	}
	opened = append(opened, lock)
	if m.db, err = statedb.Open(filepath.Join(dir, "state")); err != nil {
		return closeAll, err
	}
	opened = append(opened, m.db)
	if m.models, err = bodies.Open(filepath.Join(dir, "models")); err != nil {
		return closeAll, err
	}
	opened = append(opened, m.models)
	if m.evidence, err = bodies.Open(filepath.Join(dir, "evidence")); err != nil {
		return closeAll, err
	}
	opened = append(opened, m.evidence)
	return closeAll, nil
}

// serve runs every part of the member until its life ends.
func (m *member) serve(c *Config) (err error) {
	if m.mesh, err = mesh.New(m.key, m.trust, c.Routes); err != nil {
		return err
	}
	m.courier = newCourier(m.mesh)
	m.replica, err = replica.Open(replica.Config{DB: m.db, Key: m.key, Trust: m.trust, Peers: m.mesh, Committed: m.courier.committed})
	if err != nil {
		return err
	}
	defer m.replica.Close()
	m.vouches = newVouches(m.key, m.trust.ID, m.courier)
	m.keyholder = newKeyholder(m.key, m.replica, m.courier, m.log)

	card := m.trust.Genesis.Members[m.replica.Self()]
	node, err := consensus.Start(consensus.Config{
		Dir:    filepath.Join(c.Data, "consensus"),
		Listen: cmp.Or(c.LedgerListen, card.LedgerAddress),
		Key:    m.key,
		Trust:  m.trust,
		Routes: c.Routes,
		Log:    m.log,
		Fail:   m.fail,
	}, m.replica)
	if err != nil {
		return err
	}
	defer node.Stop()
	m.courier.offer = node.Offer

	listener, err := net.Listen("tcp", cmp.Or(c.APIListen, card.ApiAddress))
	if err != nil {
		return fmt.Errorf("serving the API (api_listen sets another address): %w", err)
	}
	server := link.NewServer(m.key, m.handler(), m.log)
	m.log.Info("member is up", "name", card.Name, "api", listener.Addr(), "height", m.replica.Head().Height)

	var parts sync.WaitGroup
	for _, run := range []func(context.Context){m.mesh.Run, m.replica.Run, m.courier.run, m.vouches.run, m.checker.run, m.keyholder.run, m.tend, m.sweep} {
		parts.Go(func() { run(m.life) })
	}
	parts.Go(func() { m.fail(server.ServeTLS(listener, "", "")) })
	<-m.life.Done()
	server.Close()
	parts.Wait()
	return nil
}

// put stores a body and syncs it. A member that cannot do that must not go on vouching, so it stops.
func (m *member) put(store *bodies.Store, pack, body []byte) error {
	err := store.Put(bodies.Item{Pack: bodies.Hash(pack), Data: body})
	if errors.Is(err, bodies.ErrFailed) {
		m.fail(err)
	}
	return err
}

func (m *member) faulty() int { return identity.Faulty(len(m.replica.Roster().Members)) }
