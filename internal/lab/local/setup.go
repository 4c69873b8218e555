package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// callsAtOnce is high because a call spends its time waiting for a block, which many can share.
	callsAtOnce = 2048
	pollEvery   = 100 * time.Millisecond
)

// Up takes every step from a laid-out folder to open challenges.
// Unless progress is nil, Up tells it each step as that begins.
func (c *Consortium) Up(ctx context.Context, progress func(step string)) error {
	for _, step := range []struct {
		name string
		take func(context.Context) error
	}{
		{fmt.Sprintf("starting %d members, who generate their key", len(c.Members)), c.StartMembers},
		{"admitting hospitals and challenges", c.Admit},
		{fmt.Sprintf("starting %d hospitals, which enrol their records", len(c.Hospitals)), c.StartHospitals},
		{"inviting teams", c.Invite},
		{"opening challenges", c.Open},
	} {
		if progress != nil {
			progress(step.name)
		}
		if err := step.take(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	if !slices.ContainsFunc(c.Challenges, isLater) {
		return nil
	}
	if progress != nil {
		progress("opening the later challenges on the same records")
	}
	return c.openLater(ctx)
}

// setUpFile is in a folder once [Consortium.UpOnce] has taken every step there.
const setUpFile = "set-up"

// UpOnce is [Consortium.Up] the first time that it gets to the end, and from then on only starts the nodes.
// Keys may have been revoked since, and challenges withdrawn, so the steps could not be taken again.
func (c *Consortium) UpOnce(ctx context.Context, progress func(step string)) error {
	done := filepath.Join(c.Dir, setUpFile)
	if _, err := os.Stat(done); err != nil {
		if err := c.upgradeUnfinished(); err != nil {
			return err
		}
		if err := c.Up(ctx, progress); err != nil {
			return err
		}
		return durable.WriteFile(done, nil, 0o644)
	}
	progress(fmt.Sprintf("starting %d members and %d hospitals", len(c.Members), len(c.Hospitals)))
	for _, n := range c.Members {
		n.Leaves = true // only the ledger knows which have been removed
	}
	if err := c.StartMembers(ctx); err != nil {
		return err
	}
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(n *Node) bool {
		return !slices.ContainsFunc(c.Client.Trust().Latest().Members, func(m *wire.Member) bool { return m.Card.Name == n.Name })
	})
	var starting errgroup.Group
	for _, n := range c.Hospitals {
		starting.Go(n.Start)
	}
	return starting.Wait()
}

// isLater reports whether a challenge uses another's records, so that it can be admitted only once that has opened.
func isLater(spec *wire.ChallengeSpec) bool { return spec.SameRecordsAs != "" }

func (c *Consortium) firstChallenges() []*wire.ChallengeSpec {
	return slices.DeleteFunc(slices.Clone(c.Challenges), isLater)
}

// openLater takes each later challenge from its admission to its opening. Every hospital must join it.
func (c *Consortium) openLater(ctx context.Context) error {
	return c.step(ctx, func(ctx context.Context, _ *errgroup.Group) error {
		for _, spec := range c.Challenges {
			if !isLater(spec) {
				continue
			}
			if err := c.approve(ctx, []*wire.Motion{{To: &wire.Motion_AdmitChallenge{AdmitChallenge: spec}}}); err != nil {
				return err
			}
			if err := c.Enrol(ctx, c.Hospitals...); err != nil {
				return err
			}
			if err := errors.Join(c.awaitEnrolment(ctx, spec.Name, slices.Clone(c.Hospitals)), c.invite(ctx, spec)); err != nil {
				return err
			}
			if err := c.openChallenge(ctx, spec); err != nil {
				return err
			}
		}
		return nil
	})
}

// EnrolLater has hospitals enrol in each later challenge, once another process has had that admitted.
func (c *Consortium) EnrolLater(ctx context.Context, hospitals []*Node) error {
	for _, spec := range c.Challenges {
		if !isLater(spec) {
			continue
		}
		err := poll(ctx, func() (string, error) {
			if _, _, absent := c.Client.Challenge(ctx, spec.Name); absent != nil {
				return "the admission of " + spec.Name, nil
			}
			return "", nil
		})
		if err == nil {
			err = c.Enrol(ctx, hospitals...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StartMembers starts the members, and waits until they have generated their key.
func (c *Consortium) StartMembers(ctx context.Context) error {
	var starting errgroup.Group
	for _, n := range c.Members {
		starting.Go(n.Start)
	}
	if err := starting.Wait(); err != nil {
		return err
	}
	if c.recovery != nil {
		// A retired member's folder counts as lost, though the ledger may not need it.
		if err := c.recoverAsPlanned(ctx); err != nil && wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED {
			return fmt.Errorf("recovering the ledger, since the members' data folders are copies: %w", err)
		}
	}
	if err := c.endRecovery(); err != nil {
		return err
	}
	return c.step(ctx, func(ctx context.Context, _ *errgroup.Group) error {
		return poll(ctx, func() (string, error) {
			view, err := c.Client.Consortium(ctx)
			if err != nil {
				return "", err
			}
			roster, err := view.Roster()
			if roster.GetKeyEpoch() == 0 {
				return "key generation; see " + c.Members[0].Log(), err
			}
			return "", nil
		})
	})
}

// Admit has f+1 members approve every hospital and first challenge that is not yet admitted.
func (c *Consortium) Admit(ctx context.Context) error {
	return c.step(ctx, func(ctx context.Context, _ *errgroup.Group) error {
		motions, err := c.motions(ctx, c.Hospitals)
		if err != nil {
			return err
		}
		return c.approve(ctx, motions)
	})
}

func (c *Consortium) approve(ctx context.Context, motions []*wire.Motion) error {
	var approvers []*client.Client
	for _, n := range c.Members[:identity.Faulty(len(c.Members))+1] {
		approver, err := c.clientOf(n.Key())
		if err != nil {
			return err
		}
		defer approver.Close()
		approvers = append(approvers, approver)
	}
	err := c.step(ctx, func(ctx context.Context, work *errgroup.Group) error {
		for _, motion := range motions {
			for _, approver := range approvers {
				work.Go(func() error {
					_, err := approver.Approve(ctx, motion)
					return err
				})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A hospital compares its records with the sample before it enrols them.
	return c.step(ctx, func(ctx context.Context, work *errgroup.Group) error {
		for _, motion := range motions {
			work.Go(func() error { return c.publishSample(ctx, motion.GetAdmitChallenge()) })
		}
		return nil
	})
}

func (c *Consortium) motions(ctx context.Context, hospitals []*Node) (motions []*wire.Motion, _ error) {
	view, err := c.Client.Consortium(ctx)
	if err != nil {
		return nil, err
	}
	admitted, err := view.Directory()
	if err != nil {
		return nil, err
	}
	for _, spec := range c.firstChallenges() {
		if !slices.Contains(admitted.Challenges, spec.Name) {
			motions = append(motions, &wire.Motion{To: &wire.Motion_AdmitChallenge{AdmitChallenge: spec}})
		}
	}
	for _, n := range hospitals {
		if slices.Contains(admitted.Hospitals, n.Name) {
			continue
		}
		card, err := identity.ReadCard(identityfile.CardPath(n.Folder, n.Name))
		if err != nil {
			return nil, err
		}
		motions = append(motions, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: card}})
	}
	return motions, nil
}

// AwaitAdmission waits until another process has had these hospitals admitted, and every challenge, with its sample.
func (c *Consortium) AwaitAdmission(ctx context.Context, hospitals []*Node) error {
	return poll(ctx, func() (string, error) {
		motions, err := c.motions(ctx, hospitals)
		if len(motions) > 0 {
			return "admission", err
		}
		for _, spec := range c.firstChallenges() {
			if spec.Sample == nil {
				continue
			}
			if _, missing := c.Client.Sample(ctx, spec); missing != nil {
				return "the sample of " + spec.Name, err
			}
		}
		return "", err
	})
}

// Invite invites every team to every first challenge.
func (c *Consortium) Invite(ctx context.Context) error { return c.invite(ctx, c.firstChallenges()...) }

func (c *Consortium) invite(ctx context.Context, challenges ...*wire.ChallengeSpec) error {
	var cards []*wire.Card
	for _, team := range c.Teams {
		cards = append(cards, team.Key.TeamCard(team.Name))
	}
	return c.step(ctx, func(ctx context.Context, _ *errgroup.Group) error {
		const challengesAtOnce = 4 // one key organises them all, and a member takes only so much from one party
		work, ctx := errgroup.WithContext(ctx)
		work.SetLimit(challengesAtOnce)
		for _, spec := range challenges {
			work.Go(func() error { return c.Client.Invite(ctx, spec.Name, cards...) })
		}
		return work.Wait()
	})
}

// Open publishes every challenge's sample, and opens those that wait for their organiser.
func (c *Consortium) Open(ctx context.Context) error {
	return c.step(ctx, func(ctx context.Context, work *errgroup.Group) error {
		for _, spec := range c.firstChallenges() {
			work.Go(func() error { return c.openChallenge(ctx, spec) })
		}
		return nil
	})
}

// publishSample does nothing if there is no sample, or if the ledger has it.
func (c *Consortium) publishSample(ctx context.Context, spec *wire.ChallengeSpec) error {
	if spec.GetSample() == nil {
		return nil
	}
	sample, err := os.ReadFile(c.publicSample(spec))
	if err != nil {
		return err
	}
	return c.Client.PublishSample(ctx, spec.Name, sample)
}

func (c *Consortium) openChallenge(ctx context.Context, spec *wire.ChallengeSpec) error {
	if err := c.publishSample(ctx, spec); err != nil { // an earlier run may have stopped just after the admission
		return err
	}
	if spec.OpensMs != 0 {
		return nil
	}
	if err := c.Client.Open(ctx, spec.Name); wire.ReasonOf(err) != wire.Reason_REASON_CLOSED {
		return err
	}
	return nil
}

// step runs begin and all the work that it starts, and gives up as soon as a node crashes.
func (c *Consortium) step(ctx context.Context, begin func(context.Context, *errgroup.Group) error) error {
	work, workCtx := errgroup.WithContext(ctx)
	work.SetLimit(callsAtOnce)
	workCtx, cancel := context.WithCancel(workCtx)
	defer cancel()
	work.Go(func() error { return begin(workCtx, work) })
	done := make(chan error)
	go func() { done <- work.Wait() }()
	select {
	case err := <-done:
		return err
	case crash := <-c.crashes:
		cancel()
		<-done
		return crash
	}
}

// poll calls check until it names nothing that is still awaited.
func poll(ctx context.Context, check func() (awaited string, err error)) error {
	for last := ""; ; {
		awaited, err := check()
		if ctx.Err() != nil && last != "" {
			return fmt.Errorf("%w while waiting for %s", context.Cause(ctx), last)
		}
		if err != nil || awaited == "" {
			return err
		}
		last = awaited
		time.Sleep(pollEvery)
	}
}
