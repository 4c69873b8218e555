package e2e

import (
	"encoding/binary"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// answeringAtLength answers one kind of call with a blob of so many bytes. If it stalls, it does so before the last.
func answeringAtLength(procedure string, size int, stalls bool) http.Handler {
	answer, mux := wire.Encode(&wire.Blob{Data: make([]byte, size)}), http.NewServeMux()
	mux.HandleFunc(procedure, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		w.Write(answer[:len(answer)-1])
		if stalls {
			<-r.Context().Done()
		}
		w.Write(answer[len(answer)-1:])
	})
	return mux
}

// The liars are the three members that a hospital with a backlog asks first for each model.
func TestThreeLiarsAnswersCannotExhaustAHospitalsMemory(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 10, tasks: []*task{k}})
	each(c.Hospitals, (*local.Node).Kill)
	victim, saved := c.Hospitals[0], c.submitAll(k.linears(0, 32)...)
	liar := answeringAtLength(wireconnect.HospitalServiceGetModelProcedure, 32<<20, true)
	for i := range 3 {
		c.serveAs((int(binary.BigEndian.Uint16(c.keyOf(victim).Public()))+i)%len(c.Members), nearest(liar))
	}
	for _, n := range c.Hospitals {
		ok(t, n.Start())
	}
	c.scoreOver(5, saved...)
	peak := c.peakMiBOf(victim)
	t.Logf("the hospital reached %d MiB", peak)
	if peak >= 1<<10 {
		t.Fail()
	}
}

// nearest also answers a hospital's pings, as a member must that wants to be asked first.
func nearest(liar http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != link.RequestsStream {
			liar.ServeHTTP(w, r)
			return
		}
		if stream, err := link.Accept(w, r, wire.MaxReportBytes, nil); err == nil {
			defer stream.Close()
			for stream.Receive(new(wire.Request)) == nil {
			}
		}
	})
}

// The honest members are slow, so the command asks all three liars, again and again.
func TestThreeLiarsAnswersCannotExhaustACommandsMemory(t *testing.T) {
	c := start(t, setup{members: 10, tasks: []*task{newTask("sepsis", 5)}})
	liar := answeringAtLength(wireconnect.PublicServiceReadProcedure, link.MaxResponse-16, false)
	for i := range 3 {
		c.serveAs(i, liar)
	}
	each(c.Members[3:], (*local.Node).Pause)
	binary, _ := plainBinary()
	cmd := exec.CommandContext(c.ctx, binary, "consortium", "show", "--trust", c.TrustFile(), "--timeout", "0")
	cmd.Env = []string{"HOME=" + filepath.Join(c.Dir, "home")}
	ok(t, cmd.Start())
	time.Sleep(15 * time.Second)
	process, err := procfs.NewProc(cmd.Process.Pid)
	ok(t, err)
	status, err := process.NewStatus()
	ok(t, err)
	each(c.Members[3:], (*local.Node).Resume)
	ok(t, cmd.Wait())
	peak := status.VmHWM >> 20
	t.Logf("the command reached %d MiB", peak)
	if peak >= 1<<10 {
		t.Fail()
	}
}
