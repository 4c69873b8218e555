package bench

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/bench/synth"
	"github.com/tallyboard/tallyboard/internal/bench/workload"
	"github.com/tallyboard/tallyboard/internal/local"
)

// A Checker is an outside judge of a run. It runs in the driver's process, so it counts in the clients' CPU time.
type Checker struct {
	// Begin, unless it is nil, is called when the clock starts, and must not hold the run up.
	// It returns the function to call once the clock has stopped, every fault has ended and every member
	// is back. The nodes still run then. That function returns a sentence for each promise that was broken.
	Begin func(context.Context, *Scene) (end func(context.Context) (broken []string, err error), err error)
	// Visitors is how many more teams to invite, for the checker's own submissions.
	// The benchmark's figures and verdict leave their scores out.
	Visitors int
	// Tap makes each member add its traffic to the file rogue.TapFile in its folder.
	Tap bool
}

// A Scene is what a [Checker] is given.
type Scene struct {
	// TrustFile also has the members' addresses.
	TrustFile string
	// Members and Hospitals are by index. A node's Folder holds its key, settings, log and data, and a
	// hospital's its records. On several machines only the keys and settings are on this one.
	Members, Hospitals []*local.Node
	// Teams are those of the plan, by index, and their quotas are spoken for. Visitors are the checker's.
	Teams, Visitors []local.Team
	// Plan has the arrivals and the faults, and World the records of any hospital.
	Plan  *workload.Plan
	World *synth.World
	// Model returns the file that an arrival sends.
	Model func(arrival int) ([]byte, error)
	// The clock starts at Start, and stops at Deadline at the latest.
	Start, Deadline time.Time
}

const visitor = "visitor" // sorts after the plan's teams, which so keep their indexes

// beginChecker returns a function that adds the checker's findings to the history.
func (d *driver) beginChecker(ctx context.Context, c *local.Consortium, start time.Time) (end func() error, _ error) {
	if d.Checker.Begin == nil {
		return func() error { return nil }, nil
	}
	teams, visitors := slices.Clip(c.Teams[:d.plan.Teams.Count]), c.Teams[d.plan.Teams.Count:]
	for _, team := range visitors {
		d.history.shown.ignored = append(d.history.shown.ignored, team.Name)
	}
	finish, err := d.Checker.Begin(ctx, &Scene{
		TrustFile: c.TrustFile(), Members: c.Members, Hospitals: c.Hospitals, Teams: teams, Visitors: visitors,
		Plan: d.plan, World: d.world, Start: start, Deadline: start.Add(d.plan.Deadline()),
		Model: func(arrival int) ([]byte, error) { return os.ReadFile(d.sends[arrival].file) },
	})
	return func() (err error) {
		d.history.findings, err = finish(ctx)
		return err
	}, err
}

func theCheckerFindsNothing(_ *workload.Plan, h *history) []string { return h.findings }
