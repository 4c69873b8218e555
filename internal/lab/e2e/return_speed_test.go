package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/relay"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/slowdisk"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This is off because it is a benchmark, which writes 9 GB for each case. Run make bench-return after a change to how blobs are fetched or stored.
// See journal/2027-01-10-back-at-the-speed-of-the-line.md.
var (
	returnedScores = flag.Int("returned-scores", 0, "time a member's return from a lost disk, on a ledger with this many scores of real size")
	returnCases    = flag.String("return-cases", "line,liars,restart,disk", "which of those returns to time")
	returnMbit     = flag.Float64("return-mbit", 1000, "the rate of that member's line")
)

// realReportBytes is the mean at 40 hospitals, with ten classes and the template's terms.
const realReportBytes = 44_000

// realModelBytes are those of the rush's linear models, networks and forests, in about its mix.
var realModelBytes = []int{1500, 1500, 1500, 9400, 9400, 196_000}

// realSizedReport is made up. Those who move and store a report look only at its hash and at its coin's proof, which a tally's
// reports have in common here. The rest is zeros, so that the sources' one copy can be sparse. Nothing on its way is compressed.
func realSizedReport(number uint64, seat uint32) []byte {
	proof := bytes.Repeat(wire.Hash(fmt.Append(nil, number)), 64)[:coin.ProofSize(9)]
	attachment := wire.Encode(&wire.Attachment{CoinProof: proof, Inference: make([]byte, realReportBytes-len(proof))})
	return wire.JoinReport(attachment, &wire.Signed{Payload: fmt.Append(nil, number, seat)})
}

// punchHoles frees the blocks of a file that hold only zeros.
func punchHoles(path string) {
	const block = 4096
	content, zeros, file := lt.Must(os.ReadFile(path)), make([]byte, block), lt.Must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for at := 0; at < len(content); at += block {
		from := at
		for bytes.HasPrefix(content[at:], zeros) {
			at += block
		}
		if at > from {
			lt.Must(0, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(from), int64(at-from)))
		}
	}
}

// scrubOnce leaves a data folder as that of a member which has read all its blobs, so that the sources do not begin with that.
func scrubOnce(t *testing.T, r *replica.Replica, dir string) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	keeper := lt.Must(blobs.Open(ctx, blobs.Config{Dir: dir, Replica: r, Log: slog.New(slog.DiscardHandler), Replicated: func(err error) {
		if err == nil {
			stop()
		}
	}}))
	defer keeper.Close()
	keeper.Repair(ctx, func(uint64) bool { return false })
}

// diskSpeed returns how many bytes a second four writers get synced, in files of 64 MiB.
func diskSpeed(t *testing.T, dir string) float64 {
	const writers, files = 4, 8
	content := make([]byte, 64<<20)
	rand.NewChaCha8([32]byte{}).Read(content)
	dir, began := lt.Must(os.MkdirTemp(dir, "")), time.Now()
	defer os.RemoveAll(dir)
	var writing sync.WaitGroup
	for range writers {
		writing.Go(func() {
			for range files {
				file := lt.Must(os.CreateTemp(dir, ""))
				lt.Must(file.Write(content))
				lt.Must(0, file.Sync())
				file.Close()
			}
		})
	}
	writing.Wait()
	return writers * files * float64(len(content)) / time.Since(began).Seconds()
}

// lineSpeed returns how many bytes a second come along a path, on as many connections as a member has peers.
func (c *cluster) lineSpeed(path relay.Path) float64 {
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	source := lt.Must(net.Listen("tcp", lt.Must(c.ClaimAddress())))
	defer source.Close()
	address, received := lt.Must(relay.Open(ctx, lt.Must(c.ClaimAddress()), relay.Way{Target: source.Addr().String(), Path: path})), new(atomic.Int64)
	for range c.Members[1:] {
		near := lt.Must(net.Dial("tcp", address))
		far := lt.Must(source.Accept())
		defer near.Close()
		defer far.Close()
		go func() {
			for part, err := make([]byte, 1<<20), error(nil); err == nil; {
				_, err = far.Write(part)
			}
		}()
		go func() {
			for n, err := int64(0), error(nil); err == nil; received.Add(n) {
				n, err = io.CopyN(io.Discard, near, 64<<10)
			}
		}()
	}
	time.Sleep(time.Second)
	before, began := received.Load(), time.Now()
	time.Sleep(4 * time.Second)
	return float64(received.Load()-before) / time.Since(began).Seconds()
}

func cpuSecondsOf(n *local.Node) float64 {
	fields := strings.Fields(string(lt.Must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID())))))
	return float64(lt.Must(strconv.Atoi(fields[13]))+lt.Must(strconv.Atoi(fields[14]))) / 100
}

// routeBy has a member reach each peer along a way, from its next start on.
func (c *cluster) routeBy(n *local.Node, wayTo func(peer int) relay.Way) {
	cfg := lt.Must(member.ReadConfig(n.Config()))
	cfg.Routes.API = map[string]string{}
	for peer, card := range c.Trust.Genesis.Members {
		if card.Name != n.Name {
			way := wayTo(peer)
			way.Target = card.ApiAddress
			cfg.Routes.API[card.Name] = lt.Must(relay.Open(c.ctx, lt.Must(c.ClaimAddress()), way))
		}
	}
	ok(c.t, cfg.Write(n.Config()))
}

// keepScoring has a model scored every two seconds until stop is called, which returns how long each took.
func (c *cluster) keepScoring(k *task, sent *int) (stop func() []time.Duration) {
	var (
		waits   []time.Duration
		mu      sync.Mutex
		scoring sync.WaitGroup
		stopped atomic.Bool
	)
	scoring.Go(func() {
		for ; !stopped.Load(); time.Sleep(2 * time.Second) {
			*sent++
			m, team, began := k.linear(*sent), c.Teams[*sent%len(c.Teams)], time.Now()
			scoring.Go(func() {
				status, err := c.Client.Submit(c.ctx, team.Key, k.file.Name, m.file, "")
				if err != nil {
					c.t.Error(err)
					return
				}
				c.score(submission{m, status.ID, status.Tally})
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, time.Since(began).Round(10*time.Millisecond))
			})
		}
	})
	return func() []time.Duration {
		stopped.Store(true)
		scoring.Wait()
		return slices.Sorted(slices.Values(waits))
	}
}

// One member of twelve loses its disk while the others score. It is 80 ms from each, and its syncs take 10 ms.
// Its time is from the start of its process until it votes and answers, so it includes the state, and any restart.
func TestAMemberComesBackAtTheSpeedOfItsLineOrDisk(t *testing.T) {
	if *returnedScores == 0 {
		t.Skip("run make bench-return")
	}
	k := newTask("live", 5).withDefaults()
	c := layOut(t, setup{members: 12, teams: 30, tasks: []*task{k}, patience: 2 * time.Hour, memoryMiB: 1024})
	c.age(*returnedScores)
	const liar, slow, silent = 0, 1, 2
	c.Members[liar].Wrapper = rogue.Command
	ok(t, c.Up(c.ctx, nil))
	victim, source, sent := c.Members[11], c.Members[5], 0
	stored := func(n *local.Node) (size int64) {
		for _, folder := range blobs.Folders {
			size += folderBytes(filepath.Join(n.Data(), folder))
		}
		return size
	}

	for name := range strings.SplitSeq(*returnCases, ",") {
		victim.Kill()
		ok(t, os.RemoveAll(victim.Data()))
		victim.Disk = slowdisk.New(10 * time.Millisecond)
		path := relay.Path{RoundTrip: 80 * time.Millisecond, From: relay.NewDuplex(*returnMbit)}
		if name == "disk" {
			path = relay.Path{}
		}
		line, disk := c.lineSpeed(path), diskSpeed(t, victim.Folder)
		c.routeBy(victim, func(peer int) relay.Way {
			way := relay.Way{Path: path}
			if name == "liars" && peer == slow {
				way.To = relay.NewDuplex(1)
			} else if name == "liars" && peer == silent {
				way.Callee = new(relay.End)
				way.Callee.SetDelay(time.Hour)
			}
			return way
		})
		if name == "liars" {
			ok(t, rogue.Tell(c.Members[liar].Folder, workload.Mislead))
		}
		awaitLog := func(words string, before int) {
			c.await(func() error { return atLeast(before+1, timesInLog(victim, words), "lines say "+words) })
		}
		fetches, ups, wholes := timesInLog(victim, "fetching the ledger and"), timesInLog(victim, "member is up"), timesInLog(victim, "member is fully replicated")
		stop, began := c.keepScoring(k, &sent), time.Now()
		c.restart(victim)
		awaitLog("fetching the ledger and", fetches)
		joined := time.Since(began)
		if name == "restart" {
			for held := 0; held < *returnedScores/2; time.Sleep(200 * time.Millisecond) {
				entries, _ := os.ReadDir(filepath.Join(victim.Data(), "evidence")) // there is none at first
				held = len(entries)
			}
			victim.Kill()
			c.restart(victim)
		}
		awaitLog("member is up", ups)
		took, cpu, all := time.Since(began), cpuSecondsOf(victim), stored(victim)
		awaitLog("member is fully replicated", wholes)
		whole, peak, inTheEnd, waits := time.Since(began), peakMemoryOf(victim), stored(victim), stop()
		ok(t, rogue.Tell(c.Members[liar].Folder, ""))
		rate := float64(all) / took.Seconds()
		t.Logf("%s: %.2f GB in %.1f s is %.0f MB/s, or %.0f%% of the slower of its line's %.0f and its disk's %.0f; joined after %.1f s, and whole with %.2f GB after %.1f; %.1f CPU-s since its last start, and at most %s; %d scores meanwhile, in a median of %v and at most %v",
			name, float64(all)/1e9, took.Seconds(), rate/1e6, 100*rate/min(line, disk), line/1e6, disk/1e6, joined.Seconds(), float64(inTheEnd)/1e9, whole.Seconds(), cpu, peak, len(waits), waits[len(waits)/2], waits[len(waits)-1])
		victim.Kill()
		c.checkSameReports(victim, source)
	}
	if timesInLog(victim, "going on without them") > 0 {
		t.Error("it voted without some recent blobs, so the times are too short")
	}
}

// checkSameReports reads all of a stopped member's packs, and sees that each of the made-up ones has just the blobs of a source's.
func (c *cluster) checkSameReports(n, source *local.Node) {
	own, theirs := lt.Must(packs.Open(filepath.Join(n.Data(), "evidence"))), lt.Must(packs.Open(filepath.Join(source.Data(), "evidence")))
	defer own.Close()
	defer theirs.Close()
	compare := func(a, b packs.Hash) int { return bytes.Compare(a[:], b[:]) }
	for _, id := range lt.Must(theirs.Packs()) {
		want, got := lt.Must(theirs.Index(id)), lt.Must(own.Index(id))
		if len(want) > agedHospitals && !slices.Equal(slices.SortedFunc(slices.Values(want), compare), slices.SortedFunc(slices.Values(got), compare)) {
			c.t.Fatalf("it has %d blobs of tally %x, and a source has %d", len(got), id, len(want))
		}
	}
}
