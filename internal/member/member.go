// Package member is the node that each institution runs. This package only starts and stops its parts.
//
// Four parts do a member's work. Each owns its state, and uses only those above it in this list:
//
//	blobs      keeps the models, reports and shares that the ledger names, and fetches any that are missing
//	tallies    checks models and reports, vouches for them, and decrypts each sealed sum
//	recovery   brings the member back from any disk: behind, old or empty
//	api        serves teams, hospitals and peers, within limits that keep one from starving another
//
// They stand on the ledger's machinery:
//
//	statedb    the database
//	replica    this member's copy of the ledger, and proofs of what it holds
//	consensus  orders entries into blocks, with CometBFT
//	mesh       links to the other members
//	clock      the time that a quorum's clocks have reached
//	submitter  repeats an entry until a block holds it
//	inbox      keeps requests to join for the operator
//	membership follows changes of the roster
//
// Package web serves the pages that browsers see.
//
// This area is the only one that holds a key share. It may import areas host to client, and none of a hospital's code.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/api"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/clock"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/member/membership"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/member/submitter"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Run runs a member until ctx ends or it has left the consortium, which are no errors, or until it cannot go on safely.
func Run(ctx context.Context, c *Config, log *slog.Logger, options ...Option) error {
	key, trust, err := c.readIdentity()
	if err != nil {
		return err
	}
	lock, err := c.lockFolder()
	if err != nil {
		return err
	}
	defer lock.Close()
	witness, err := c.openWitness(key, trust)
	if err != nil {
		return err
	}
	defer witness.Close()
	health := &monitor.Health{Folder: c.Data}
	stopMonitor, err := monitor.Serve(c.Monitor, health, log)
	if err != nil {
		return err
	}
	defer stopMonitor()
	ticket := new(recovery.Ticket)
	for {
		m := &member{ticket: ticket, witness: witness, config: c, key: key, log: log, hooks: hooksOf(options), health: health, replication: newReplication(log)}
		m.life, m.fail = context.WithCancelCause(ctx)
		health.Ask(func(context.Context) error { return recovery.ErrStarting })
		health.AskWhole(m.replication.check)
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			m.fail(m.run(trust))
		}()
		if err := awaitStop(m.life, stopped); err != nil {
			return err
		}
		switch cause := context.Cause(m.life); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(cause, membership.ErrRetired):
			log.Info(cause.Error())
			return nil
		case errors.Is(cause, recovery.ErrStartAgain):
			log.Info(cause.Error())
		default:
			return cause
		}
	}
}

// member holds the parts for one start. A member starts again within its process after it restores a snapshot.
type member struct {
	config      *Config
	key         *identity.Key
	log         *slog.Logger
	hooks       Hooks
	health      *monitor.Health
	replication *replication
	ticket      *recovery.Ticket
	witness     *consensus.Witness

	// life ends when the member stops, and fail ends it with a cause.
	life context.Context
	fail context.CancelCauseFunc

	mesh        *mesh.Mesh
	replica     *replica.Replica
	submitter   *submitter.Submitter
	clock       *clock.Clock
	signer      *consensus.Signer
	membership  *membership.Tracker
	doubleSigns sync.Map // the last *wire.DoubleSigning of each member, from the replica to membership

	blobs    *blobs.Keeper
	tallies  *tallies.Worker
	recovery *recovery.Recovery
	api      *api.Server
}

// run opens the data folder, and runs the member until its life ends.
func (m *member) run(trust *identity.Trust) error {
	db, err := m.openLedger(trust)
	if err != nil {
		return err
	}
	defer db.Wait() // for handlers and decrypters, which may still be reading
	defer db.Close()
	m.mesh = mesh.New(m.key, m.config.Routes, m.hooks.Interceptors)
	defer m.mesh.Close()
	if err := m.openReplica(db, trust); err != nil {
		return err
	}
	defer m.replica.Close()
	m.blobs, err = blobs.Open(m.life, blobs.Config{
		Dir: m.config.Data, Archive: m.config.archiveOf(m.key.Public()),
		Replica: m.replica, Peers: m.mesh, Log: m.log, Fail: m.fail, Replicated: m.replication.setBlobs,
		RemakeShare: func(ctx context.Context, n *wire.Number) (*wire.RemadeShare, error) {
			return m.tallies.RemakeShare(ctx, n.Tally)
		},
	})
	if err != nil {
		return err
	}
	defer m.blobs.Close()
	m.health.AskWhole(func(ctx context.Context) error {
		m.blobs.CheckArchive(ctx) // an operator may ask just after changing the storage
		return m.replication.check(ctx)
	})
	if err := m.connectParts(); err != nil {
		return err
	}
	var loops sync.WaitGroup
	defer loops.Wait()
	err = m.serve(func(runs ...func(context.Context)) {
		for _, run := range runs {
			loops.Go(func() { run(m.life) })
		}
	})
	m.fail(err) // which ends the loops
	return err
}

func (m *member) openReplica(db *statedb.DB, trust *identity.Trust) (err error) {
	m.signer, err = consensus.OpenSigner(db, m.key, trust)
	if err != nil {
		return err
	}
	if err := m.signer.Tell(m.witness); err != nil {
		return err
	}
	m.submitter = submitter.New(m.key, trust.ID, m.mesh, m.offer)
	m.submitter.Drew, m.submitter.Proposers = m.ticket.Nonces.Add, m.nextProposers
	caught := func(d *wire.DoubleSigning) { m.doubleSigns.Store(d.Member, d) }
	m.clock = clock.New(m.hooks.Now, func() (*wire.Roster, uint32) { return m.replica.Roster(), m.replica.Self() })
	committed := func(block *wire.Block, verdicts []error) {
		m.clock.Reached(block.TimeMs)
		m.submitter.Committed(block, verdicts)
		m.hooks.Ordered(block.Entries)
	}
	m.replica, err = replica.Open(replica.Config{Now: m.clock.Now, Latest: m.clock.Latest, DB: db, Key: m.key, Trust: trust, Peers: m.mesh, Committed: committed, Caught: caught})
	return err
}

func (m *member) offer(entry []byte) error {
	node := m.recovery.Node()
	if node == nil {
		return recovery.ErrStarting
	}
	return node.Offer(entry)
}

func (m *member) nextProposers() []uint32 {
	node := m.recovery.Node()
	if node == nil {
		return nil
	}
	return node.NextProposers()
}

// gossip opens the streams to the peers once there is anything to tell them all. On most starts that is when consensus runs.
func (m *member) gossip(ctx context.Context) {
	if wait.On(ctx, m.mesh.Needed()) {
		m.mesh.Run(ctx)
	}
}

func (m *member) connectParts() (err error) {
	m.membership, err = membership.Open(membership.Config{
		Dir: m.config.Data, Key: m.key, Replica: m.replica, Peers: m.mesh, Submitter: m.submitter, Log: m.log, Fail: m.fail,
	})
	if err != nil {
		return err
	}
	m.recovery, err = recovery.New(recovery.Config{
		Dir: m.config.Data, Replica: m.replica, Signer: m.signer, Peers: m.mesh, Membership: m.membership, Blobs: m.blobs,
		Log: m.log, Fail: m.fail, Replicated: m.replication.setBlocks,
		OrderNonce: m.submitter.OrderNonce, Ticket: m.ticket,
	})
	if err != nil {
		return err
	}
	m.tallies, err = tallies.New(m.life, tallies.Config{
		Replica: m.replica, Peers: m.mesh, Submitter: m.submitter, Blobs: m.blobs, Log: m.log, Fail: m.fail, Cores: m.config.usableCores(),
		EaseBlocks: func(own, most time.Duration) { m.recovery.Node().Ease(own, most) },
	})
	if err != nil {
		return err
	}
	requests, err := inbox.Open(m.config.Data)
	if err != nil {
		return err
	}
	m.api = api.New(api.Config{
		Replica: m.replica, Submitter: m.submitter, Membership: m.membership,
		Blobs: m.blobs, Tallies: m.tallies, Recovery: m.recovery, Clock: m.clock, Cores: m.config.usableCores(), Calls: m.hooks.Interceptors, Life: m.life,
		PassOn: m.mesh.PassOn, Inbox: requests,
	})
	m.health.Ask(func(ctx context.Context) error { return cmp.Or(context.Cause(m.life), m.api.AwaitReadIndex(ctx)) })
	return nil
}

// serve goes through the stages of a start, which package recovery explains. It hands each loop to
// start as soon as that loop may run.
func (m *member) serve(start func(...func(context.Context))) error {
	card, err := m.ownCard()
	if err != nil {
		return err
	}
	listener, err := link.Listen(cmp.Or(m.config.APIListen, card.ApiAddress))
	if err != nil {
		return fmt.Errorf("serving the API (api_listen sets another address): %w", err)
	}
	server := link.NewServer(m.key, m.api.Handler(), m.log)
	defer server.Close()
	start(func(context.Context) { m.fail(server.ServeTLS(listener, "", "")) })
	stopPages, err := m.servePages(card.Name)
	if err != nil {
		m.fail(err) // before the server's end becomes the cause
		return err
	}
	defer stopPages()

	start(m.membership.AwaitRelease, m.recovery.Introduce, m.recovery.Remind, m.recovery.Watch, m.recovery.PassTurns, m.gossip, m.submitter.Run)
	if !m.recovery.Intact() {
		m.submitter.SendNonceAhead() // until a block holds it, more lost disks can stop the ledger
	}
	if err := m.recovery.FetchLastVotes(m.life); err != nil {
		m.fail(err)
		return err
	}
	node, err := m.startConsensus(cmp.Or(m.config.LedgerListen, card.LedgerAddress))
	if err != nil {
		m.fail(err)
		return err
	}
	defer node.Stop()
	m.membership.Attach(node)
	m.recovery.Attach(node)
	m.mesh.Need()
	m.clock.Reached(m.replica.Head().TimeMs)
	start(func(ctx context.Context) { m.clock.Run(ctx, m.mesh.Broadcast, m.log) })
	start(m.replica.Run, m.recovery.KeepUp, m.recovery.WatchLag, m.recovery.FollowProofs, m.membership.Follow, m.tallies.RunVerifiers)

	if err := m.recovery.Join(m.life); err != nil {
		m.fail(err)
		return err
	}
	keepBlocks := sync.OnceFunc(func() { start(m.recovery.KeepBlocks) })
	if recovery.IsRebuilding(m.config.Data) {
		keepBlocks() // their pages come one by one, and so take little of the line from the blobs
	}
	if err := m.recovery.Rebuild(m.life); err != nil {
		m.fail(err)
		return err
	}
	start(m.membership.HandOver, m.release)
	if m.recovery.CatchUp(m.life) {
		if own, _ := m.membership.OwnCard(); own != nil { // a newcomer has learnt its name by now
			card = own
		}
		m.log.Info("member is up", "name", card.Name, "api", listener.Addr(), "height", m.replica.Head().Height)
		keepBlocks()
		start(m.tallies.Run, m.watchMemory, m.api.WatchHospitals, m.api.KeepStandings, m.recovery.KeepOriginal, m.blobs.KeepArchive, m.join,
			func(ctx context.Context) { m.blobs.Repair(ctx, m.tallies.InProgress) },
			func(ctx context.Context) { m.membership.Expose(ctx, &m.doubleSigns) })
	}
	<-m.life.Done()
	return nil
}

// ownCard returns this member's card, or as much of it as a newcomer's settings give.
func (m *member) ownCard() (*wire.Card, error) {
	card, err := m.membership.OwnCard()
	switch {
	case card != nil || err != nil:
		return card, err
	case m.config.APIListen == "" || m.config.LedgerListen == "":
		return nil, fmt.Errorf("this key is not that of a member of %s; check the key and the trust file, or run \"tallyboard member init --join\" if it is to become one", m.replica.Trust.Genesis.Name)
	default:
		return &wire.Card{Name: "newcomer"}, nil
	}
}

func (m *member) startConsensus(listen string) (*consensus.Node, error) {
	trust := m.membership.Trust()
	return consensus.Start(consensus.Config{
		DB:     m.replica.DB,
		Dir:    recovery.ConsensusDir(m.config.Data),
		Listen: listen,
		Key:    m.key,
		Signer: m.signer,
		Trust:  trust,
		Routes: m.config.Routes,
		Log:    m.log,
		Fail:   m.fail,
		Now:    m.clock.Agreed,
		InTime: m.replica.InTime,
		Own:    m.tallies.BringCommitments,
		Tamper: m.hooks.Tamper,

		Precommitted: m.tallies.SendVouches,
		BringerOf:    m.submitter.BringerOf,
		RoundTrip:    m.mesh.RoundTrip(m.life, trust.Latest()),
	}, m.replica)
}
