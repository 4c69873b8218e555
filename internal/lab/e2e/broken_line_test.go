package e2e

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A brokenLine carries all of a team's connections. Whenever so many more bytes have passed one way, it ends them, and takes no other for a while.
// What is then on its way is lost, but has been counted.
type brokenLine struct {
	trustFile        string // that leads through it
	every            int64
	outage           time.Duration
	up, down, breaks atomic.Int64

	mu     sync.Mutex
	conns  []net.Conn
	mended time.Time
}

func (c *cluster) brokenLine(mbit float64, every int, outage time.Duration) *brokenLine {
	l, routes, trust := &brokenLine{every: int64(every), outage: outage}, c.behind(mbit), lt.Must(os.ReadFile(c.TrustFile()))
	for _, m := range c.Trust.Genesis.Members {
		listener := lt.Must(net.Listen("tcp", "127.0.0.1:0"))
		c.t.Cleanup(func() { listener.Close() })
		trust = bytes.Replace(trust, []byte(`"`+m.ApiAddress+`"`), []byte(`"`+listener.Addr().String()+`"`), 1)
		go func() {
			for team, err := listener.Accept(); err == nil; team, err = listener.Accept() {
				l.join(team, routes.API[m.Name])
			}
		}()
	}
	l.trustFile = c.write("far-trust.json", trust)
	return l
}

func (l *brokenLine) join(team net.Conn, address string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.mended) {
		team.Close()
		return
	}
	member, err := net.Dial("tcp", address)
	if err != nil {
		team.Close()
		return
	}
	l.conns = append(l.conns, team, member)
	go l.carry(member, team, &l.up)
	go l.carry(team, member, &l.down)
}

func (l *brokenLine) carry(to, from net.Conn, carried *atomic.Int64) {
	defer to.Close()
	for buffer := make([]byte, 4<<10); ; {
		n, err := io.ReadAtLeast(from, buffer, 1)
		if err != nil {
			return
		}
		if total := carried.Add(int64(n)); total/l.every > (total-int64(n))/l.every {
			l.fail()
		}
		to.Write(buffer[:n])
	}
}

func (l *brokenLine) fail() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		conn.(*net.TCPConn).SetLinger(0)
		conn.Close()
	}
	l.conns, l.mended = nil, time.Now().Add(l.outage)
	l.breaks.Add(1)
}

func (l *brokenLine) judge(t *testing.T, what string, carried *atomic.Int64, needed int) {
	t.Helper()
	copies := float64(carried.Load()) / float64(needed)
	t.Logf("%s: %.2f times its %d bytes, through %d breaks", what, copies, needed, l.breaks.Load())
	if copies > 1.3 || l.breaks.Load() == 0 {
		t.Fail()
	}
}

func (c *cluster) teamBehind(l *brokenLine) *tallyboard.Team {
	team := lt.Must(tallyboard.NewTeam(lt.Must(tallyboard.ReadTrust(l.trustFile)), c.Teams[0].KeyFile))
	c.t.Cleanup(team.Close)
	return team
}

// paddedWithNoise is padded for a test that counts bytes, none of which may shrink.
func paddedWithNoise(m *model, size int) *model {
	const highestOfExponent = 1 << 30
	values := make([]float32, size/4)
	for i := range values {
		bits := rand.Uint32()
		if bits>>23&0xff == 0xff { // which is no number
			bits &^= highestOfExponent
		}
		values[i] = math.Float32frombits(bits)
	}
	return paddedWith(m, values)
}

// No connection lasts for a third of a model.
func TestAModelCrossesABreakingLineAboutOnce(t *testing.T) {
	k := newTask("sepsis", 5)
	k.file.MaxModelBytes, k.file.Inference = 40<<20, challenge.InferenceProvable
	c := start(t, setup{tasks: []*task{k}})
	for i, size := range []int{4 << 20, 24 << 20} {
		m := paddedWithNoise(unprovable(t, k.linear(i)), size)
		l := c.brokenLine(float64(size>>20), size*3/10, 3*time.Second)
		team := c.teamBehind(l)
		saved := lt.Must(team.Submit(c.ctx, tallyboard.Entry{Challenge: "sepsis", Model: m.file, Risks: []float32{0.1, 0.5, 0.9}, Force: true}))
		l.judge(t, "the package's model", &l.up, size)
		lt.Must(team.Wait(c.ctx, saved.ID))
	}

	// The command goes on with what another program has begun.
	m := paddedWithNoise(unprovable(t, k.linear(2)), 12<<20)
	l := c.brokenLine(16, len(m.file)*6/10, time.Second)
	ctx, giveUp := context.WithCancel(c.ctx)
	go func() {
		defer giveUp()
		for l.breaks.Load() == 0 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	if _, err := c.teamBehind(l).Submit(ctx, tallyboard.Entry{Challenge: "sepsis", Model: m.file, Risks: []float32{0.1, 0.5, 0.9}, Force: true}); err == nil {
		t.Fatal("it was saved before the break")
	}
	if out, code := c.run("submit", c.write("large.onnx", m.file), "--force", "--challenge", "sepsis", "--key", c.Teams[0].KeyFile, "--trust", l.trustFile); code != 0 {
		t.Fatal(out)
	}
	l.judge(t, "the command's model", &l.up, len(m.file))
}

func TestAModelThatShrinksCrossesANarrowLineCompressed(t *testing.T) {
	k := newTask("sepsis", 5)
	k.file.Inference = challenge.InferenceProvable
	c := start(t, setup{tasks: []*task{k}})
	m, l := padded(unprovable(t, k.linear(1)), 12<<20), c.brokenLine(2, math.MaxInt, 0)
	team := c.teamBehind(l)
	saved := lt.Must(team.Submit(c.ctx, tallyboard.Entry{Challenge: "sepsis", Model: m.file, Risks: []float32{0.1, 0.5, 0.9}, Force: true}))
	if sent := int(l.up.Load()); sent > len(m.file)/4 {
		t.Errorf("%d bytes were sent of %d", sent, len(m.file))
	}
	lt.Must(team.Wait(c.ctx, saved.ID))
}

// The line takes as long over this receipt as 2 Mbit/s does over one of 40 hospitals.
func TestAReceiptCrossesABreakingLineAboutOnce(t *testing.T) {
	const seconds = 8
	k := newTask("sepsis", 15).withDefaults()
	c := start(t, setup{tasks: []*task{k}})
	published := c.submit(k.linear(1))
	size := len(c.score(published).Data)

	l := c.brokenLine(float64(size)*8/1e6/seconds, size*4/10, time.Second)
	if out, code := c.run("receipt", "1", "--trust", l.trustFile); code != 0 {
		t.Fatal(out)
	}
	l.judge(t, "the command's receipt", &l.down, size)

	l = c.brokenLine(float64(size)*8/1e6/seconds, size*4/10, time.Second)
	lt.Must(c.teamBehind(l).Wait(c.ctx, hex.EncodeToString(c.submit(k.linear(2)).id)))
	l.judge(t, "the receipt that the package waits for", &l.down, size)
}

// Five hospitals are one cell, so nothing is sealed while one is paused.
func TestAWaitingTeamHasTheOtherReportsBeforeTheSeal(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults()
	c := start(t, setup{tasks: []*task{k}})
	reports := lt.Must(wire.Decode[wire.Receipt](c.score(c.submit(k.linear(1))).Data)).Reports
	others := int64(len(slices.Concat(reports[1:]...)))
	c.Hospitals[0].Pause()
	saved := c.submit(k.linear(2))
	for _, d := range c.doors(nil) {
		c.await(func() error {
			_, err := d.GetVouched(c.ctx, &wire.EarlyRequest{Tally: saved.tally, Held: 3})
			return err
		})
	}
	l, waited := c.brokenLine(0, math.MaxInt, 0), make(chan error)
	team := c.teamBehind(l)
	go func() {
		_, err := team.Wait(c.ctx, hex.EncodeToString(saved.id))
		waited <- err
	}()
	c.await(func() error {
		if l.down.Load() < others {
			return fmt.Errorf("the team has %d bytes of %d", l.down.Load(), others)
		}
		return nil
	})
	c.Hospitals[0].Resume()
	ok(t, <-waited)
	t.Logf("%d bytes came in all, and the early reports have %d", l.down.Load(), others)
	if l.down.Load() > 2*others+int64(len(reports[0])) {
		t.Error("they came twice")
	}
}
