package link

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

// A paced thing is a call's frame or a read, with how many of those a group is allowed in a second and at once.
type paced struct {
	await             func(*conn)
	perSecond, atOnce int
}

const readBytes = 32 << 10

var (
	calls = paced{func(c *conn) { (&framedConn{own: c}).await(http2.FrameHeaders) }, frameRate / costlyFrame, frameBurst / costlyFrame}
	reads = paced{func(c *conn) { c.awaitBytes(c.pacing.Load(), readBytes) }, groupRate / readBytes, groupRate / readBytes}
)

// A caller has its pacing and its address.
type caller struct {
	Pacing
	origin string
}

func teamOf(challenge, team int) caller {
	return caller{Pacing: Pacing{Party: fmt.Sprint("team ", team, " of ", challenge), Group: fmt.Sprint("challenge ", challenge), Class: "teams"}}
}

const floodingConns = 600

// flood has each of the flooders' connections go on as soon as it may, for a simulated second. It returns how often they did, and another caller's longest wait.
func (p paced) flood(t *testing.T, flooders []caller, other caller) (taken int, longest time.Duration) {
	l := fakeListening()
	connect := func(as caller) *conn {
		c := &conn{from: l, origin: as.origin}
		c.pacing.Store(&as.Pacing)
		return c
	}
	var count atomic.Int64
	synctest.Test(t, func(*testing.T) {
		var flood sync.WaitGroup
		end := time.Now().Add(time.Second)
		for i := range floodingConns {
			flood.Go(func() {
				for c := connect(flooders[i%len(flooders)]); time.Now().Before(end); count.Add(1) {
					p.await(c)
				}
			})
		}
		for c := connect(other); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			p.await(c)
			longest = max(longest, time.Since(began))
		}
		flood.Wait()
	})
	return int(count.Load()), longest
}

// R22 and F684.
func TestAFloodTakesItsRatesAndDelaysAnotherCallerByAFewTurns(t *testing.T) {
	teams := func(challenges, each int) (all []caller) {
		for i := range challenges * each {
			all = append(all, teamOf(i%challenges, 1+i))
		}
		return all
	}
	stranger := func(origin string) caller { return caller{Pacing{Party: Strangers}, origin} }
	for name, c := range map[string]struct {
		paced
		flooders []caller
		other    caller
		groups   float64 // whose rates they get
	}{
		"one team's calls":             {calls, teams(1, 1), teamOf(0, 0), 0.5},
		"two teams' calls":             {calls, teams(1, 2), teamOf(0, 0), 1},
		"three teams' calls":           {calls, teams(1, 3), teamOf(0, 0), 1},
		"four teams' reads":            {reads, teams(1, 4), teamOf(0, 0), 1},
		"three addresses' calls":       {calls, []caller{stranger("a"), stranger("b"), stranger("c")}, stranger("d"), 1},
		"calls in four challenges":     {calls, teams(4, 3), teamOf(4, 0), groupsInAClass},
		"reads in four challenges":     {reads, teams(4, 4), teamOf(4, 0), groupsInAClass},
		"calls in its own, among four": {calls, teams(4, 3), teamOf(0, 0), groupsInAClass},
		"one member's reads":           {reads, []caller{{Pacing: Pacing{Group: "member"}}}, teamOf(0, 0), 1},
	} {
		taken, longest := c.flood(t, c.flooders, c.other)
		if allowed := int(c.groups * float64(c.perSecond+c.atOnce)); taken < allowed*9/10 || taken > allowed+floodingConns {
			t.Errorf("%s: they get %d, where the rates allow %d", name, taken, allowed)
		}
		if turn := time.Second / time.Duration(c.perSecond); longest > time.Duration(2*len(c.flooders)+2)*turn {
			t.Errorf("%s: another waits for %v, where a turn takes %v", name, longest, turn)
		}
	}
}
