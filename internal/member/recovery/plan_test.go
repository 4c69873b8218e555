package recovery

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/membership"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A disaster has four members at one height, who hear each other's standings. A nil one is out of reach.
type disaster struct {
	*lt.Consortium
	t       *testing.T
	members []*Recovery
}

// newDisaster takes a letter for each member: i for an intact folder, c for a copy, and - for one that is away.
func newDisaster(t *testing.T, folders string) *disaster { return disasterOf(t, lt.New(4), folders) }

func disasterOf(t *testing.T, c *lt.Consortium, folders string) *disaster {
	d := &disaster{Consortium: c, t: t, members: make([]*Recovery, len(folders))}
	for id, folder := range folders {
		if folder == '-' {
			continue
		}
		dir := t.TempDir()
		if folder == 'i' {
			lt.Must(0, original.Stamp(dir))
		}
		r, _ := membertest.Replica(t, d.Consortium, uint32(id))
		d.members[id] = d.start(dir, r, new(Ticket))
	}
	return d
}

func (d *disaster) start(dir string, r *replica.Replica, ticket *Ticket) *Recovery {
	log := slog.New(slog.DiscardHandler)
	peers := &membertest.Peers{Standing: func(id uint32) *wire.Standing {
		if d.members[id] == nil {
			return nil
		}
		return d.members[id].Standing()
	}}
	tracker := lt.Must(membership.Open(membership.Config{Dir: dir, Key: r.Key, Replica: r, Peers: peers, Log: log}))
	return lt.Must(New(Config{Dir: dir, Replica: r, Peers: peers, Signer: lt.Must(consensus.OpenSigner(r.DB, r.Key, r.Trust)), Membership: tracker, Log: log, Ticket: ticket}))
}

// startAgain keeps a member's database, beside the other files of a folder.
func (d *disaster) startAgain(id int, dir string) *Recovery {
	config := d.members[id].Replica.Config
	lt.Must(0, enterNextGeneration(config.DB))
	r := lt.Must(replica.Open(config))
	d.t.Cleanup(r.Close)
	d.members[id] = d.start(dir, r, d.members[id].Ticket)
	return d.members[id]
}

func (d *disaster) sign(id int, without ...string) error {
	status, err := d.members[id].Recover(d.t.Context(), &wire.RecoverRequest{Without: without})
	if err == nil {
		_, err = d.members[id].Recover(d.t.Context(), &wire.RecoverRequest{Without: without, Sign: identity.Fingerprint(checkpoint.PlanID(status.Plan))})
	}
	return err
}

func (d *disaster) review(id int) error {
	r := d.members[id]
	return r.review(d.t.Context(), r.survey(d.t.Context(), r.roster()))
}

// runBlock gives one member a block that the others lack.
func (d *disaster) runBlock(id int) {
	r := d.members[id].Replica
	lt.Must(r.Execute(d.Clone().Block().Block))
	lt.Must(0, r.Commit())
}

// recoverWithoutTheLast takes the first three members into a new generation.
func (d *disaster) recoverWithoutTheLast() {
	for id := range 3 {
		if err := d.review(0); err != nil {
			d.t.Fatalf("with %d signatures: %v", id, err)
		}
		lt.Must(0, d.sign(id, "m3"))
	}
	for id := range 3 {
		if err := d.review(id); !errors.Is(err, ErrStartAgain) {
			d.t.Fatalf("with a quorum's signatures, member %d gives %v", id, err)
		}
	}
	for id := range 3 {
		if r := d.startAgain(id, d.members[id].Dir); !r.Intact() || len(r.Replica.Generation()) != 1 {
			d.t.Fatalf("member %d cannot vote in the new generation", id)
		}
	}
}

func TestMembersSayWhenTheLedgerNeedsItsOperators(t *testing.T) {
	for folders, want := range map[string]string{"iiic": "", "ii--": "", "iicc": "has stopped", "ccc-": "has stopped", "iic-": "Start m3"} {
		d := newDisaster(t, folders)
		lt.Must(0, d.review(0))
		if got := d.members[0].Problem(); !strings.Contains(got, want) || (want != "") != strings.Contains(got, "tallyboard member recover") {
			t.Errorf("with the folders %s, it says %q", folders, got)
		}
	}
}

// X962.
func TestAMemberThatMissedARecoveryAsksForNoOther(t *testing.T) {
	d := newDisaster(t, "cccc")
	last := d.members[3]
	d.members[3] = nil
	d.recoverWithoutTheLast()
	if said := last.survey(t.Context(), last.roster()).problem(); said != "" {
		t.Errorf("while a quorum votes, it says %q", said)
	}
}

// X962. Neither generation has a quorum while the members go over one by one.
func TestMembersAskForNoOtherRecoveryWhileTheyGoOver(t *testing.T) {
	d := newDisaster(t, "cccc")
	for id := range 3 {
		lt.Must(0, d.sign(id))
	}
	if err := d.review(0); !errors.Is(err, ErrStartAgain) {
		t.Fatal(err)
	}
	first := d.startAgain(0, d.members[0].Dir)
	if err := d.review(0); err != nil || first.Problem() != "" {
		t.Errorf("the first to go over gives %v, and says %q", err, first.Problem())
	}
	behind := d.members[3]
	behind.Peers.(*membertest.Peers).Answer(0, &wire.LastVotes{Height: d.At.Height, Recoveries: first.Replica.Generation()})
	if err := d.review(3); !errors.Is(err, ErrStartAgain) || behind.Problem() != "" {
		t.Errorf("one that follows it gives %v, and says %q", err, behind.Problem())
	}

	// Those that have started again since the plan have no part in it.
	for _, r := range d.members[1:] {
		r.Ticket.renew()
	}
	if err := d.review(0); err != nil || !strings.Contains(first.Problem(), "has stopped") {
		t.Errorf("with nobody to follow it, the first gives %v, and says %q", err, first.Problem())
	}
}

func TestNoPlanIsSignedThatIsNeedlessOrGivesUpAnyoneUnnamed(t *testing.T) {
	for folders, want := range map[string]string{"iiic": "nothing to recover", "cc--": "takes a quorum", "icc-": "--without m3"} {
		if err := newDisaster(t, folders).sign(0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with the folders %s, signing gives %v", folders, err)
		}
	}
	d := newDisaster(t, "cccc")
	if _, err := d.members[0].Recover(t.Context(), &wire.RecoverRequest{Sign: "another"}); err == nil {
		t.Error("it signed a plan that the operator did not name")
	}
	d.runBlock(3)
	if err := d.sign(0); err == nil || !strings.Contains(err.Error(), "m3 does not hold the same ledger") {
		t.Errorf("with a newer backup in reach, signing gives %v", err)
	}
}

func TestASignatureLapsesWithANewerBlock(t *testing.T) {
	d := newDisaster(t, "ccc-")
	for id := range 3 {
		lt.Must(0, d.sign(id, "m3"))
	}
	d.runBlock(2)
	if err := errors.Join(d.review(0), d.review(2)); err != nil {
		t.Errorf("a block that a signer holds was given up: %v", err)
	}
}

func TestATicketServesOnce(t *testing.T) {
	d := newDisaster(t, "ccc-")
	d.recoverWithoutTheLast()
	dir := d.members[1].Dir
	lt.Must(0, original.Unstamp(dir))
	if d.startAgain(1, dir).Intact() {
		t.Error("a ticket served twice")
	}
}

func TestASurvivorStopsOnceAGenerationThatGaveUpItsBlocksRuns(t *testing.T) {
	d := newDisaster(t, "ccci")
	d.runBlock(3)
	d.recoverWithoutTheLast()
	d.runBlock(0)
	if err := d.review(3); err != nil {
		t.Errorf("one member's word stops it: %v", err)
	}
	d.runBlock(1)
	if err := d.review(3); err == nil || errors.Is(err, ErrStartAgain) {
		t.Errorf("it gives %v", err)
	}
	if r := d.startAgain(3, d.members[3].Dir).Replica; r.Head().Height != d.At.Height+1 || len(r.Generation()) > 0 {
		t.Error("it has not kept its ledger")
	}
}

// The absent members came back in time, and the ledger went on. A liar has kept the operators' signatures.
func TestAPlanThatCameToNothingDrawsNoEmptyFolderAway(t *testing.T) {
	c := lt.New(4)
	s, current := startIn(t, decided(t, c), t.TempDir()), survivor(t, c, 1)
	if err := s.hearFrom(&wire.LastVotes{Height: current.Height, Last: current.Last, Recoveries: c.Recover(nil)}, current); err != nil {
		t.Error(err)
	}
}

// F790. The block comes from the member that the plan left out, or from votes that restored folders hold.
func TestAMemberGivesUpANewGenerationOnlyOnceAnHonestOneHasTakenALateBlock(t *testing.T) {
	for folders, without := range map[string][]string{"ciii": {"m3"}, "cccc": nil} {
		d := newDisaster(t, folders)
		for id := range 3 {
			lt.Must(0, d.sign(id, without...))
		}
		if err := d.review(0); !errors.Is(err, ErrStartAgain) {
			t.Fatal(err)
		}
		first := d.startAgain(0, d.members[0].Dir)
		for late := range 4 {
			if late > 0 {
				d.runBlock(late)
			}
			if got := first.survey(t.Context(), first.roster()).cameToNothing(); got != (late > 1) {
				t.Errorf("with the folders %s, of which %d have the late block, it goes back: %v", folders, late, got)
			}
		}
	}
}

// F790
func TestAnAttendeeGivesUpALateBlockOnlyForAGenerationThatRuns(t *testing.T) {
	d := newDisaster(t, "cccc")
	for id := range 3 {
		lt.Must(0, d.sign(id))
	}
	if err := d.review(0); !errors.Is(err, ErrStartAgain) {
		t.Fatal(err)
	}
	late, next := d.members[3], d.startAgain(0, d.members[0].Dir).Replica.Generation()
	d.runBlock(3)
	if late.canFollow(next, next.BaseHeight()) || !late.canFollow(next, next.BaseHeight()+1) {
		t.Error("it does not wait for exactly the generation's first block")
	}
	for _, id := range d.Everyone() {
		late.Replica.Endorsed(id, &wire.SignedCheckpoint{Checkpoint: late.Replica.Head(), Signature: checkpoint.Sign(d.Member(id), late.Replica.Head())})
	}
	if late.canFollow(next, next.BaseHeight()+1) {
		t.Error("it would give up a certified block")
	}
}

func TestAMemberThatItsPeersDoNotKnowPassesOnThatTheyHaveStopped(t *testing.T) {
	s := startIn(t, decided(t, lt.New(4)), t.TempDir())
	s.peers.Standing = func(uint32) *wire.Standing { return &wire.Standing{Problem: "the ledger has stopped"} }
	lt.Must(0, s.review(s.life, s.survey(s.life, s.roster())))
	if !strings.Contains(s.Problem(), "do not know this one") {
		t.Errorf("it says %q", s.Problem())
	}
}

// A proof of the base names no recovery, so a hospital with no memory would take it for a sign that there has been none.
func TestANewGenerationProvesNothingBeforeItsFirstBlock(t *testing.T) {
	d := newDisaster(t, "ccc-")
	d.recoverWithoutTheLast()
	r := d.members[0].Replica
	prove := func() (*wire.StateProof, error) {
		for _, id := range d.Everyone() {
			r.Endorsed(id, &wire.SignedCheckpoint{Checkpoint: r.Head(), Signature: checkpoint.Sign(d.Member(id), r.Head())})
		}
		return r.Prove(func(*ledger.View) error { return nil })
	}
	if _, err := prove(); err == nil {
		t.Error("it proves the base")
	}
	d.runBlock(0)
	if proof, err := prove(); len(proof.GetCertificate().GetRecoveries()) != 1 {
		t.Errorf("the first block's proof has no recovery: %v", err)
	}
}

// O3. The block after a handover is still the former members' to decide. Each member is intact, on a copy or away, in every combination.
func TestALedgerCanBeRecoveredAroundAHandoverExactlyWhenItCannotGoOn(t *testing.T) {
	for name, test := range map[string]struct {
		change          func(*lt.Consortium) *wire.Change
		former, present []int
	}{
		"a replacement": {func(c *lt.Consortium) *wire.Change { return c.Replacement(3, 4) }, []int{0, 1, 2, 3}, []int{0, 1, 2, 4}},
		"an addition":   {func(c *lt.Consortium) *wire.Change { return c.Addition(1) }, []int{0, 1, 2, 3}, []int{0, 1, 2, 3, 4}},
		"a removal":     {func(c *lt.Consortium) *wire.Change { return c.Removal(4) }, []int{0, 1, 2, 3, 4}, []int{0, 1, 2, 3}},
	} {
		c := lt.New(len(test.former))
		c.ChangeUntilHandover(test.change(c))
		for blocks := range 2 {
			d := disasterOf(t, c, "iiiii")
			all := slices.Clone(d.members)
			for combination := range 81 {
				folders := "i"
				for id, left := 1, combination; id < 5; id, left = id+1, left/3 {
					folders += string("ic-"[left%3])
					all[id].setIntact(left%3 == 0)
					d.members[id] = all[id]
					if left%3 == 2 {
						d.members[id] = nil
					}
				}
				isQuorum := func(ids []int, kinds string) bool {
					return len(slices.DeleteFunc(slices.Clone(ids), func(id int) bool { return !strings.Contains(kinds, folders[id:id+1]) })) >= identity.Quorum(len(ids))
				}
				goesOnWith := func(kinds string) bool {
					return isQuorum(test.present, kinds) && (blocks > 0 || isQuorum(test.former, kinds))
				}
				_, err := all[0].Recover(t.Context(), new(wire.RecoverRequest))
				if want := !goesOnWith("i") && isQuorum(test.present, "ic"); (err == nil) != want {
					t.Errorf("%d blocks after %s, with the folders %s, recovering gives %v", blocks, name, folders, err)
				}
				problem := all[0].survey(t.Context(), all[0].roster()).problem()
				if (goesOnWith("i") && problem != "") || (!goesOnWith("i-") && !strings.Contains(problem, "member recover")) {
					t.Errorf("%d blocks after %s, with the folders %s, the problem is %q", blocks, name, folders, problem)
				}
			}
			c.Block()
		}
	}
}
