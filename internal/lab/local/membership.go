package local

import (
	"context"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Newcomer lays out a member that is on no roster yet, and adds it to Members. It starts nothing.
func (c *Consortium) Newcomer(name string) (*Node, *wire.Card, error) {
	card, err := c.LayOutNewcomer(name, c.ClaimAddress)
	if err != nil {
		return nil, nil, err
	}
	return c.AddNewcomer(name), card, nil
}

// AddNewcomer adds a member to Members that [Consortium.LayOutNewcomer] has laid out, in this process or another.
func (c *Consortium) AddNewcomer(name string) *Node {
	n := c.node(memberRole, name)
	c.Members = append(c.Members, n)
	return n
}

// LayOutNewcomer writes the folder of a member that is on no roster yet.
func (c *Consortium) LayOutNewcomer(name string, address func() (string, error)) (*wire.Card, error) {
	n := c.node(memberRole, name)
	card, err := c.newMember(name, address)
	if err != nil {
		return nil, err
	}
	if err := identityfile.WriteTrust(c.Trust, filepath.Join(n.Folder, trustFile)); err != nil {
		return nil, err
	}
	cfg := &member.Config{Key: identityfile.KeyPath("", name), Trust: trustFile, Data: dataFolder, APIListen: card.ApiAddress, LedgerListen: card.LedgerAddress}
	cfg.MemoryMiB = heap.LeastBound // the founders have shared the machine out
	return card, cfg.Write(n.Config())
}

// Dismiss lets a member's process end by itself, as it does once it has left, without that being a crash.
func (n *Node) Dismiss() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.process.doomed.Store(true)
	}
}

// Change has a quorum approve a change of roster, and waits until the new roster has its own key.
// Any newcomers must be running.
func (c *Consortium) Change(ctx context.Context, change *wire.Change) error {
	for _, name := range identity.Leavers(change) {
		c.member(name).Dismiss()
	}
	if err := c.Pass(ctx, &wire.Motion{To: &wire.Motion_ChangeRoster{ChangeRoster: change}}); err != nil {
		return err
	}
	return c.step(ctx, func(ctx context.Context, _ *errgroup.Group) error {
		return poll(ctx, func() (string, error) {
			view, err := c.Client.Consortium(ctx)
			if err != nil {
				return "", err
			}
			roster, err := view.Roster()
			if roster.GetEpoch() <= change.Roster || roster.KeyIsInherited {
				return "the handover, and a new key", err
			}
			return "", nil
		})
	})
}

// Pass has as many members approve a motion as it takes.
func (c *Consortium) Pass(ctx context.Context, motion *wire.Motion) error {
	return c.step(ctx, func(ctx context.Context, work *errgroup.Group) error {
		if _, err := c.Client.Consortium(ctx); err != nil {
			return err
		}
		roster := c.Client.Trust().Latest()
		for _, m := range roster.Members[:ledger.ApprovalsNeeded(roster, motion)] {
			work.Go(func() error {
				approver, err := c.clientOf(c.member(m.Card.Name).Key())
				if err != nil {
					return err
				}
				defer approver.Close()
				_, err = approver.Approve(ctx, motion)
				return err
			})
		}
		return nil
	})
}

func (c *Consortium) member(name string) *Node {
	for _, n := range c.Members {
		if n.Name == name {
			return n
		}
	}
	return c.node(memberRole, name)
}
