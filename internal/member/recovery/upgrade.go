package recovery

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/membership"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This program runs no block of earlier rules, so members that were stopped at different heights cannot level by running them. They agree on
// a base instead (upgrade_base.go), and sign a recovery from it, whose first block migrates the state. That all comes before the stages of a start:
//
//  1. The member reads a copy of its ledger, tries the migration on that, and tells anyone how it stands. The earlier program could still run the folder.
//  2. Once it has heard enough to know the base, it shuts earlier programs out of its folder, stores its signature, and shows that.
//  3. Once a quorum has signed, it builds a ledger at the base beside its own, and that takes the place of its own as a snapshot does (upgrade_folder.go).
//
// A restart after any of these finds the old ledger whole or the new one, and the signature if anyone has seen it.

const upgradeEvery = 200 * time.Millisecond

const seeUpgrading = `see "If the members wait" in the guide to upgrading`

// UpgradeConfig is what an upgrade needs.
type UpgradeConfig struct {
	Dir     string // the member's data folder, which the caller has locked
	Key     *identity.Key
	Trust   *identity.Trust
	Witness *consensus.Witness
	Peers   membership.Peers
	Ticket  *Ticket
	Log     *slog.Logger
}

// An Upgrade takes a data folder from earlier rules to the base. It is safe for concurrent use.
type Upgrade struct {
	UpgradeConfig
	*oldLedger
	problem atomic.Value // a string

	mu     sync.Mutex
	trust  *identity.Trust // with every handover that has been heard of
	signed *wire.Standing  // the plan that this member has signed by itself, with the signature; or nil
}

// OpenUpgrade returns nil if the folder's ledger needs none.
func OpenUpgrade(c UpgradeConfig) (*Upgrade, error) {
	old, err := readOldLedger(c)
	if old == nil || err != nil {
		return nil, err
	}
	u := &Upgrade{UpgradeConfig: c, oldLedger: old}
	u.problem.Store("this member is upgrading its ledger")
	u.signed, err = u.storedSignature()
	if err != nil {
		return nil, err
	}
	u.trust, err = c.Trust.Resume(filepath.Join(c.Dir, identity.KeptTrust))
	if err != nil {
		return nil, err
	}
	u.trust, err = u.trust.Extend(old.standing.Handovers)
	return u, err
}

// meet links this member to the newest roster that it knows, and returns that.
func (u *Upgrade) meet() (*wire.Roster, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var peers []*wire.Member
	for _, member := range u.trust.Latest().Members {
		if !bytes.Equal(member.Card.Key, u.Key.Public()) {
			peers = append(peers, &wire.Member{Id: member.Id, Card: u.trust.Card(member)})
		}
	}
	return u.trust.Latest(), u.Peers.Meet(u.trust.ID, peers)
}

// Known returns the trust file, with the handovers that this member has heard of.
func (u *Upgrade) Known() *identity.Trust {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.trust
}

// Problem says what the upgrade waits for.
func (u *Upgrade) Problem() error { return errors.New(u.problem.Load().(string)) }

// Standing returns what this member tells anyone of itself. Its operator's signature takes the place of its own.
// One whose state cannot be migrated shows no head, so that nobody signs for that.
func (u *Upgrade) Standing() *wire.Standing {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.unfit != nil {
		return new(wire.Standing)
	}
	s := proto.CloneOf(u.standing)
	s.Ticket, s.Handovers = u.Ticket.number(), u.trust.Genesis.Handovers
	s.Plan, s.Signature = u.Ticket.signed()
	if s.Plan == nil {
		s.Plan, s.Signature = u.signed.GetPlan(), u.signed.GetSignature()
	}
	return s
}

// Run returns [ErrStartAgain] once the ledger at the base is ready for the next start.
func (u *Upgrade) Run(ctx context.Context) error {
	u.Log.Info("the ledger is under earlier rules; looking for the other members, to upgrade it", "rules", u.standing.Head.Rules, "height", u.standing.Head.Height)
	logged := time.Now()
	for ok := true; ok; ok = wait.For(ctx, upgradeEvery+50*consensus.Crowding(len(u.Known().Latest().Members))) {
		s, err := u.survey(ctx)
		if err != nil {
			return err
		}
		var waiting error
		if next := s.signedUpgrade(u.Known()); next != nil {
			waiting, err = u.enter(ctx, next)
		} else {
			waiting, err = u.signIfSafe(s)
		}
		if err != nil {
			return err
		}
		problem := "the upgrade waits: " + waiting.Error()
		u.problem.Store(problem)
		if time.Since(logged) > 10*time.Second {
			u.Log.Warn(problem)
			logged = time.Now()
		}
	}
	return ctx.Err()
}

// survey asks the newest roster that anyone can prove. A member that has upgraded has a standing with no head.
func (u *Upgrade) survey(ctx context.Context) (*survey, error) {
	roster, err := u.meet()
	if err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var (
		s     = &survey{roster: roster, own: u.Standing(), standings: map[uint32]*wire.Standing{}}
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	for _, source := range u.Peers.Sources(s.roster) {
		calls.Go(func() {
			standing, err := source.GetUpgrade(asking, new(wire.Empty))
			if err != nil {
				return
			}
			u.Learn(standing.Handovers)
			if upgradeIn(standing.Recoveries, u.Known()) != nil {
				cancel() // no other answer can matter
			}
			mu.Lock()
			defer mu.Unlock()
			s.standings[source.ID] = standing
		})
	}
	calls.Wait()
	if self := identity.MemberByKey(s.roster, u.Key.Public()); self != nil {
		s.standings[self.Id] = s.own
	}
	if u.Known().Epoch() > roster.Epoch {
		return u.survey(ctx)
	}
	return s, nil
}

// Learn takes handovers from anyone, and passes over those that do not follow from the trust file. The next survey asks the members that they lead to.
func (u *Upgrade) Learn(handovers []*wire.Handover) {
	known := u.Known()
	trust, err := known.Extend(following(known, handovers))
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil && trust.Epoch() > u.trust.Epoch() {
		u.trust = trust
	}
}

// upgradeIn returns a generation as far as its upgrade, if it has one and that is truly signed.
func upgradeIn(g checkpoint.Generation, trust *identity.Trust) checkpoint.Generation {
	if upgraded := g.UpToUpgrade(); upgraded.Check(trust) == nil {
		return upgraded
	}
	return nil
}

// signedUpgrade returns the generation that a member has entered, or else one whose plan a quorum has signed, or nil.
func (s *survey) signedUpgrade(trust *identity.Trust) checkpoint.Generation {
	for _, other := range s.standings {
		if next := upgradeIn(other.Recoveries, trust); next != nil {
			return next
		}
	}
	for _, holder := range s.standings {
		plan := holder.Plan
		if plan == nil || !proto.Equal(plan.Base, holder.Head) {
			continue
		}
		if signed := s.endorsements(plan); len(signed) >= s.quorum() {
			recovery := &wire.Recovery{Plan: plan, Endorsements: signed[:s.quorum()]}
			if next := upgradeIn(append(slices.Clone(holder.Recoveries), recovery), trust); next != nil {
				return next
			}
		}
	}
	return nil
}

// signIfSafe signs at most one plan, ever, so that no two can have a quorum. It returns what the member then waits for.
func (u *Upgrade) signIfSafe(s *survey) (waiting, _ error) {
	if u.unfit != nil {
		return fmt.Errorf("%w. So is this member's folder: run the earlier program on it again, and report this", u.unfit), nil
	}
	if s.own.Plan != nil {
		return fmt.Errorf("%d of the %d members that it takes have signed to go on from block %d; start the others on this program, and if that does not help, %s",
			len(s.endorsements(s.own.Plan)), s.quorum(), s.own.Plan.Base.Height, seeUpgrading), nil
	}
	holder, waiting := s.safeBase(u.changing)
	if waiting != nil {
		return fmt.Errorf("%w. This member's folder is unchanged; %s", waiting, seeUpgrading), nil
	}
	waiting = errors.New("it takes a quorum's signatures")
	if !isWithin(s.own, holder) || identity.MemberByKey(s.roster, u.Key.Public()) == nil {
		return waiting, nil
	}
	plan := upgradePlan(holder)
	// An earlier recovery that has had no block yet has still to tell the hospitals what it may have lost.
	before := checkpoint.Generation(holder.Recoveries)
	plan.NothingLost = before.BaseHeight() != plan.Base.Height || !before.MayHaveLost(identity.Faulty(len(s.roster.Members)))
	signed := &wire.Standing{Plan: plan, Signature: ed25519.Sign(u.Key.Signer(), checkpoint.PlanID(plan))}
	if err := u.shutOutEarlierPrograms(); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(filepath.Join(u.Dir, signatureFile), wire.Encode(signed), 0o600); err != nil {
		return nil, err
	}
	u.Log.Info("this member has signed the upgrade; earlier programs cannot open its folder again", "base", plan.Base.Height)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.signed = signed
	return waiting, nil
}

// Recover is [Recovery.Recover] for members that cannot tell the base by themselves. The plan upgrades the ledger too.
func (u *Upgrade) Recover(ctx context.Context, request *wire.RecoverRequest) (*wire.RecoveryStatus, error) {
	s, err := u.survey(ctx)
	if err != nil {
		return nil, err
	}
	isSigned := s.signedUpgrade(u.Known()) != nil
	if err := s.leaveOut(request.Without, u.Key.Public()); err != nil {
		return nil, err
	}
	// Those that are left out do not count, since a liar may show the base and never sign.
	if _, unsafe := s.safeBase(u.changing); isSigned || (unsafe == nil && !s.hasOtherSignatures()) {
		return nil, wire.Refuse(wire.Reason_REASON_REPLAYED, "there is nothing to recover: the members are upgrading the ledger by themselves")
	}
	plan, decided, err := s.operatorsPlan()
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "%v; %s", err, seeUpgrading)
	}
	if err := s.takeTerms(plan, decided, request); err != nil {
		return nil, err
	}
	if request.Sign != "" {
		if err := s.sign(plan, request, u.Key); err != nil {
			return nil, err
		}
		if err := u.shutOutEarlierPrograms(); err != nil {
			return nil, err
		}
		u.Log.Warn("the operator has signed a plan to recover and upgrade the ledger", "height", plan.Base.Height)
		u.Ticket.keep(plan, s.own.Signature)
	}
	return s.status(plan, s.newestHeld().Recoveries, decided), nil
}
