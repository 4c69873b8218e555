// Package rogue runs a real member or hospital that lies when it is told to. Only tests and
// benchmarks use it: "member run" and "hospital run" have no way to reach it.
//
// Start a node with [RunMember] or [RunHospital], and call [Tell] from any process. The node itself
// stays honest. Interceptors on its calls change what goes in and out, and sign that with its key.
// A hospital can also be made to commit to false results.
package rogue

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// Command is what comes between the binary and "member run" or "hospital run", to start a node in this package.
var Command = []string{"bench", "rogue"}

// Favour makes a hospital report counts that are possible but false, wherever inference is proved.
// A hospital that is told to cheat does this on tallies with odd numbers.
const Favour = workload.Favour

// These leave a hospital honest until a centred round. It then gives one record the next class among the lengths, or in the sums
// one finalist's next bin, or half of its weight for one finalist. The last is for finalists with 32 bins.
const FalseClass, FalseBin, FalseWeight workload.Action = "false class", "false bin", "false weight"

// Underrate makes a hospital take costly models for 150 times cheaper than they are. It tells no lie:
// this stands for a hole in the cost model.
const Underrate workload.Action = "underrate"

// Misfit makes every run of a costly model, and every proof of inference, end in an error at a hospital, while other models run. It tells no lie:
// this stands for a way to fail that nobody knows of.
const Misfit workload.Action = "misfit"

// Skew makes a hospital choose its noise to flatter a model: the most that it can prove
// on the right answers, and none on the wrong ones. It is for challenges without bins. In a round of training, it puts the most on every count.
const Skew workload.Action = "skew"

// ClockAhead and ClockBehind put a member's clock two hours ahead, or 90 seconds behind.
const ClockAhead, ClockBehind workload.Action = clockOffBy + "2h", clockOffBy + "-90s"

// Timeless makes a member tell its peers nothing of its clock, and take no notice of theirs.
const Timeless workload.Action = "timeless"

const clockOffBy = "clock off by "

// ClockOffBy puts a member's clock ahead by any time, from where it runs on.
func ClockOffBy(ahead time.Duration) workload.Action {
	return workload.Action(clockOffBy + ahead.String())
}

// Roomy gives each step of a hospital's proofs a longer time slot, and Dawdle also makes the step take longer within it, as
// some records might. Leaky and LeakyDawdle are the same with no time slots at all, to show that a test of those can fail.
const Roomy, Dawdle, Leaky, LeakyDawdle workload.Action = "roomy", "dawdle", "leaky", "leaky dawdle"

// lieFile lies beside a node's settings, so that it outlasts a restart.
const lieFile = "lie"

// Tell makes the node whose settings are in folder tell a lie from now on, or with "" the truth.
func Tell(folder string, lie workload.Action) error {
	path := filepath.Join(folder, lieFile)
	if lie != "" {
		return durable.WriteFile(path, []byte(lie), 0o644)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// A liar is what a rogue member and a rogue hospital have in common.
type liar struct {
	folder string
	key    *identity.Key
	trust  *identity.Trust
}

func newLiar(config, keyFile, trustFile string) (*liar, error) {
	key, keyErr := identity.ReadKey(keyFile)
	trust, trustErr := identity.ReadTrust(trustFile)
	return &liar{filepath.Dir(config), key, trust}, errors.Join(keyErr, trustErr)
}

// lie returns what the node was last told.
func (l *liar) lie() workload.Action {
	told, _ := os.ReadFile(filepath.Join(l.folder, lieFile)) // no file, no lie
	return workload.Action(told)
}

func (l *liar) now() time.Time {
	ahead, _ := time.ParseDuration(strings.TrimPrefix(string(l.lie()), clockOffBy)) // no other lie is a duration
	return time.Now().Add(ahead)
}

// RunMember is [member.Run] on a settings file.
func RunMember(ctx context.Context, config string, log *slog.Logger) error {
	cfg, err := member.ReadConfig(config)
	if err != nil {
		return err
	}
	l, err := newLiar(config, cfg.Key, cfg.Trust)
	if err != nil {
		return err
	}
	rogue := newRogueMember(l)
	interceptors := []connect.Interceptor{rogue}
	if t, err := openTap(l.folder); err == nil {
		defer t.file.Close()
		interceptors = slices.Insert(interceptors, 0, connect.Interceptor(t))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	member.FitProcess(cfg)
	return member.Run(ctx, cfg, log, func(hooks *member.Hooks) {
		*hooks = member.Hooks{Interceptors: interceptors, Now: l.now, Tamper: newDerailer(l).change, Ordered: rogue.echoOrdered}
	})
}

// RunHospital is [hospital.Run] on a settings file.
func RunHospital(ctx context.Context, config string, log *slog.Logger) error {
	cfg, err := settings.ReadConfig(config)
	if err != nil {
		return err
	}
	l, err := newLiar(config, cfg.Key, cfg.Trust)
	if err != nil {
		return err
	}
	c, err := client.New(l.trust, nil, cfg.Routes)
	if err != nil {
		return err
	}
	defer c.Close()
	h := newRogueHospital(l, c)
	return hospital.Run(ctx, cfg, log, func(hooks *hospital.Hooks) {
		hooks.Requests, hooks.Falsify, hooks.Cost, hooks.Noise, hooks.Pace = h.change, h.falsify, h.underrate, h.skew, h.pace
	})
}

// falsified changes the lowest bit of a proof's last scalar. It still parses, so only checking it can tell.
func falsified(proved []byte) []byte {
	proved = slices.Clone(proved)
	proved[len(proved)-group.ScalarSize] ^= 1
	return proved
}
