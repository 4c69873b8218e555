// Package localtest gives a test a small consortium of real processes.
//
// Call [Main] first in TestMain, and the test binary serves as every node's binary too.
// So with -race, the nodes are checked for races as well.
package localtest

import (
	"bytes"
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/hospitalcmd"
	"github.com/tallyboard/tallyboard/internal/cli/labcmd"
	"github.com/tallyboard/tallyboard/internal/cli/membercmd"
	"github.com/tallyboard/tallyboard/internal/cli/teamcmd"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// Challenge is the name of the one challenge in a [Small] plan.
const Challenge = "mortality"

// Main returns at once, unless this process was started as a node or a benchmark's player.
func Main() {
	if len(os.Args) > 1 && slices.Contains([]string{"member", "hospital", "bench"}, os.Args[1]) {
		os.Exit(Commands())
	}
}

// Commands runs the command line with the commands of all four programs, and returns the exit status.
func Commands() int {
	return cli.Main(teamcmd.Add, membercmd.Add, hospitalcmd.Add, labcmd.Add)
}

// Small returns the least plan that withstands a fault and gives scores: 4 members, 5 hospitals,
// 2 teams and a challenge with short reports. The world has 40 different models for it.
func Small(t testing.TB) (local.Plan, *synth.World) {
	t.Helper()
	drawn, err := workload.Draw(&workload.Workload{
		Name: "small", Members: 4, Threshold: 3,
		Hospitals:  workload.Hospitals{Count: 5, Records: 500},
		Teams:      workload.Teams{Count: 2},
		Challenges: []workload.Challenge{{Name: Challenge, Share: 1, Classes: 2, Features: 4, Ciphertexts: 10, MinHospitals: 5}},
		Models:     []workload.Model{{Kind: workload.Linear, Share: 1}},
		Phases:     []workload.Phase{{Submissions: 40}},
	})
	if err != nil {
		t.Fatal(err)
	}
	world := synth.New(drawn)
	plan, err := local.Synthetic(drawn.Workload, world)
	if err != nil {
		t.Fatal(err)
	}
	return plan, world
}

// Context returns a context that ends a test which hangs. It is no limit on speed.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// LayOut lays out a plan in a temporary folder. When the test ends, the nodes are stopped,
// a race in any of them fails the test, and a test that failed shows their logs.
func LayOut(t testing.TB, plan local.Plan) *local.Consortium {
	t.Helper()
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	c, err := local.LayOut(t.TempDir(), binary, plan)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		for _, n := range slices.Concat(c.Members, c.Hospitals) {
			log, _ := os.ReadFile(n.Log())
			if at := bytes.Index(log, []byte("WARNING: DATA RACE")); at >= 0 {
				t.Errorf("%s:\n%.6000s", n.Name, log[at:])
			} else if t.Failed() {
				t.Logf("%s:\n%s", n.Name, n.LogTail())
			}
		}
	})
	return c
}

// Up is LayOut followed by every step of set-up.
func Up(t testing.TB, plan local.Plan) *local.Consortium {
	t.Helper()
	c := LayOut(t, plan)
	if err := c.Up(Context(t), nil); err != nil {
		t.Fatal(err)
	}
	return c
}
