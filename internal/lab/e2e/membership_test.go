package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// succeed runs a command that must work, and must print some words.
func (c *cluster) succeed(words string, args ...string) {
	c.t.Helper()
	if out, code := c.run(args...); code != 0 || !strings.Contains(out, words) {
		c.t.Fatalf("tallyboard %q gave %d, and no %q:\n%s", args, code, words, out)
	}
}

func (c *cluster) roster() *wire.Roster {
	view, err := c.Client.Consortium(c.ctx)
	ok(c.t, err)
	roster, err := view.Roster()
	ok(c.t, err)
	return roster
}

// inviteTeam returns a new team, with a full quota.
func (c *cluster) inviteTeam(number int) local.Team {
	team := local.Team{Name: fmt.Sprint("guest-", number), Key: identity.NewKey()}
	for _, spec := range c.Challenges {
		ok(c.t, c.Client.Invite(c.ctx, spec.Name, team.Key.TeamCard(team.Name)))
	}
	return team
}

func TestAMemberIsReplacedWhileScoringGoesOn(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k, later, apart := newTask("sepsis", 5), newTask("stroke", 5), newTask("trauma", 6)
		apart.file.MinHospitals = 6
		c := layOut(t, setup{tasks: []*task{k, later, apart}})
		all := c.Challenges
		for _, step := range []func(context.Context) error{c.StartMembers, c.Admit, c.StartHospitals, c.Invite} {
			ok(t, step(c.ctx))
		}
		ok(t, c.Client.Open(c.ctx, all[0].Name))
		first := c.submit(k.linear(0))
		c.write("before", c.score(first).Data)

		// The other submissions can all miss the handover. This one waits for a hospital that they do not need.
		ok(t, c.Client.Open(c.ctx, all[2].Name))
		c.Hospitals[5].Pause()
		held := c.submit(apart.linear(0))

		leaver := c.Members[0]
		leaver.Dismiss()
		newcomer, _, err := c.Newcomer("newcomer")
		ok(t, err)
		for i, words := range []string{"1 of 3 approvals", "2 of 3 approvals", "passed"} {
			c.succeed(words, "member", "replace", leaver.Name, identityfile.CardPath(newcomer.Folder, newcomer.Name), "--config", c.Members[i+1].Config())
		}
		load := c.submitAll(k.linears(1, 2)...) // before the handover, which waits for the newcomer
		c.restart(newcomer)
		for roster := c.roster(); roster.Epoch == 0 || roster.KeyIsInherited; roster = c.roster() {
			if len(load)%ledger.DailyQuota == 0 {
				c.Teams = []local.Team{c.inviteTeam(len(load))}
			}
			load = append(load, c.submitAll(k.linears(1+len(load), 2)...)...)
		}
		c.Teams = []local.Team{c.inviteTeam(len(load) + 1)}
		c.scoreOver(5, load...)
		c.Hospitals[5].Resume()
		c.scoreOver(6, held)
		astride, handover := 0, c.roster().SinceHeight
		for _, s := range append(load, held) {
			view, err := c.Client.Read(c.ctx, about(s))
			ok(t, err)
			if tally, _ := view.Tally(s.tally); tally.Saved.Height < handover && tally.Result.At.Height > handover {
				astride++
			}
		}
		t.Logf("%d of %d submissions were saved before the handover and published after it", astride, len(load)+1)
		ok(t, atLeast(1, astride, "submissions were under way at the handover"))
		c.await(func() error { return atLeast(0, -leaver.PID(), "is the retired member's process") })
		c.expectInLog(leaver, "has been replaced")

		// From here on, every block, certificate and score needs the newcomer.
		c.Members[1].Kill()
		c.scoreOver(5, c.submit(k.linear(1+len(load))))
		ok(t, c.Client.Open(c.ctx, all[1].Name))
		last := c.submit(later.linear(0))
		c.scoreOver(5, last)
		old, _, _ := c.Client.Challenge(c.ctx, all[0].Name)
		opened, _, _ := c.Client.Challenge(c.ctx, all[1].Name)
		if old.GetKeyEpoch() != 1 || opened.GetKeyEpoch() != 2 {
			t.Errorf("the challenges have keys %d and %d", old.GetKeyEpoch(), opened.GetKeyEpoch())
		}

		// A founder on an empty disk, with the first trust file, must find the newcomer to have a quorum.
		c.Members[2].Kill()
		ok(t, os.RemoveAll(c.Members[2].Data()))
		c.restart(c.Members[2])
		c.helpToJoin(c.Members[2], c.Members[1])
		c.scoreOver(5, c.submit(k.linear(2+len(load))))

		c.write("again", c.score(first).Data)
		c.write("after", c.score(last).Data)
		for _, file := range []string{"before", "again", "after"} {
			c.succeed("is valid", "verify", file, "--trust", c.TrustFile())
		}
		verifier := receipt.NewVerifier(c.Trust)
		for name, forged := range forge(t, c.score(last).Data, c.score(first).Data) {
			if _, err := verifier.Verify(forged); err == nil {
				t.Errorf("%s passed", name)
			}
		}
		c.succeed("newcomer", "consortium", "show", "--trust", c.TrustFile())
		c.succeed("is in order", "audit", "--trust", c.TrustFile())
	})
}

func TestADeadMemberIsReplacedFromASnapshotAndTheThresholdChanges(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		c.write("before", c.score(c.submit(k.linear(0))).Data)
		ok(t, c.Change(c.ctx, &wire.Change{Threshold: 3}))
		r := c.score(c.submit(k.linear(1)))
		if decoded, _ := wire.Decode[wire.Receipt](r.Data); len(decoded.Shares.Shares) != 3 {
			t.Errorf("%d shares decrypted the score", len(decoded.Shares.Shares))
		}
		c.grow(140)

		c.Members[3].Kill()
		newcomer, card, err := c.Newcomer("newcomer")
		ok(t, err)
		c.restart(newcomer)
		ok(t, c.Change(c.ctx, &wire.Change{Roster: 1, Threshold: 3, Retire: c.Members[3].Name, Admit: card}))
		c.expectInLog(newcomer, "the snapshot is restored")
		c.Members[0].Kill()
		c.Hospitals[0].Kill()
		c.restart(c.Hospitals[0])
		s := c.submit(k.linear(2))
		c.scoreOver(5, s)
		c.write("after", c.score(s).Data)
		for _, file := range []string{"before", "after"} {
			c.succeed("is valid", "verify", file, "--trust", c.TrustFile())
		}

		// The one that was replaced learns of it when it comes back.
		c.restart(c.Members[3])
		c.Members[3].Dismiss()
		c.await(func() error { return atLeast(0, -c.Members[3].PID(), "is the retired member's process") })
		c.expectInLog(c.Members[3], "has been replaced")
	})
}

func TestRevokedKeysCanDoNothingMore(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 10)
		c := start(t, setup{tasks: []*task{k}})
		early := c.submit(k.linear(0))
		c.scoreOver(10, early)
		team, hospital, successor := c.Teams[0], c.Hospitals[0], identity.NewKey()
		card := filepath.Join(c.Dir, "successor.card")
		ok(t, identityfile.WriteCard(card, successor.TeamCard(team.Name)))
		for i, words := range []string{"1 of 2 approvals", "revoked"} {
			c.succeed(words, "member", "revoke", "team", team.Name, "--successor", card, "--config", c.Members[i].Config())
			c.succeed(words, "member", "revoke", "hospital", hospital.Name, "--config", c.Members[i].Config())
		}
		c.succeed("revoked", "renounce", "--key", c.Teams[1].KeyFile, "--trust", c.TrustFile())

		refused := func(what string, err error) error {
			if err == nil || !strings.Contains(err.Error(), "revoked") {
				return fmt.Errorf("%s with a revoked key gave %v", what, err)
			}
			return nil
		}
		for _, revoked := range c.Teams[:2] {
			_, err := c.Client.Submit(c.ctx, revoked.Key, k.file.Name, k.linear(1).file, "")
			ok(t, refused("a submission", err))
		}
		for _, d := range c.doors(c.keyOf(hospital)) {
			c.await(func() error {
				_, modelErr := d.hospital.GetModel(c.ctx, &wire.Number{Tally: early.tally})
				deliverErr := d.deliver(c.ctx, []byte{})
				err := d.request(c.ctx, followRequest())
				return errors.Join(refused("a fetch", modelErr), refused("a delivery", deliverErr), refused("a stream", err))
			})
		}

		c.Teams[0].Key = successor
		if r := c.score(c.submit(k.linear(1))); len(r.Score.Hospitals) != 5 || slices.Contains(r.Score.Hospitals, hospital.Name) || r.Score.Team != team.Name {
			t.Errorf("%s was scored over %v", r.Score.Team, r.Score.Hospitals)
		}
		if now, err := c.Client.Team(c.ctx, successor.Public()); now.GetUsed() != 2 {
			t.Errorf("the team has used %d of its quota: %v", now.GetUsed(), err)
		}
		c.scoreOver(10, early)
		c.succeed("is in order", "audit", "--trust", c.TrustFile())
	})
}

// Two processes hold one member's key. Each has some of the honest members to itself, so they propose and vote apart.
func TestTwinsAreExposedAndChangeNoScore(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		const nowhere = "127.0.0.1:1"
		k := newTask("sepsis", 5)
		var twinLedger string
		c := layOut(t, setup{tasks: []*task{k}, configure: func(c *local.Consortium, index int, cfg *member.Config) (err error) {
			switch cards := c.Trust.Genesis.Members; index {
			case 2:
				twinLedger, err = c.ClaimAddress()
				cfg.Routes.Ledger = map[string]string{cards[3].Name: twinLedger}
			case 3:
				cfg.Routes.Ledger = map[string]string{cards[2].Name: nowhere}
			}
			return err
		}})
		liar := c.Members[3]
		twin, _, err := c.Newcomer("twin")
		ok(t, err)
		cfg, err := member.ReadConfig(twin.Config())
		ok(t, err)
		cfg.Key, cfg.LedgerListen = liar.Key(), twinLedger
		cfg.Routes.Ledger = map[string]string{c.Members[0].Name: nowhere, c.Members[1].Name: nowhere}
		ok(t, cfg.Write(twin.Config()))
		ok(t, c.Up(c.ctx, nil))

		c.scoreOver(5, c.submitAll(k.linears(0, 6)...)...)
		c.await(func() error {
			c.grow(4)
			_, err := c.Client.Lie(c.ctx, 1)
			return err
		})
		if lie, _ := c.Client.Lie(c.ctx, 1); lie.Liar.Name != liar.Name || !lie.DoubleSigning.GetVotes() {
			t.Errorf("the lie on record is %v", lie)
		}
		c.scoreOver(5, c.submit(k.linear(6)))
		c.succeed("is in order", "audit", "--trust", c.TrustFile())
	})
}
