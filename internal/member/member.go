// Package member is the node that each institution runs.
//
// A member orders entries with the others (package consensus), keeps a copy of the ledger
// (package replica) and the blobs that it names (package blobs), holds one key share, and serves
// the API. What it adds to those packages is the work that the ledger waits for:
//
//	offers.go    check a submitted model, store it, vouch for it
//	reports.go   check a report's proof, store it, vouch for it
//	inference.go check its proof of inference too, on the columns that columns.go keeps
//	opening.go   sum a sealed cohort, send a share, open from the first t, vouch for the counts
//	keyholder.go deal and review in key generation and resharing
//	membership.go   follow changes of members, and expose those who sign twice
//	disputes.go  check the false shares that others were sent
//	recover.go   come back from any disk: old, empty, or just behind
//
// Each of these starts when a message arrives. None depends on that: reconcile.go compares the ledger's
// agenda with what this member has done, and does whatever is missing. So a member keeps no
// record of its own work, and a restart, a lost message and a pause all take the same path.
//
// load.go keeps that work moving when there is more of it than the machine can do.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type member struct {
	config *Config
	key    *identity.Key
	trust  *identity.Trust // with the handovers known at this start
	log    *slog.Logger
	calls  connect.Option // for every call that it serves, or makes to a peer

	// life ends when the member stops. Work that must outlast the request that caused it runs under it.
	life context.Context
	fail context.CancelCauseFunc

	db       *statedb.DB
	models   *blobs.Store // a pack for each model
	evidence *blobs.Store // a pack for each tally: its reports and shares; and one for each test set's columns
	mesh     *mesh.Mesh
	replica  *replica.Replica
	signer   *consensus.Signer
	members  atomic.Pointer[[]*wire.Member] // who may call as one, with their addresses
	caught   chan *wire.DoubleSigning

	// How far the start has come.
	startHeight uint64                         // of the last block on disk, which the state may lag
	node        atomic.Pointer[consensus.Node] // nil until consensus runs
	caughtUp    chan struct{}

	submitter     *submitter
	vouches       *vouches
	limits        *limits
	batchVerifier *batchVerifier
	inference     *inference
	keyholder     *keyholder
	tallyStates   tallyStates
	load          load
	whole         *replication
	cleared       *lru.Cache[string, struct{}] // see reviewDisputes
	uploads       *blobs.Store                 // the days until which columns were endorsed, by their hash
	offering      sync.RWMutex                 // read-locked while a model or columns are stored with a day, and locked while such are discarded
	repairing     singleflight.Group           // by the name of what is being fetched or made
}

// Run runs a member until ctx ends or it is replaced, which are no errors, or until it cannot go on safely.
func Run(ctx context.Context, c *Config, log *slog.Logger, options ...Option) error {
	key, err := identity.ReadKey(c.Key)
	if err != nil {
		return err
	}
	trust, err := identity.ReadTrust(c.Trust)
	if err != nil {
		return err
	}
	lock, err := durable.Lock(c.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	health := new(monitor.Health)
	stopMonitor, err := monitor.Serve(c.Monitor, health, log)
	if err != nil {
		return err
	}
	defer stopMonitor()
	for {
		m := &member{
			config: c, key: key, trust: trust, log: log, calls: joined(options), limits: newLimits(len(trust.Genesis.Members)),
			caughtUp: make(chan struct{}), caught: make(chan *wire.DoubleSigning, identity.MaxMembers),
		}
		m.batchVerifier, m.inference = newBatchVerifier(&m.load, verifyRows), newInference(trust.ID, &m.load)
		m.life, m.fail = context.WithCancelCause(ctx)
		m.whole = newReplication(log)
		if m.cleared, err = lru.New[string, struct{}](clearedShares); err != nil {
			return err
		}
		health.Ask(m.isReady)
		health.AskWhole(m.whole.check)
		m.fail(m.run())
		switch cause := context.Cause(m.life); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(cause, errRetired):
			log.Info(cause.Error())
			return nil
		case errors.Is(cause, errStartAgain):
			log.Info(cause.Error())
		default:
			return cause
		}
	}
}

// run opens the data folder, and runs every part of the member until its life ends.
func (m *member) run() (err error) {
	if err := m.adoptRestored(); err != nil {
		return err
	}
	defer m.closeStores()
	if err := m.openStores(); err != nil {
		return err
	}
	if m.signer, err = consensus.OpenSigner(m.db, m.key, m.trust); err != nil {
		return err
	}
	_, m.startHeight = consensus.StoredBlocks(m.db)
	m.mesh = mesh.New(m.key, m.config.Routes, m.calls)
	defer m.mesh.Close()
	m.submitter = newSubmitter(m.mesh, func(entry []byte) error { return m.node.Load().Offer(entry) })
	m.replica, err = replica.Open(replica.Config{DB: m.db, Key: m.key, Trust: m.trust, Peers: m.mesh, Committed: m.submitter.committed, Caught: m.catch})
	if err != nil {
		return err
	}
	defer m.replica.Close()
	if err := m.resumeTrust(); err != nil {
		return err
	}
	m.vouches = newVouches(m.key, m.trust.ID, m.submitter)
	m.keyholder = newKeyholder(m.key, m.replica, m.submitter, m.log)
	return m.serve()
}

// openStores opens all at once, since each waits for the disk.
func (m *member) openStores() error {
	var opening errgroup.Group
	opening.Go(func() (err error) { m.db, err = statedb.Open(m.path(ledgerDir, stateDir)); return err })
	opening.Go(func() (err error) { m.models, err = blobs.Open(m.path("models")); return err })
	opening.Go(func() (err error) { m.evidence, err = blobs.Open(m.path("evidence")); return err })
	opening.Go(func() (err error) { m.uploads, err = blobs.Open(m.path("uploads")); return err })
	return opening.Wait()
}

func (m *member) closeStores() {
	for _, store := range []*blobs.Store{m.evidence, m.models, m.uploads} {
		if store != nil {
			store.Close()
		}
	}
	if m.db != nil {
		m.db.Close()
		m.db.Wait() // for handlers and decrypters, which may still be reading
	}
}

// serve goes through the stages of a start, which recover.go explains.
func (m *member) serve() error {
	var parts sync.WaitGroup
	defer parts.Wait()
	start := func(runs ...func(context.Context)) {
		for _, run := range runs {
			parts.Go(func() { run(m.life) })
		}
	}
	card, err := m.ownCard()
	if err != nil {
		return err
	}
	if err := m.meet(m.trust); err != nil {
		return err
	}
	listener, err := link.Listen(cmp.Or(m.config.APIListen, card.ApiAddress))
	if err != nil {
		return fmt.Errorf("serving the API (api_listen sets another address): %w", err)
	}
	server := link.NewServer(m.key, m.handler(), m.log)
	defer server.Close()
	parts.Go(func() { m.fail(server.ServeTLS(listener, "", "")) })
	stopPages, err := m.servePages(card.Name)
	if err != nil {
		return err
	}
	defer stopPages()

	start(m.awaitRelease)
	decided, err := m.fetchLastVotes()
	if err != nil {
		m.fail(err)
		return err
	}
	rebuilding := m.mustRebuild()
	if rebuilding {
		m.signer.Withhold()
	}
	node, err := consensus.Start(consensus.Config{
		DB:     m.db,
		Dir:    m.path(ledgerDir, consensusDir),
		Listen: cmp.Or(m.config.LedgerListen, card.LedgerAddress),
		Key:    m.key,
		Signer: m.signer,
		Trust:  m.trust,
		Routes: m.config.Routes,
		Log:    m.log,
		Fail:   m.fail,

		RoundTrip: m.mesh.RoundTrip(m.life, m.trust.Latest()),
	}, m.replica)
	if err != nil {
		m.fail(err)
		return err
	}
	defer node.Stop()
	node.Meet(m.peers())
	m.node.Store(node)
	start(m.mesh.Run, m.replica.Run, m.submitter.run, m.keepUp, m.watchLag, m.followMembership, m.batchVerifier.run, m.inference.batchVerifier.run)

	if rebuilding {
		if err := m.rebuild(decided); err != nil {
			m.fail(err)
			return err
		}
		m.signer.Resume()
	}
	start(m.handOver)
	if m.catchUpAtStart() {
		m.log.Info("member is up", "name", card.Name, "api", listener.Addr(), "height", m.replica.Head().Height)
		start(m.vouches.run, m.keyholder.run, m.reconcile, m.sweep, m.sweepColumns, m.scrub, m.discard, m.backfill, m.expose)
	}
	<-m.life.Done()
	return nil
}

// isReady reports why this member could not answer a read now.
func (m *member) isReady(ctx context.Context) error {
	if err := cmp.Or(context.Cause(m.life), m.isCaughtUp(ctx)); err != nil {
		return err
	}
	return m.replica.AwaitReadIndex(ctx)
}

func (m *member) path(elements ...string) string {
	return filepath.Join(m.config.Data, filepath.Join(elements...))
}

// put stores blobs in a pack and syncs them. A member that cannot do that must not go on vouching, so it stops.
func (m *member) put(store *blobs.Store, pack []byte, contents ...[]byte) error {
	defer steps.Time("store")()
	var items []blobs.Item
	for _, blob := range contents {
		items = append(items, blobs.Item{Pack: blobs.Hash(pack), Data: blob})
	}
	err := store.Put(items...)
	if errors.Is(err, blobs.ErrFailed) {
		m.fail(err)
	}
	return err
}

func (m *member) faulty() int { return identity.Faulty(len(m.replica.Roster().Members)) }
