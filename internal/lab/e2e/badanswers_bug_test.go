package e2e

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// failingWith answers every call, and ends every stream, with an error in Connect's JSON.
func failingWith(failure string) http.Handler {
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	zipper.Write([]byte(failure))
	zipper.Close()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if kind := r.Header.Get("Content-Type"); strings.HasPrefix(kind, "application/connect+") {
			end := `{"error":` + failure + `}`
			w.Header().Set("Content-Type", kind)
			w.Write(append(binary.BigEndian.AppendUint32([]byte{2}, uint32(len(end))), end...))
			return
		}
		body := []byte(failure)
		if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			w.Header().Set("Content-Encoding", "gzip")
			body = zipped.Bytes()
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusInternalServerError)
		w.Write(body)
	})
}

// One member of four lies, which is within the bound.
func TestNoErrorFromOneMemberCrashesAHospitalOrAClient(t *testing.T) {
	if bugtest.StillOpen(t, "L7") {
		return
	}
	k := newTask("sepsis", 8)
	c := start(t, setup{tasks: []*task{k}, mayStop: true})
	c.serveAs(3, failingWith(`{"code":"internal","details":[null]}`))

	binary, _ := plainBinary()
	panics := 0
	for range 20 {
		cmd := exec.CommandContext(c.ctx, binary, "leaderboard", "--challenge", "sepsis", "--trust", "trust.json")
		cmd.Dir, cmd.Env = c.Dir, []string{"HOME=" + filepath.Join(c.Dir, "home")}
		if out, _ := cmd.CombinedOutput(); disaster.Match(out) {
			panics++
		}
	}
	if panics > 0 {
		t.Errorf("%d of 20 runs of \"tallyboard leaderboard\" panicked", panics)
	}
	for round := 1; round <= 3; round++ {
		each(c.Hospitals, (*local.Node).Stop)
		c.restart(c.Hospitals...)
		time.Sleep(5 * time.Second)
		var dead []string
		for _, n := range c.Hospitals {
			if n.PID() == 0 {
				dead = append(dead, n.Name)
			}
		}
		if len(dead) > 0 {
			t.Errorf("5 s after start %d, %d of %d hospitals have crashed: %v", round, len(dead), len(c.Hospitals), dead)
		}
	}
}

// The liar's answer is 12 MiB, and 12 kB on the wire. Members take 33 MiB, and clients and hospitals 128 MiB.
func TestNoErrorFromOneMemberExhaustsAnothersMemory(t *testing.T) {
	if bugtest.StillOpen(t, "R4") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	each(c.Hospitals, (*local.Node).Stop)
	peak := func(n *local.Node) uint64 {
		process, err := procfs.NewProc(n.PID())
		ok(t, err)
		status, err := process.NewStatus()
		ok(t, err)
		return status.VmHWM >> 20
	}
	before := peak(c.Members[0])
	c.serveAs(3, failingWith(`{"code":"internal","details":[{}`+strings.Repeat(",{}", 4<<20)+`]}`))
	// A member relays each submission to every other.
	for _, m := range k.linears(0, 3) {
		_, err := c.doors(nil)[0].Submit(c.ctx, c.request(c.Teams[0].Key, m))
		ok(t, err)
	}
	time.Sleep(20 * time.Second)
	if after := peak(c.Members[0]); after > before+256 {
		t.Errorf("three submissions took an honest member's memory from %d MiB to %d MiB", before, after)
	}
}
