package local

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// founderFile is in the folder of a member that runs elsewhere until its first start, since no copy of a data folder is a founder's.
const founderFile = "founder"

// Found makes the data folder of a member that has never run.
func (n *Node) Found() error {
	cfg, err := member.ReadConfig(n.Config())
	if err != nil {
		return err
	}
	cfg.Key = n.Key() // so that a wrong setting shows in the node's own log
	return member.Found(cfg)
}

func (n *Node) foundIfDue() error {
	due := filepath.Join(n.Folder, founderFile)
	if _, err := os.Stat(due); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := n.Found(); err != nil {
		return err
	}
	return errors.Join(os.Remove(due), durable.SyncDir(n.Folder))
}

// Recover does what the members' operators do after a disaster. It waits until all the members that are not given up hold the same ledger,
// and has them sign that plan until the ledger goes on, since a block that comes late voids it. Those members must be running.
func (c *Consortium) Recover(ctx context.Context, terms *wire.RecoverRequest) error {
	attending := slices.DeleteFunc(slices.Clone(c.Members), func(n *Node) bool { return slices.Contains(terms.Without, n.Name) })
	return c.signUntilRecovered(ctx, attending, func(n *Node, ctx context.Context) (*wire.RecoveryStatus, error) { return n.SignRecovery(ctx, terms) })
}

// recoverAsPlanned is for [Consortium.StartMembers]. A whole copy has lost nothing, unless it was taken while the ledger ran, and a witness shows that.
func (c *Consortium) recoverAsPlanned(ctx context.Context) error {
	if c.recovery.NothingLost {
		return c.signUntilRecovered(ctx, c.Members, (*Node).SignUsualRecovery)
	}
	return c.Recover(ctx, c.recovery)
}

func (c *Consortium) signUntilRecovered(ctx context.Context, attending []*Node, sign func(*Node, context.Context) (*wire.RecoveryStatus, error)) error {
	signed := false
	return c.step(ctx, func(ctx context.Context, _ *errgroup.Group) error {
		return poll(ctx, func() (string, error) {
			awaited := "a quorum of operators"
			for _, n := range attending {
				status, err := sign(n, ctx)
				switch {
				case wire.ReasonOf(err) == wire.Reason_REASON_REPLAYED && signed:
					return "", nil
				case wire.ReasonOf(err) == wire.Reason_REASON_REPLAYED: // there is nothing to recover
					return "", err
				case err != nil:
					awaited = "the plan of " + n.Name + ": " + err.Error()
				case len(status.Signers) >= identity.Quorum(len(status.Roster.Members)):
					signed = true
					return "the new generation", nil
				}
			}
			return awaited, nil
		})
	})
}

// SignRecovery signs whatever plan a running member has on these terms.
func (n *Node) SignRecovery(ctx context.Context, terms *wire.RecoverRequest) (*wire.RecoveryStatus, error) {
	cfg, err := member.ReadConfig(n.Config())
	if err != nil {
		return nil, err
	}
	status, err := member.Recover(ctx, cfg, terms)
	if err != nil {
		return nil, err
	}
	return member.Recover(ctx, cfg, &wire.RecoverRequest{Without: terms.Without, NothingLost: terms.NothingLost, Sign: identity.Fingerprint(checkpoint.PlanID(status.Plan))})
}

// SignUsualRecovery signs a plan that leaves nobody out. It says that nothing was lost, unless a member knows of a later block.
func (n *Node) SignUsualRecovery(ctx context.Context) (*wire.RecoveryStatus, error) {
	cfg, err := member.ReadConfig(n.Config())
	if err != nil {
		return nil, err
	}
	status, err := member.Recover(ctx, cfg, new(wire.RecoverRequest))
	if err != nil {
		return nil, err
	}
	return n.SignRecovery(ctx, &wire.RecoverRequest{NothingLost: status.Decided == status.Plan.Base.Height})
}

// wholeCopyFile is in a copy of a whole consortium from before its hospitals are adopted until its ledger runs. Nothing else shows that it is one then.
const wholeCopyFile = "whole-copy"

// planRecovery prepares a folder that is a copy, or has lost members' data, for [Consortium.StartMembers].
func (c *Consortium) planRecovery() error {
	mark := filepath.Join(c.Dir, wholeCopyFile)
	_, unmarked := os.Stat(mark)
	wholeCopy := unmarked == nil || !slices.ContainsFunc(slices.Concat(c.Members, c.Hospitals), func(n *Node) bool { return original.Is(n.Data()) })
	if c.needsRecovery() {
		c.recovery = &wire.RecoverRequest{NothingLost: wholeCopy}
	}
	if !wholeCopy {
		return nil
	}
	if err := durable.WriteFile(mark, nil, 0o644); err != nil {
		return err
	}
	return c.adoptHospitals()
}

// endRecovery is for once the ledger runs.
func (c *Consortium) endRecovery() error {
	c.recovery = nil
	err := os.Remove(filepath.Join(c.Dir, wholeCopyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, durable.SyncDir(c.Dir))
}

// needsRecovery reports whether so many members' data folders are copies, or gone, that the ledger would stop.
func (c *Consortium) needsRecovery() bool {
	lost := 0
	for _, n := range c.Members[:len(c.Trust.Genesis.Members)] {
		if !original.Is(n.Data()) {
			lost++
		}
	}
	return lost > identity.Faulty(len(c.Trust.Genesis.Members))
}

// adoptHospitals says for each hospital's operator that its data folder was moved, and has forgotten nothing. That is so
// in a copy of a whole consortium, whose hospitals and members are of one moment. They would otherwise retire their challenges.
func (c *Consortium) adoptHospitals() error {
	for _, n := range c.Hospitals {
		if err := original.Stamp(n.Data()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
