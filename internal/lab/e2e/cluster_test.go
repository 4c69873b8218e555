package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

const (
	// patience only ends a test that hangs. A sound one needs a fraction of it on a busy machine.
	patience = 5 * time.Minute
	// watchFor is how long a test looks for something that must not happen.
	watchFor = 3 * time.Second
)

// room limits how many consortia run at once. One mostly waits, and keeps about one core busy.
var room = make(chan struct{}, max(runtime.NumCPU()/2, 2))

func takeRoom(t *testing.T) {
	t.Parallel()
	room <- struct{}{}
	t.Cleanup(func() { <-room })
	ledgertest.AvoidMidnight(patience)
}

// setup describes a consortium.
type setup struct {
	members int // 4 unless set
	teams   int // 3 unless set
	tasks   []*task
	// These are for challenges that are no task.
	challenges []local.Challenge
	hospitals  int
	race       bool
	configure  func(c *local.Consortium, index int, cfg *member.Config) error
	mayStop    bool          // the test reads Crashes itself
	patience   time.Duration // if not the usual
	memoryMiB  heap.Bound    // of each node, if not the least
}

// cluster is one test's consortium. Its methods fail that test.
type cluster struct {
	*local.Consortium
	t *testing.T
	// ctx ends when a node crashes, or patience runs out.
	ctx context.Context
	// program is what run uses, if not this build.
	program string
	// team, if set, makes every submission.
	team *local.Team
}

// start returns a consortium whose challenges are open.
func start(t *testing.T, s setup) *cluster {
	t.Helper()
	c := layOut(t, s)
	ok(t, c.Up(c.ctx, nil))
	return c
}

// startWith is start with only the first few hospitals. The others are admitted.
func startWith(t *testing.T, s setup, hospitals int) *cluster {
	t.Helper()
	c := layOut(t, s)
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.enrolUpTo(hospitals)
	ok(t, c.Invite(c.ctx))
	ok(t, c.Open(c.ctx))
	return c
}

// enrolUpTo starts the first n hospitals, and waits until they have enrolled.
func (c *cluster) enrolUpTo(n int) {
	c.t.Helper()
	all := c.Hospitals
	defer func() { c.Hospitals = all }()
	c.Hospitals = all[:n]
	ok(c.t, c.StartHospitals(c.ctx))
}

func layOut(t *testing.T, s setup) *cluster {
	t.Helper()
	takeRoom(t)
	binary, err := plainBinary()
	if s.race {
		binary, err = raceBinary()
	}
	ok(t, err)
	plan := local.Plan{Members: cmp.Or(s.members, 4), Teams: local.Names("team", cmp.Or(s.teams, 3)), Challenges: s.challenges, ConfigureMember: s.configure}
	plan.MemoryMiB = cmp.Or(s.memoryMiB, heap.LeastBound)
	hospitals := s.hospitals
	for _, k := range s.tasks {
		plan.Challenges, hospitals = append(plan.Challenges, k.plan()), max(hospitals, len(k.sets))
	}
	plan.Hospitals = local.Names("hospital", hospitals)
	dir, err := os.MkdirTemp("", "tallyboard-e2e-")
	ok(t, err)
	consortium, err := local.LayOut(dir, binary, plan)
	ok(t, err)
	return clusterOf(t, consortium, s)
}

// clusterOf fails the test if a node crashes, and removes the consortium's folder unless it has failed.
func clusterOf(t *testing.T, consortium *local.Consortium, s setup) *cluster {
	ctx, end := context.WithCancelCause(context.Background())
	patience, crashes := cmp.Or(s.patience, patience), consortium.Crashes()
	if s.mayStop {
		crashes = nil
	}
	timer := time.AfterFunc(patience, func() { end(fmt.Errorf("the test has run for %v", patience)) })
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		select {
		case crash := <-crashes:
			t.Error(crash)
			end(crash)
		case <-ctx.Done():
		}
	}()
	c := &cluster{Consortium: consortium, t: t, ctx: ctx}
	t.Cleanup(func() {
		timer.Stop()
		end(nil)
		<-watched
		c.Close()
		c.readLogs()
	})
	return c
}

var disaster = regexp.MustCompile(`WARNING: DATA RACE|panic[: ]|fatal error:|CONSENSUS FAILURE`)

func (c *cluster) readLogs() {
	for _, n := range c.nodes() {
		log, _ := os.ReadFile(n.Log()) // a node that never started has none
		if at := disaster.FindIndex(log); at != nil {
			c.t.Errorf("in the log of %s:\n%.5000s", n.Name, log[at[0]:])
		}
	}
	if !c.t.Failed() {
		os.RemoveAll(c.Dir)
		return
	}
	for _, n := range c.nodes() {
		c.t.Logf("%s ends:\n%s", n.Log(), n.LogTail())
	}
}

func (c *cluster) nodes() []*local.Node { return slices.Concat(c.Members, c.Hospitals) }

func (c *cluster) restart(nodes ...*local.Node) {
	c.t.Helper()
	for _, n := range nodes {
		ok(c.t, n.Start())
	}
}

func each(nodes []*local.Node, do func(*local.Node)) {
	for _, n := range nodes {
		do(n)
	}
}

// await returns once try succeeds.
func (c *cluster) await(try func() error) {
	c.t.Helper()
	for {
		err := try()
		if err == nil {
			return
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-c.ctx.Done():
			c.t.Fatalf("%v, and still: %v", context.Cause(c.ctx), err)
		}
	}
}

func (c *cluster) keyOf(n *local.Node) *identity.Key {
	key, err := identity.ReadKey(n.Key())
	ok(c.t, err)
	return key
}

// door is one member's API, with no client in front to fail over or to hide a wrong answer.
type door struct {
	wireconnect.PublicServiceClient
	hospital wireconnect.HospitalServiceClient
	peer     wireconnect.PeerServiceClient
	link     *link.Link
}

// deliver sends one report on a stream of its own, and returns the member's verdict.
func (d door) deliver(ctx context.Context, report []byte) error {
	return d.request(ctx, &wire.Request{Is: &wire.Request_Report{Report: report}})
}

func followRequest() *wire.Request {
	return &wire.Request{Is: &wire.Request_Follow{Follow: new(wire.Follow)}}
}

// request is deliver for anything that a hospital can ask of a member.
func (d door) request(ctx context.Context, request *wire.Request) error {
	stream, err := d.link.Open(ctx, link.RequestsStream)
	if err != nil {
		return err
	}
	defer stream.Close()
	answers := new(wire.Answers)
	err = stream.Send(request)
	for err == nil && len(answers.Answers) == 0 {
		err = stream.Receive(answers)
	}
	if err != nil {
		return err
	}
	return link.ErrorOf(answers.Answers[0].Failure)
}

// doors returns every member's door, for the holder of a key or, with nil, for a stranger.
func (c *cluster) doors(key *identity.Key) (doors []door) {
	for _, card := range c.Trust.Genesis.Members {
		l, err := link.Dial(key, card, link.Routes{})
		ok(c.t, err)
		c.t.Cleanup(l.CloseIdleConnections)
		doors = append(doors, door{
			wireconnect.NewPublicServiceClient(l, l.URL),
			wireconnect.NewHospitalServiceClient(l, l.URL),
			wireconnect.NewPeerServiceClient(l, l.URL),
			l,
		})
	}
	return doors
}

// run runs the binary as a user would, and returns all that it printed.
func (c *cluster) run(args ...string) (output string, exitCode int) {
	c.t.Helper()
	binary, _ := plainBinary()
	binary = cmp.Or(c.program, binary)
	home := filepath.Join(c.Dir, "home")
	cmd := exec.CommandContext(c.ctx, binary, args...)
	cmd.Dir, cmd.Env = c.Dir, []string{"HOME=" + home}
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || !cmd.ProcessState.Exited() || disaster.Match(out) {
		c.t.Fatalf("tallyboard %q: %v\n%s", args, err, out)
	}
	return string(out), cmd.ProcessState.ExitCode()
}

// write saves a file in the consortium's folder, and returns its path.
func (c *cluster) write(name string, data []byte) string {
	path := filepath.Join(c.Dir, name)
	ok(c.t, os.WriteFile(path, data, 0o600))
	return path
}

// newClient returns a client that remembers nothing.
func (c *cluster) newClient() *client.Client {
	fresh, err := client.New(c.Trust, nil, link.Routes{})
	ok(c.t, err)
	c.t.Cleanup(fresh.Close)
	return fresh
}
