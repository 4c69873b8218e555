package local

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Enrol does for each hospital what its operator would: it accepts the pages, enrols the listed records, starts the node unless that is running,
// and waits until it has read them. A later challenge that is yet to be admitted is left out.
func (c *Consortium) Enrol(ctx context.Context, hospitals ...*Node) error {
	view, err := c.Client.Consortium(ctx)
	if err != nil {
		return err
	}
	admitted, err := view.Directory()
	if err != nil {
		return err
	}
	isAwaited := func(listed hospital.Challenge) bool {
		return !slices.Contains(admitted.Challenges, listed.Name) &&
			slices.ContainsFunc(c.Challenges, func(spec *wire.ChallengeSpec) bool { return spec.Name == listed.Name && isLater(spec) })
	}
	enrolling := progress.Begin(ctx, "enrolling hospitals", len(hospitals))
	defer enrolling.End()
	work, ctx := errgroup.WithContext(progress.Watch(ctx, nil))
	work.SetLimit(max(fewestEnrolling, 2*runtime.GOMAXPROCS(0)))
	for _, n := range hospitals {
		if !n.Elsewhere {
			work.Go(func() error {
				defer enrolling.Add(1)
				return n.enrol(ctx, isAwaited)
			})
		}
	}
	return work.Wait()
}

// fewestEnrolling hospitals enrol at once even on few cores, since they mostly wait for blocks. Each has its records in memory meanwhile.
const fewestEnrolling = 16

func (n *Node) enrol(ctx context.Context, isLeftOut func(hospital.Challenge) bool) error {
	cfg, err := settings.ReadConfig(n.Config())
	if err != nil {
		return err
	}
	cfg.Challenges = slices.DeleteFunc(cfg.Challenges, isLeftOut)
	if len(cfg.Challenges) == 0 {
		return n.Start()
	}
	cfg.Patience = time.Hour // ctx says when to give up
	enrolments, err := enrolment.Enrol(ctx, cfg, Fingerprints(ctx, cfg), func(*enrolment.Exposure) {})
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	if err := n.Start(); err != nil {
		return err
	}
	return poll(ctx, func() (string, error) {
		log, err := os.ReadFile(n.Log())
		if bytes.Count(log, []byte(enrolment.Ready)) < len(enrolments) {
			return fmt.Sprintf("%s to read its records; see %s", n.Name, n.Log()), err
		}
		return "", err
	})
}

// Fingerprints returns those of a hospital's pages, as a script gets them from "hospital check --no-records". The lab's operator accepts them all.
// It leaves out any page that cannot be written, since enrolling then says why.
func Fingerprints(ctx context.Context, cfg *hospital.Config) (all []string) {
	pages, _ := enrolment.Pages(ctx, cfg)
	for _, page := range pages {
		all = append(all, page.Fingerprint)
	}
	return all
}

// StartHospitals enrols the hospitals and starts them. It waits until those that run elsewhere have enrolled too.
func (c *Consortium) StartHospitals(ctx context.Context) error {
	joined, trains := map[string][]*Node{}, map[*Node][]string{}
	for _, n := range c.Hospitals {
		cfg, err := settings.ReadConfig(n.Config())
		if err != nil {
			return err
		}
		for _, challenge := range cfg.Challenges {
			if challenge.Records != "" {
				joined[challenge.Name] = append(joined[challenge.Name], n)
			}
			if t := challenge.Training; t.Records != "" && len(t.Teams)+len(t.Jobs) > 0 {
				trains[n] = append(trains[n], form.TrainingPanel(challenge.Name))
			}
		}
	}
	return c.step(ctx, func(ctx context.Context, work *errgroup.Group) error {
		work.Go(func() error { return c.Enrol(ctx, c.Hospitals...) })
		work.Go(func() error {
			for _, spec := range c.firstChallenges() {
				if err := c.awaitEnrolment(ctx, spec.Name, joined[spec.Name]); err != nil {
					return err
				}
			}
			return nil
		})
		for n, panels := range trains {
			work.Go(func() error { return c.awaitPolicies(ctx, n, panels) })
		}
		return nil
	})
}

// awaitPolicies waits until a hospital has enrolled its training sets, and posted its policies for them.
func (c *Consortium) awaitPolicies(ctx context.Context, n *Node, panels []string) error {
	return poll(ctx, func() (string, error) {
		view, err := c.Client.Read(ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: n.Name}})
		if err != nil {
			return "", err
		}
		for _, panel := range panels {
			// Until the hospital has enrolled, the answer says nothing of its policy.
			if consent, _ := view.Consent(panel, n.Name); consent.GetRevision() == 0 {
				return fmt.Sprintf("%s to enrol in %s; see %s", n.Name, panel, n.Log()), nil
			}
		}
		return "", nil
	})
}

func (c *Consortium) awaitEnrolment(ctx context.Context, challenge string, awaited []*Node) error {
	return poll(ctx, func() (string, error) {
		_, panel, err := c.Client.Challenge(ctx, challenge)
		if err != nil {
			return "", err
		}
		awaited = slices.DeleteFunc(awaited, func(n *Node) bool {
			return slices.ContainsFunc(panel.Seats, func(seat *wire.Seat) bool { return seat.Hospital == n.Name })
		})
		if len(awaited) == 0 {
			return "", nil
		}
		return fmt.Sprintf("%d hospitals to enrol in %s; see %s", len(awaited), challenge, awaited[0].Log()), nil
	})
}
