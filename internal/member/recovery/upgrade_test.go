package recovery

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/original"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// stoppedMembers has the intact folders that version 3 left of four members, who hear each other once they are started.
type stoppedMembers struct {
	*lt.Consortium
	t       *testing.T
	dirs    [4]string
	running [4]*Upgrade
}

// stopWith stores a state of version 3, after a change to each tally.
func stopWith(t *testing.T, change func(*wire.Tally)) *stoppedMembers {
	m := &stoppedMembers{Consortium: lt.Stored(3, "saved"), t: t}
	records := m.Store.Values()
	for i, record := range records {
		if strings.HasPrefix(string(record.Key), "tally/") {
			tally := lt.Must(wire.Decode[wire.Tally](record.Value))
			change(tally)
			records[i].Value = wire.Encode(tally)
		}
	}
	root, writes, err := merkletree.New(new(merkletree.Memory)).Update(records)
	m.At.Root = lt.Must(root[:], err)
	for id := range m.dirs {
		m.dirs[id] = t.TempDir()
		db := lt.Must(OpenLedger(m.dirs[id]))
		lt.Must(0, errors.Join(db.Commit(m.At.Height, wire.Encode(m.At), nil, writes), closeAndWait(db), original.Stamp(m.dirs[id]), datafolder.Mark(m.dirs[id], 3)))
	}
	return m
}

func (m *stoppedMembers) start(ids ...int) {
	peers := func(id uint32) *wire.Standing {
		if m.running[id] == nil {
			return nil
		}
		return m.running[id].Standing()
	}
	for _, id := range ids {
		m.running[id] = lt.Must(OpenUpgrade(UpgradeConfig{
			Dir: m.dirs[id], Key: m.Member(uint32(id)), Trust: m.Trust, Peers: &membertest.Peers{Standing: peers}, Ticket: new(Ticket), Log: slog.New(slog.DiscardHandler),
		}))
	}
}

// step has a member ask the others once, and act on that.
func (m *stoppedMembers) step(id int) error {
	ctx, cancel := context.WithCancel(m.t.Context())
	cancel()
	return m.running[id].Run(ctx)
}

func (m *stoppedMembers) isShutToVersion3(id int) bool {
	return datafolder.Check(m.dirs[id], 3) != nil
}

func TestAMemberShutsEarlierProgramsOutBeforeItSignsAndKeepsItsWord(t *testing.T) {
	m := stopWith(t, func(*wire.Tally) {})
	m.start(0, 1)
	m.step(0)
	if m.isShutToVersion3(0) || m.running[0].Standing().Plan != nil {
		t.Fatal("it signed before it had heard a quorum")
	}
	m.start(2)
	m.step(0)
	m.start(0)
	if !m.isShutToVersion3(0) || m.running[0].Standing().Plan == nil {
		t.Fatal("a restart took its signature back, or would let the earlier program run")
	}
	m.step(1)
	if err := m.step(0); errors.Is(err, ErrStartAgain) {
		t.Fatal("two signatures took it to the base")
	}
	m.step(2)
	m.start(3)
	for id := range m.dirs {
		if err := m.step(id); !errors.Is(err, ErrStartAgain) {
			t.Fatalf("with a quorum's signatures, member %d gives %v", id, err)
		}
		db := lt.Must(OpenLedger(m.dirs[id]))
		if lt.Must(NeedsUpgrade(db, m.Trust)) || !proto.Equal(lt.Must(replica.BasePart(db, 0)).GetCheckpoint(), m.At) || !m.isShutToVersion3(id) {
			t.Errorf("member %d is not at the base for good", id)
		}
		lt.Must(0, closeAndWait(db))
	}
}

func TestNobodySignsForAStateThatCannotBeMigrated(t *testing.T) {
	m := stopWith(t, func(tally *wire.Tally) { tally.ReportFormat = 99 })
	m.start(0, 1, 2, 3)
	for id := range m.dirs {
		m.step(id)
		_, restored := os.Stat(filepath.Join(m.dirs[id], restoredDir))
		if said := m.running[id].Problem().Error(); !strings.Contains(said, "cannot be migrated") || m.isShutToVersion3(id) || restored == nil {
			t.Errorf("member %d has changed its folder, or says %q", id, said)
		}
	}
	if _, err := m.running[0].Recover(t.Context(), new(wire.RecoverRequest)); err == nil {
		t.Error("its operator is offered a plan")
	}
}

func TestACopyOfAFolderShowsNoSignatureFromBeforeIt(t *testing.T) {
	m := stopWith(t, func(*wire.Tally) {})
	m.start(0, 1, 2)
	m.step(0)
	lt.Must(0, original.Unstamp(m.dirs[0]))
	m.start(0, 3)
	m.step(0)
	if m.running[0].Standing().Plan != nil {
		t.Error("a copy answers for what its member has run")
	}
}

// The liar says that it holds the base, so the others sign and shut the earlier program out. It then never signs.
func TestOperatorsCanLeaveOutAMemberThatNeverSigns(t *testing.T) {
	m := stopWith(t, func(*wire.Tally) {})
	lt.Must(0, original.Unstamp(m.dirs[2]))
	m.start(0, 1, 2, 3)
	honest, liar := []int{0, 1, 2}, m.Trust.Latest().Members[3].Card.Name
	for _, id := range honest {
		m.step(id)
	}
	if _, err := m.running[0].Recover(t.Context(), new(wire.RecoverRequest)); err == nil {
		t.Error("operators are offered a plan while all may yet sign")
	}
	request := &wire.RecoverRequest{Without: []string{liar}}
	status, err := m.running[0].Recover(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	request.Sign = identity.Fingerprint(checkpoint.PlanID(status.Plan))
	for _, id := range honest {
		lt.Must(m.running[id].Recover(t.Context(), request))
	}
	for _, id := range honest {
		if err := m.step(id); !errors.Is(err, ErrStartAgain) {
			t.Errorf("member %d gives %v", id, err)
		}
	}
}

func TestTheCureForADamagedOldLedgerNamesItAndNotItsCopy(t *testing.T) {
	m := stopWith(t, func(*wire.Tally) {})
	for _, manifest := range lt.Must(filepath.Glob(filepath.Join(StateDir(m.dirs[0]), "MANIFEST-*"))) {
		lt.Must(0, os.WriteFile(manifest, []byte("rotten"), 0o600))
	}
	_, err := OpenUpgrade(UpgradeConfig{Dir: m.dirs[0], Key: m.Member(0), Trust: m.Trust})
	if cure := "delete the folder " + filepath.Join(m.dirs[0], ledgerDir) + " and"; err == nil || !strings.Contains(err.Error(), cure) {
		t.Errorf("it says %v", err)
	}
	if _, err := os.Stat(filepath.Join(m.dirs[0], restoringDir)); err == nil {
		t.Error("the copy is left in the folder")
	}
}

// O7750. Anyone may bring handovers.
func TestAnUpgradeBelievesOnlyHandoversThatFollowFromItsTrustFile(t *testing.T) {
	c, peers := lt.New(4), new(membertest.Peers)
	u := &Upgrade{UpgradeConfig: UpgradeConfig{Key: c.Member(0), Peers: peers}, trust: c.Trust}
	later := c.Clone()
	later.Change(later.Replacement(3, 4))
	later.Change(later.Replacement(2, 5))
	chain := later.Certify(later.At).Handovers
	forged, short := proto.CloneOf(chain[0]), proto.CloneOf(chain[0])
	forged.Endorsements[0].Signature[0] ^= 1
	short.Endorsements = short.Endorsements[1:]
	for _, step := range []struct {
		name      string
		handovers []*wire.Handover
		peers     []uint32
	}{
		{"an empty one", []*wire.Handover{{}}, []uint32{1, 2, 3}},
		{"a false signature", []*wire.Handover{forged, chain[1]}, []uint32{1, 2, 3}},
		{"less than a quorum", []*wire.Handover{short}, []uint32{1, 2, 3}},
		{"the second alone", chain[1:], []uint32{1, 2, 3}},
		{"the first piece", chain[:1], []uint32{1, 2, 4}},
		{"the second piece", chain[1:], []uint32{1, 4, 5}},
		{"the first again", chain[:1], []uint32{1, 4, 5}},
	} {
		u.Learn(step.handovers)
		lt.Must(u.meet())
		if !slices.Equal(peers.Met(), step.peers) {
			t.Errorf("after %s it asks %v, and not %v", step.name, peers.Met(), step.peers)
		}
	}
}
