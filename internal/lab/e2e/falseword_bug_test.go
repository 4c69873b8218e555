package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// parrot passes on an honest member's true answers, but says that every entry was accepted, and drops it.
// Once frozen, it repeats the answer that it last gave to each query.
type parrot struct {
	wireconnect.UnimplementedPublicServiceHandler
	honest door
	frozen atomic.Bool
	said   sync.Map
}

func (p *parrot) Read(ctx context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	query := string(wire.Encode(request.Query))
	if old, known := p.said.Load(query); known && p.frozen.Load() {
		return old.(*wire.StateProof), nil
	}
	answer, err := p.honest.Read(ctx, request)
	if err == nil {
		p.said.Store(query, answer)
	}
	return answer, err
}

func (p *parrot) Post(context.Context, *wire.Signed) (*wire.Moment, error) {
	return new(wire.Moment), nil
}

func (c *cluster) startParrot() *parrot {
	p, mux := &parrot{honest: c.doors(nil)[0]}, http.NewServeMux()
	mux.Handle(wireconnect.NewPublicServiceHandler(p))
	c.serveAs(3, mux)
	return p
}

// Two people share a team's key. One chooses the first model, the other the second, and then the first changes it back.
func TestAChoiceForTheFinalThatIsConfirmedIsOnTheLedger(t *testing.T) {
	public, blind := newTask("sepsis", 5), newTask("sepsis-final", 5)
	c := layOut(t, setup{hospitals: 5})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	public.file.Closes, public.file.Final = &challenge.Time{Time: time.Now().Add(time.Hour)}, new(true)
	c.admitFile(public.file)
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.await(func() error {
		final, err := c.Client.Final(c.ctx, "sepsis")
		ok(t, err)
		_, panel, err := c.Client.Challenge(c.ctx, "sepsis")
		ok(t, err)
		return atLeast(10, len(final.Panel.Seats)+len(panel.Seats), "sets are enrolled")
	})
	team := c.Teams[0]
	ok(t, c.Client.Invite(c.ctx, "sepsis", team.Key.TeamCard(team.Name)))
	ok(t, c.Client.Open(c.ctx, "sepsis"))
	first, second := c.submit(public.linear(1)), c.submit(public.linear(2))
	c.scoreOver(5, first, second)
	liar, home := c.startParrot(), filepath.Join(c.Dir, "home")
	choose := func(person string, s submission) (said string) {
		os.Rename(home+person, home)
		defer os.Rename(home, home+person)
		said, _ = c.run("final", "choose", fmt.Sprint(s.tally), "--key", identityfile.KeyPath(filepath.Join(c.Dir, "teams"), team.Name), "--trust", c.TrustFile())
		return strings.TrimSpace(said)
	}
	lost := 0
	const rounds = 60
	for range rounds {
		choose("one", first)
		liar.frozen.Store(false)
		for _, query := range []*wire.Query{{About: &wire.Query_Tally{Tally: first.tally}}, {About: &wire.Query_Team{Team: team.Key.Public()}}} {
			_, err := liar.Read(c.ctx, &wire.ReadRequest{Query: query})
			ok(t, err)
		}
		liar.frozen.Store(true)
		choose("other", second)
		said := choose("one", first)
		record, err := c.doors(nil)[0].Read(c.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Team{Team: team.Key.Public()}}})
		ok(t, err)
		now, err := c.view(record).Team(team.Key.Public())
		ok(t, err)
		if chosen := state.EntrantOf(now, "sepsis").GetChosen(); chosen != first.tally && strings.Contains(said, "sends submission") {
			lost++
			if lost == 1 {
				t.Errorf("the command said %q, and the ledger has submission %d", said, chosen)
			}
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d confirmed choices were never made", lost, rounds)
	}
}

// operate runs a command as a member's operator, who has a machine of their own.
func (c *cluster) operate(member int, args ...string) string {
	home, n := filepath.Join(c.Dir, "home"), c.Members[member]
	os.Rename(home+n.Name, home)
	defer os.Rename(home, home+n.Name)
	out, _ := c.run(append(args, "--config", n.Config())...)
	return strings.Join(strings.Fields(out), " ")
}

// countFalse has the first operator give a command forty times, each time as if for the first.
func (c *cluster) countFalse(falseWord string, args ...string) {
	home, wrong := filepath.Join(c.Dir, "home"+c.Members[0].Name), 0
	ok(c.t, os.CopyFS(home+"-before", os.DirFS(home)))
	for range 40 {
		ok(c.t, errors.Join(os.RemoveAll(home), os.CopyFS(home, os.DirFS(home+"-before"))))
		if out := c.operate(0, args...); strings.Contains(out, falseWord) {
			wrong++
			if wrong == 1 {
				c.t.Errorf("with one approval, %q said: %s", args, out)
			}
		}
	}
	if wrong > 0 {
		c.t.Errorf("%d of 40 runs said that", wrong)
	}
}

// A team's key is revoked, and the team is given another. Then that one is stolen.
func TestAKeyThatIsSaidToBeRevokedIsRevoked(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	liar, name := c.startParrot(), c.Teams[0].Name
	c.operate(0, "member", "revoke", "team", name)
	c.operate(1, "member", "revoke", "team", name)
	_, err := liar.Read(c.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_TeamName{TeamName: name}}})
	ok(t, err)
	liar.frozen.Store(true)
	next, card := identity.NewKey(), filepath.Join(c.Dir, "next.card")
	ok(t, identityfile.WriteCard(card, next.TeamCard(name)))
	c.operate(1, "member", "revoke", "team", name, "--successor", card)
	c.operate(2, "member", "revoke", "team", name, "--successor", card)

	c.countFalse("revoked", "member", "revoke", "team", name)
	_, err = c.Client.Submit(c.ctx, next, "sepsis", newTask("sepsis", 5).linear(0).file, "")
	ok(t, err) // which shows that the key still works
}

// The members deal fresh shares, and later want to do so again.
func TestAChangeThatIsSaidToHavePassedHasPassed(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	liar := c.startParrot()
	c.operate(0, "member", "threshold", "3")
	_, err := liar.Read(c.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}}})
	ok(t, err)
	liar.frozen.Store(true)
	c.operate(1, "member", "threshold", "3")
	c.operate(2, "member", "threshold", "3")
	c.awaitRoster(1)
	c.countFalse("passed", "member", "threshold", "3")
}

// An operator enrols the right file, then a wrong one, and then the right one again.
func TestRecordsThatAreSaidToBeEnrolledAreEnrolled(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	liar, n, right, wrong := c.startParrot(), c.Hospitals[0], k.sets[0], k.sets[1]
	cfg, err := settings.ReadConfig(n.Config())
	ok(t, err)
	enrol := func(set *records.Set) (said string) {
		ok(t, set.Save(cfg.Challenges[0].Records))
		for code := 1; code != 0; {
			said, code = c.run("hospital", "enrol", "--config", n.Config(), c.accepting(n))
		}
		return strings.Join(strings.Fields(said[strings.LastIndex(strings.TrimSpace(said), "\n")+1:]), " ")
	}
	request, lost := &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Hospital{Hospital: n.Name}}}, 0
	const rounds = 20
	for range rounds {
		enrol(right)
		_, err := liar.Read(c.ctx, request)
		ok(t, err)
		liar.frozen.Store(true)
		enrol(wrong)
		said := enrol(right)
		liar.frozen.Store(false)
		record, err := liar.honest.Read(c.ctx, request)
		ok(t, err)
		enrolment, err := c.view(record).Enrolment(form.TestPanel("sepsis"), n.Name)
		ok(t, err)
		if enrolment.Records != uint64(right.Len()) {
			lost++
			if lost == 1 {
				t.Errorf("the command said %q, and the ledger has the other file's %d records", said, enrolment.Records)
			}
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d confirmed enrolments were never made", lost, rounds)
	}
}

func TestOneMembersFalseWordFailsNoEnrolment(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 20)}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.startParrot()
	var failures []string
	for _, n := range c.Hospitals {
		if out, code := c.run("hospital", "enrol", "--config", n.Config(), c.accepting(n)); code != 0 {
			failures = append(failures, out[strings.LastIndex(strings.TrimSpace(out), "\n")+1:])
		}
	}
	if len(failures) > 0 {
		t.Errorf("%d of %d hospitals could not enrol: %s", len(failures), len(c.Hospitals), failures[0])
	}
}

// answeringWithZeros answers one call with so many bytes of gzip, which hold a thousand times as many zeros.
func answeringWithZeros(procedure string, size int) http.Handler {
	var part bytes.Buffer
	zipper, _ := gzip.NewWriterLevel(&part, gzip.BestCompression)
	zipper.Write(make([]byte, 64<<20))
	zipper.Close()
	answer := bytes.Repeat(part.Bytes(), size/part.Len())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != procedure {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/proto")
		w.Header().Set("Content-Encoding", "gzip")
		w.Write(answer)
	})
}

// Doctor gives each member eight seconds.
func TestNoAnswerFromOneMemberHoldsDoctorPastItsTimeout(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	c.serveAs(3, answeringWithZeros(wireconnect.PublicServiceReadProcedure, link.MaxResponse))
	began := time.Now()
	c.run("doctor", "--trust", c.TrustFile())
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("doctor took %v", took.Round(time.Second))
	}
}

func TestNoAnswerFromOneMemberKeepsAnothersCoresBusy(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.serveAs(3, answeringWithZeros(wireconnect.PeerServiceRelayProcedure, 32<<20))
	busy := func(n *local.Node) float64 {
		process, err := procfs.NewProc(n.PID())
		ok(t, err)
		stat, err := process.Stat()
		ok(t, err)
		return stat.CPUTime()
	}
	before := busy(c.Members[0])
	for _, m := range k.linears(0, 3) {
		_, err := c.doors(nil)[0].Submit(c.ctx, c.request(c.Teams[0].Key, m))
		ok(t, err)
	}
	began := time.Now()
	for last := before; busy(c.Members[0]) > last+0.3 || time.Since(began) < 4*time.Second; time.Sleep(2 * time.Second) {
		last = busy(c.Members[0])
	}
	if spent := busy(c.Members[0]) - before; spent > 10 {
		t.Errorf("three submissions cost an honest member %.0f s of a core, over %.0f s; a relay may take 10 s", spent, time.Since(began).Seconds())
	}
}

// dripper passes on a true snapshot, one part every nine seconds.
type dripper struct {
	wireconnect.UnimplementedRecoveryServiceHandler
	honest wireconnect.RecoveryServiceClient
	asked  atomic.Int64
	parts  atomic.Int64
}

func (d *dripper) GetSnapshot(ctx context.Context, _ *wire.Empty, to *connect.ServerStream[wire.SnapshotPart]) error {
	d.asked.Add(1)
	from, err := d.honest.GetSnapshot(ctx, new(wire.Empty))
	var parts []*wire.SnapshotPart
	for err == nil && from.Receive() {
		parts = append(parts, from.Msg())
	}
	d.parts.Store(int64(len(parts)))
	for _, part := range parts {
		if to.Send(part) != nil || !wait.For(ctx, 9*time.Second) {
			break
		}
	}
	return err
}

// Seven members bear two faults: here the liar, and one lost disk.
func TestOneMemberCannotHoldASnapshotUp(t *testing.T) {
	c := start(t, setup{members: 7, tasks: []*task{newTask("sepsis", 5)}})
	var inviting sync.WaitGroup
	for range 20 {
		inviting.Go(func() {
			for range 100 {
				key := identity.NewKey()
				c.Client.Invite(c.ctx, "sepsis", key.TeamCard(fmt.Sprintf("team-%x", key.Public()[:8])))
			}
		})
	}
	inviting.Wait()
	// A part of a snapshot is 1 MiB, so it takes a sample to make several.
	bulky, sample := proto.CloneOf(c.Challenges[0]), make([]byte, form.MaxSampleBytes)
	bulky.Name, bulky.Sample = "bulky", ledger.SampleOf("sample.csv", sample)
	c.Challenges = append(c.Challenges, bulky)
	ok(t, os.MkdirAll(filepath.Join(c.Dir, "challenges"), 0o700))
	ok(t, os.WriteFile(filepath.Join(c.Dir, "challenges", "bulky-sample.csv"), sample, 0o644)) // where Admit looks for it
	ok(t, c.Admit(c.ctx))
	ok(t, c.Client.PublishSample(c.ctx, bulky.Name, sample))
	c.grow(30)
	honest, err := link.Dial(c.keyOf(c.Members[6]), c.Trust.Genesis.Members[1], link.Routes{})
	ok(t, err)
	liar, mux := &dripper{honest: wireconnect.NewRecoveryServiceClient(honest, honest.URL)}, http.NewServeMux()
	mux.Handle(wireconnect.NewRecoveryServiceHandler(liar))
	c.serveAs(6, mux)
	// Sources are tried in a random order.
	for victim, start := c.Members[0], 1; start <= 30 && liar.asked.Load() == 0; start++ {
		began, ups := time.Now(), timesInLog(victim, "member is up")
		c.wipe(victim)
		c.await(func() error { return atLeast(ups+1, timesInLog(victim, "member is up"), "starts have ended") })
		if took := time.Since(began); took > 30*time.Second {
			t.Errorf("start %d took %v, for a snapshot of %d parts", start, took.Round(time.Second), liar.parts.Load())
		} else {
			t.Logf("start %d took %v", start, took.Round(100*time.Millisecond))
		}
	}
}
