package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAFullDiskStopsANodeUntilThereIsRoom(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}, mayStop: true})
	member, hospital := c.Members[3], c.Hospitals[4]
	ballasts := []string{c.smallDisk(member), c.smallDisk(hospital)}
	ok(t, c.Up(c.ctx, nil))
	for _, ballast := range ballasts {
		fill(t, ballast)
	}

	s := c.submit(k.linear(0))
	for range ballasts {
		select {
		case stop := <-c.Crashes():
			if !strings.Contains(stop.Error(), "exit status 1") || !strings.Contains(stop.Error(), "has room") {
				t.Fatalf("a node stopped, and did not say what to do: %v", stop)
			}
		case <-c.ctx.Done():
			t.Fatalf("a node runs on: member %d, hospital %d", member.PID(), hospital.PID())
		}
	}
	for _, ballast := range ballasts {
		ok(t, os.Remove(ballast))
	}
	c.restart(member, hospital)
	c.Members[0].Kill()
	c.scoreOver(5, s)
	c.audit()
}

// All members store the same, so their disks fill together.
func TestMembersWithNearlyFullDisksTurnTeamsAwayAndFinishWhatIsSaved(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}})
	var ballasts []string
	for _, n := range c.Members[:3] {
		ballasts = append(ballasts, c.smallDisk(n))
	}
	ok(t, c.Up(c.ctx, nil))
	c.Hospitals[4].Kill()
	saved := c.submit(k.linear(0))
	for _, ballast := range ballasts {
		var disk syscall.Statfs_t
		ok(t, syscall.Statfs(filepath.Dir(ballast), &disk))
		ok(t, os.WriteFile(ballast, make([]byte, int64(disk.Bavail)*disk.Bsize-2<<20), 0o600))
	}

	request := c.request(c.Teams[0].Key, k.linear(1))
	for member, d := range c.doors(c.Teams[0].Key) {
		_, err := d.Submit(c.ctx, request)
		if err == nil {
			t.Fatalf("member %d has had a submission saved", member)
		}
		if member < 3 && (link.RetryAfter(err) == 0 || !strings.Contains(err.Error(), "disk is nearly full")) {
			t.Errorf("member %d does not say why, or when to try again: %v", member, err)
		}
	}
	c.restart(c.Hospitals[4])
	c.scoreOver(5, saved)
	for _, ballast := range ballasts {
		ok(t, os.Remove(ballast))
	}
	c.scoreOver(5, c.submit(k.linear(1)))
}

// smallDisk makes a node's data folder a file system of its own, and returns a path on it that the node
// does not use. It is mounted in a user namespace, and reached through the process that holds that.
func (c *cluster) smallDisk(n *local.Node) (spare string) {
	mount := c.t.TempDir()
	holder := exec.Command("unshare", "-Urm", "sh", "-c", `mount -t tmpfs -o size=32m disk "$0" && echo && exec cat`, mount)
	in, _ := holder.StdinPipe()
	out, _ := holder.StdoutPipe()
	err := holder.Start()
	if err == nil {
		// This runs before the consortium is closed, and the node must not outlive its disk.
		c.t.Cleanup(func() { n.Stop(); in.Close(); holder.Wait() })
		_, err = io.ReadFull(out, make([]byte, 1))
	}
	if err != nil {
		c.t.Skipf("this system gives no small disk without root: %v", err)
	}
	ok(c.t, os.RemoveAll(n.Data()))
	ok(c.t, os.Symlink(fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, mount), n.Data()))
	if slices.Contains(c.Members, n) {
		ok(c.t, n.Found())
	}
	return filepath.Join(n.Data(), "ballast")
}

func fill(t *testing.T, path string) {
	if err := os.WriteFile(path, make([]byte, 33<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the disk is not full: %v", err)
	}
}

// A loss of power can leave part of a write that was never synced, or zeros in its place.
func TestAllMembersStartOnTornLogs(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	tails := [][]byte{{7, 7}, make([]byte, 4096), bytes.Repeat([]byte{0xff}, 100), {1, 2, 3, 4, 0, 0, 0, 99, 5}}
	for round := range 2 {
		c.scoreOver(5, c.submit(k.linear(round)))
		each(c.Members, (*local.Node).Kill)
		for i, n := range c.Members {
			logs, _ := filepath.Glob(filepath.Join(n.Data(), "ledger", "state", "*.log")) // of votes, blocks and state
			ok(t, atLeast(1, len(logs), "logs were found"))
			for _, path := range logs {
				data, err := os.ReadFile(path)
				ok(t, err)
				ok(t, os.WriteFile(path, append(data, tails[(i+round)%len(tails)]...), 0o600))
			}
		}
		c.restart(c.Members...)
	}
	c.scoreOver(5, c.submit(k.linear(2)))
	c.checkAgreement(k, 3)
}

func TestAHospitalOnAnOldOrEmptyDiskIsCountedOnce(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	victim, last, backup := c.Hospitals[0], c.Hospitals[4], filepath.Join(c.Dir, "backup")
	sent := []submission{c.submit(k.linear(0))}
	c.scoreOver(5, sent...)
	ok(t, os.CopyFS(backup, os.DirFS(victim.Data())))
	enrolled := c.enrolmentOf(k, victim)

	for round, disk := range []string{backup, t.TempDir()} {
		// It reports, and loses its disk while the tally is still pending.
		last.Pause()
		s := c.submit(k.linear(1 + 2*round))
		c.awaitReports(c.Members, s, 4)
		victim.Kill()
		ok(t, os.RemoveAll(victim.Data()))
		ok(t, os.CopyFS(victim.Data(), os.DirFS(disk)))
		c.restart(victim)
		last.Resume()
		sent = append(sent, s, c.submit(k.linear(2+2*round)))
		c.scoreOver(5, sent[len(sent)-2:]...)
	}
	if seeds := c.seedsOf(k, victim, sent); len(seeds) != len(sent) {
		t.Errorf("%d reports have %d seeds", len(sent), len(seeds))
	}
	if now := c.enrolmentOf(k, victim); !bytes.Equal(wire.Encode(now), wire.Encode(enrolled)) {
		t.Errorf("its enrolment went from %v to %v", enrolled, now)
	}
	c.checkAgreement(k, 5)
}

func TestAHospitalWhoseRecordsChangedRefusesToReport(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	victim, set := c.Hospitals[0], k.sets[0]
	path := filepath.Join(victim.Folder, "sepsis.csv")
	enrolled := c.enrolmentOf(k, victim)

	// A feature, and not a label: the class counts stay as they were, so its proofs would still hold.
	victim.Kill()
	set.Features[0]++
	ok(t, set.Save(path))
	set.Features[0]--
	c.wipe(victim)
	c.awaitLog(victim, "is not the set that was enrolled")
	s := c.submit(k.linear(0))
	c.awaitReports(c.Members, s, 4)
	time.Sleep(watchFor)
	if reports, _ := c.onDisk(c.Members[0], s); reports != 4 {
		t.Fatalf("it reported: a member holds %d reports", reports)
	}

	ok(t, set.Save(path))
	c.scoreOver(5, s)
	if now := c.enrolmentOf(k, victim); !bytes.Equal(now.Commitment, enrolled.Commitment) {
		t.Error("its commitment changed")
	}
}

// seedsOf opens the notes of a hospital's reports on some scores that cover every seat.
func (c *cluster) seedsOf(k *task, n *local.Node, scored []submission) map[[32]byte]bool {
	cfg, seeds := lt.Must(settings.ReadConfig(n.Config())), map[[32]byte]bool{}
	spec, _, err := c.Client.Challenge(c.ctx, k.file.Name)
	ok(c.t, err)
	loader := recordset.NewLoader(lt.Must(identity.ReadKey(cfg.Key)), c.Trust.ID, 1, c.t.TempDir(), new(atomic.Int64))
	set := lt.Must(loader.Load(c.ctx, cfg.Challenges[0].Records, form.TestPanel(k.file.Name), spec.Spec))
	for _, s := range scored {
		t := lt.Must(lt.Must(c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: s.tally}})).Tally(s.tally))
		report, _, err := form.ParseReport(c.Trust.ID, lt.Must(c.Client.Evidence(c.ctx, t.Id, t.Seal.Reports[c.enrolmentOf(k, n).Seat])))
		ok(c.t, err)
		seeds[lt.Must(set.OpenNote(&form.Form{Consortium: c.Trust.ID, Tally: t}, report.Note)).Seed] = true
	}
	return seeds
}

func (c *cluster) enrolmentOf(k *task, hospital *local.Node) *wire.Enrolment {
	c.t.Helper()
	v, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: hospital.Name}})
	ok(c.t, err)
	enrolment, err := v.Enrolment(form.TestPanel(k.file.Name), hospital.Name)
	ok(c.t, err)
	return enrolment
}
