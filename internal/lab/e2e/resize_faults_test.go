package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Other seeds reach other moments of a handover. It is off so that the usual run is short. Set it after a change to membership.
var resizeSeeds = flag.Int("resize-seeds", 1, "for how many seeds changes of size meet drawn faults")

// Nodes are killed and paused from each approval until well after its handover, with no regard for f.
func TestChangesOfSizeSurviveDrawnFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*resizeSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			k, random := newTask("sepsis", 5).withDefaults(), rand.New(rand.NewPCG(seed, 48))
			r := &resizing{cluster: start(t, setup{tasks: []*task{k}, patience: 10 * time.Minute}), task: k}
			first := r.next()
			r.scoreOne()
			for _, size := range []int{7, 5, 8, 4} {
				staying, args := r.inOffice(), []string{"add"}
				random.Shuffle(len(staying), func(i, j int) { staying[i], staying[j] = staying[j], staying[i] })
				newcomers, cards := r.layOutNewcomers(max(size-len(staying), 0))
				r.restart(newcomers...)
				staying, args = append(staying, newcomers...), append(args, cards...)
				leavers := staying[size:]
				if len(leavers) > 0 {
					args = []string{"remove"}
				}
				for _, n := range leavers {
					n.Dismiss()
					args = append(args, n.Name)
				}
				r.underLoad(size, func() {
					r.approve(args...)
					r.disturb(random, staying[:size], leavers)
				})
				for _, n := range leavers {
					r.await(func() error { return atLeast(0, -n.PID(), "is the process of "+n.Name) })
				}
			}
			r.checkReceipts(first)
		})
	}
}

func (r *resizing) inOffice() (nodes []*local.Node) {
	for _, m := range r.roster().Members {
		nodes = append(nodes, r.named(m.Card.Name))
	}
	return nodes
}

// disturb leaves every node running, but for leavers that have been released.
func (r *resizing) disturb(random *rand.Rand, staying, leavers []*local.Node) {
	for range 6 {
		time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
		nodes := slices.Concat(staying, leavers, r.Hospitals[:1])
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		nodes = nodes[:[]int{1, 1, 2, 3, len(nodes)}[random.IntN(5)]]
		if random.IntN(3) == 0 {
			nodes = slices.DeleteFunc(nodes, func(n *local.Node) bool { return slices.Contains(leavers, n) })
			each(nodes, (*local.Node).Pause)
			time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			each(nodes, (*local.Node).Resume)
			continue
		}
		each(nodes, (*local.Node).Kill)
		for _, n := range nodes {
			r.restart(n)
			if slices.Contains(leavers, n) {
				n.Dismiss()
			}
		}
	}
}

func TestAConsortiumGrowsInOneStepAndComesBackFromABackup(t *testing.T) {
	k := newTask("sepsis", 6)
	c := layOut(t, setup{tasks: []*task{k}})
	r, latecomer := &resizing{cluster: c, task: k}, c.Hospitals[5]
	c.Hospitals = c.Hospitals[:5]
	ok(t, c.Up(c.ctx, nil))
	first := r.next()
	r.scoreOne()
	newcomers, cards := r.layOutNewcomers(6)
	r.restart(newcomers...)
	c.fail("add --expose sepsis", slices.Concat([]string{"member", "add", "--config", c.Members[0].Config()}, cards)...)
	r.underLoad(10, func() { r.approve(slices.Concat([]string{"add", "--expose", "sepsis"}, cards)...) })

	// Three founders could decrypt, and three members may now lie.
	c.Hospitals = append(c.Hospitals, latecomer)
	card, err := identity.ReadCard(identityfile.CardPath(latecomer.Folder, latecomer.Name))
	ok(t, err)
	ok(t, c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: card}}))
	c.fail("allow_outgrown_key", "hospital", "enrol", "--config", latecomer.Config(), c.accepting(latecomer))
	cfg, err := settings.ReadConfig(latecomer.Config())
	ok(t, err)
	cfg.AllowOutgrownKey = true
	ok(t, cfg.Write(latecomer.Config()))
	c.succeed("", "hospital", "enrol", "--config", latecomer.Config(), c.accepting(latecomer))
	c.Hospitals = c.Hospitals[:5]

	// Every disk is lost, and a newcomer's backup is all that is left. The others have only the first trust file.
	each(c.Hospitals, (*local.Node).Stop)
	survivor := c.Members[9]
	c.backUp(survivor, "last")
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, os.RemoveAll(n.Data()))
	}
	loseWitness(t, c.Members...) // which would rightly tell of any block after the backup
	c.succeed("is sound", "member", "check-backup", "last")
	ok(t, os.Rename(filepath.Join(c.Dir, "last"), survivor.Data()))
	// The founders take themselves for the whole consortium until they are told of the others (X481).
	c.restart(c.Members[:4]...)
	for _, founder := range c.Members[:4] {
		c.expectEventually(founder, "no member in reach holds a ledger")
	}
	c.restart(c.Members[4:]...)
	for _, founder := range c.Members[:4] {
		c.expectEventually(founder, "the members have changed; starting again")
	}
	c.recoverAll()
	c.restart(c.Hospitals...)
	r.scoreOne()

	// The new generation shrinks, and a member of it then starts from a snapshot.
	r.removeWith([]string{"--expose", "sepsis"}, c.Members[1:7])
	r.grow(140)
	c.Members[8].Kill()
	ok(t, os.RemoveAll(c.Members[8].Data()))
	ok(t, os.Remove(c.Members[8].Log())) // which has its first joining
	c.restart(c.Members[8])
	c.expectEventually(c.Members[8], "has joined the ledger")
	c.Members[7].Kill()
	r.scoreOne()
	r.checkReceipts(first)
}

func TestAConsortiumOfVersion1Grows(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole consortium")
	}
	takeRoom(t)
	s := unpackConsortium(t, "../golden/testdata/consortium-v1")
	s.asOriginals()
	s.up()
	var cards []string
	for _, newcomer := range s.parties("east", "west", "far") {
		newcomer.shell(fmt.Sprintf("cp %s/consortium/trust.json .; tallyboard keygen member %[2]s --api %s --ledger %s; tallyboard member init --key %[2]s.key --trust trust.json --join %[2]s.card",
			s.dir, newcomer.name, newcomer.words[1], newcomer.words[3]))
		ok(t, newcomer.start("tallyboard member run"))
		cards = append(cards, identityfile.CardPath(newcomer.dir, newcomer.name))
	}
	approve := func(change string, epoch int, configs ...string) {
		for _, config := range configs {
			s.shell("tallyboard member " + change + " --config " + config)
		}
		for shown := (struct{ Roster int }{}); shown.Roster < epoch; s.pause() {
			s.ask("consortium show", &shown)
		}
	}
	founders, _ := filepath.Glob(filepath.Join(s.dir, "consortium/members/*/member.toml"))
	var before struct{ Roster int }
	s.ask("consortium show", &before)
	approve("add "+strings.Join(cards, " "), before.Roster+1, founders[:3]...)
	for _, pin := range s.Pending {
		s.scoreNear(pin)
	}
	s.shell(asStoredTeam + "verify receipts/8-readmission.receipt --model models/trained.onnx; tallyboard verify receipts/1-outcomes-short.receipt --allow-short --trust trust.json")
	for _, pin := range s.New {
		s.scoreNear(pin)
	}
	s.holdTo([]pinnedCommand{{`audit $(printf -- '--model %s ' models/*.onnx)`, []byte(`{"passed": true}`)}})
}
