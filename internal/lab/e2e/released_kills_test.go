package e2e

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// tryTheNewProgramAlone requires that a member which upgrades early says what it waits for, changes nothing, and can go back.
func (r *released) tryTheNewProgramAlone(n *local.Node) {
	n.Kill()
	before, old := hashesIn(n.Data()), n.Binary
	r.startOn(lt.Must(plainBinary()), n)
	for said := ""; !strings.Contains(said, "the upgrade waits") || !strings.Contains(said, "ask its operators to upgrade"); r.pause() {
		said, _ = r.try(asStoredTeam + "doctor")
		said = strings.Join(strings.Fields(said), " ")
	}
	n.Stop()
	if after := hashesIn(n.Data()); !maps.Equal(before, after) {
		r.t.Errorf("a member that could not upgrade changed its folder from\n%v\nto\n%v", before, after)
	}
	r.startOn(old, n)
}

func hashesIn(dir string) map[string]string {
	hashes := map[string]string{}
	lt.Must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path[len(dir):]] = fmt.Sprintf("%.4x", wire.Hash(lt.Must(os.ReadFile(path))))
		}
		return err
	}))
	return hashes
}

// killUnderLoad kills every node at a moment when the members' heights are as wanted.
// It returns the keys of the teams whose invitations were confirmed until then.
func (r *released) killUnderLoad(challenge string, wanted func(heights []uint64) bool) (invited [][]byte) {
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	var load sync.WaitGroup
	first := make(chan struct{})
	confirmed := sync.OnceFunc(func() { close(first) })
	load.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			key := identity.NewKey()
			lt.Must(0, identityfile.WriteCard(filepath.Join(r.dir, "load.card"), key.TeamCard(fmt.Sprint("load-", i))))
			if _, err := r.try("PATH=" + r.programs + ":$PATH; " + asStoredTeam + "challenge invite " + challenge + " ../load.card --key organiser/organiser.key --timeout 3s"); err == nil {
				invited = append(invited, key.Public())
				confirmed()
			}
		}
	})
	for !wait.Closed(first) {
		r.pause()
	}
	for tries := 1; ; tries++ {
		// The first member's next write may be a block that it is the first to run, or a vote after which it has time to run one.
		for last := lastWriteOf(r.Members[0]); lastWriteOf(r.Members[0]) == last && r.ctx.Err() == nil; {
			time.Sleep(50 * time.Microsecond)
		}
		each(r.Members[1:], (*local.Node).Pause)
		time.Sleep(20 * time.Millisecond)
		r.Members[0].Pause()
		if heights := r.heightsOnDisk(); wanted(heights) {
			r.t.Logf("killed at the heights %v, after %d tries", heights, tries)
			break
		}
		ok(r.t, context.Cause(r.ctx))
		each(r.Members, (*local.Node).Resume)
	}
	stop()
	each(slices.Concat(r.Members, r.Hospitals), (*local.Node).Kill)
	load.Wait()
	return invited
}

// lastWriteOf returns what changes whenever a member writes to its database's log.
func lastWriteOf(n *local.Node) (sign string) {
	for _, path := range lt.Must(filepath.Glob(filepath.Join(recovery.StateDir(n.Data()), "*.log"))) {
		if info, err := os.Stat(path); err == nil {
			sign += fmt.Sprint(info.Size(), info.ModTime())
		}
	}
	return sign
}

// heightsOnDisk returns what a kill would leave of paused members.
func (r *released) heightsOnDisk() []uint64 {
	var reading sync.WaitGroup
	heights := make([]uint64, len(r.Members))
	for i, n := range r.Members {
		reading.Go(func() {
			dir := filepath.Join(r.dir, "looked-at", n.Name)
			defer os.RemoveAll(dir)
			lt.Must(0, os.CopyFS(dir, os.DirFS(recovery.StateDir(n.Data()))))
			db := lt.Must(statedb.Open(dir))
			defer db.Wait()
			defer db.Close()
			heights[i], _, _ = db.Head()
		})
	}
	reading.Wait()
	return heights
}

// upgradeAmongKills starts nodes on today's programs. It kills the members again and again, later each time, and then waits until they are ready.
func (r *released) upgradeAmongKills(members, hospitals []*local.Node) {
	r.startOn(lt.Must(plainBinary()), slices.Concat(hospitals, members)...)
	random := rand.New(rand.NewPCG(70, 0))
	for round := 1; round <= 16; round++ {
		time.Sleep(time.Duration(random.IntN(60*round)) * time.Millisecond)
		for _, i := range random.Perm(len(members))[:1+random.IntN(len(members))] {
			members[i].Kill()
			ok(r.t, members[i].Start())
		}
	}
	r.holdTo([]pinnedCommand{{"member rules 4 --config " + r.Members[0].Config(), []byte(`{"rules": 4}`)}})
}

func (r *released) requireInvited(challenge string, keys [][]byte) {
	for _, key := range keys {
		view := lt.Must(r.Client.Read(r.ctx, &wire.Query{About: &wire.Query_Team{Team: key}}))
		if team, err := view.Team(key); !slices.Contains(team.GetChallenges(), challenge) {
			r.t.Errorf("an invitation that was confirmed is lost: %v", err)
		}
	}
}

func (r *released) requireOldProgramsToSayUpgrade(tally string) {
	r.shell(asStoredTeam + "receipt " + tally + " --out ../new.receipt")
	for _, command := range []string{"consortium show --timeout 2s", "verify ../new.receipt"} {
		said, err := r.try("PATH=" + r.programs + ":$PATH; " + asStoredTeam + command)
		if err == nil || !(strings.Contains(said, "upgrade Tallyboard") || strings.Contains(said, "a newer version")) {
			r.t.Errorf("the old program's %s gave %v:\n%s", command, err, said)
		}
	}
}
