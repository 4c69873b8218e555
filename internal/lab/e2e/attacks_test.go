package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A busy machine can double a wait with no help from an attack, so the usual run does not judge that. Run make test-attacks on an idle one after a
// change to a member's limits. The gain was not measured. See journal/2027-01-04-crowds.md.
var timedScores = flag.Int("timed-scores", 0, "time so many scores before and during each attack, and fail if the median doubles")

const (
	heldRequest = 1900 << 10
	memberLimit = 1 << 30
)

// The organiser of one challenge invites 120 teams. Each holds a request on every member, with none of it
// sent or all but its last byte. It invites the honest team too.
func TestMadeUpTeamsCannotStopAnotherChallenge(t *testing.T) {
	for name, sent := range map[string]int{"unsent": 0, "unfinished": heldRequest - 1} {
		t.Run(name, func(t *testing.T) {
			k, other := newTask("sepsis", 5), newTask("other", 5)
			c := start(t, setup{tasks: []*task{other, k}})
			keys := c.inviteMadeUpTeams(other)
			c.underAttack(k, c.Teams[0].Key, func(a *attack) {
				for _, card := range c.Trust.Genesis.Members {
					for _, key := range keys {
						a.hold(a.dial(key, card, nil), sent)
					}
				}
			})
		})
	}
}

func (c *cluster) inviteMadeUpTeams(k *task) []*identity.Key {
	keys := make([]*identity.Key, 120)
	var invitations errgroup.Group
	for i := range keys {
		keys[i] = identity.NewKey()
		invitations.Go(func() error {
			return c.Client.Invite(c.ctx, k.file.Name, keys[i].TeamCard(fmt.Sprint("made-up-", i)))
		})
	}
	ok(c.t, invitations.Wait())
	return keys
}

// Each of 840 links says that it has seen a block from the future, so that the member waits and does not read its request.
func TestRequestsThatWaitUnreadTakeNoMoreThanTheirShare(t *testing.T) {
	for _, attacker := range []string{"made-up teams", "a hospital"} {
		t.Run(attacker, func(t *testing.T) {
			k, other := newTask("sepsis", 5), newTask("other", 6)
			c := start(t, setup{tasks: []*task{other, k}})
			keys := []*identity.Key{c.keyOf(c.Hospitals[5])}
			if attacker == "made-up teams" {
				keys = c.inviteMadeUpTeams(other)
			}
			c.underAttack(k, c.Teams[0].Key, func(a *attack) {
				for i := range 840 {
					l := a.dial(keys[i%len(keys)], c.Trust.Genesis.Members[0], nil)
					l.Tell(func() link.Seen { return link.Seen{Height: 1 << 40, History: []byte{0}} })
					a.hold(l, heldRequest-1)
				}
			})
		})
	}
}

// Each address is in a network of its own, and the honest caller is a stranger too.
func TestAStrangerWithManyAddressesCannotKeepAReceiptFromAnother(t *testing.T) {
	for name, sent := range map[string]int{"unsent": 0, "unfinished": 200 << 10} {
		t.Run(name, func(t *testing.T) {
			k := newTask("sepsis", 5)
			c := start(t, setup{tasks: []*task{k}})
			c.underAttack(k, nil, func(a *attack) {
				for _, card := range c.Trust.Genesis.Members {
					for i := range 300 {
						a.holdOf(a.dial(nil, card, net.IPv4(127, byte(1+i%250), byte(i/250), 1)), 450<<10, sent)
					}
				}
			})
		})
	}
}

// A hospital asks one member for a large model, and a stranger for blocks and receipts. Neither reads a byte.
func TestAnswersThatAreNeverReadTakeNoMoreThanTheirShare(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	large := c.submit(padded(k.linear(1000), 7<<20))
	c.scoreOver(5, large)
	card, hospital := c.Trust.Genesis.Members[0], c.keyOf(c.Hospitals[0])
	c.underAttack(k, c.Teams[0].Key, func(a *attack) {
		a.neverRead(a.dial(hospital, card, nil), 300, wireconnect.HospitalServiceGetModelProcedure, &wire.Number{Tally: large.tally})
		for i := range 8 {
			stranger := a.dial(nil, card, net.IPv4(127, 0, 2, byte(1+i)))
			a.neverRead(stranger, 300, wireconnect.PublicServiceGetReceiptProcedure, &wire.ReceiptRequest{Submission: large.id})
			a.neverRead(stranger, 300, wireconnect.PublicServiceGetBlocksProcedure, &wire.BlocksRequest{From: 1, To: 1 << 40})
		}
	})
}

// A team sends its day's quota at once, in files of 80 kB whose circuits each have two million coefficients.
func TestLargeCircuitsTakeNoMoreThanTheirShare(t *testing.T) {
	if *timedScores == 0 {
		t.Skip("run make test-attacks")
	}
	k, other := newTask("sepsis", 5), newTask("other", 5)
	k.file.Inference, other.file.Inference = challenge.InferenceProvable, challenge.InferenceRequired
	c := start(t, setup{tasks: []*task{other, k}, patience: 10 * time.Minute})
	attacker, hostile := c.newClient(), make(chan *client.Status, ledger.DailyQuota)
	c.underAttack(k, c.Teams[0].Key, func(*attack) {
		for i := range ledger.DailyQuota {
			go func() {
				status, err := attacker.Submit(c.ctx, c.Teams[1].Key, other.file.Name, modeltest.ManyUnits(len(other.file.Features), 128, 118-i), "")
				if wire.ReasonOf(err) == wire.Reason_REASON_BAD_MODEL {
					t.Error(err)
				}
				hostile <- status
			}()
		}
		<-hostile // so that hospitals are proving while members compile the rest
	})
	// Members hold the most while they check those proofs.
	for range 3 {
		if status := <-hostile; status != nil {
			_, err := attacker.WaitPublished(c.ctx, status.ID, nil)
			ok(t, err)
		}
	}
	t.Logf("a member's peak was %d MiB once three were scored", c.checkMembersMemory()>>20)
}

// padded returns the same model in a file that is larger by a constant which it never uses.
func padded(m *model, size int) *model { return paddedWith(m, make([]float32, size/4)) }

func paddedWith(m *model, values []float32) *model {
	file := new(onnx.Model)
	if err := proto.Unmarshal(m.file, file); err != nil {
		panic(err)
	}
	padding := onnx.NewTensor(values, len(values))
	padding.Name = "padding"
	file.Graph.Initializer = append(file.Graph.Initializer, padding)
	return &model{m.task, file.Bytes(), m.predict}
}

// An attack is some callers that each keep one request under way, and send it again a moment after it ends.
type attack struct {
	*flood
	callers, begun atomic.Int64
}

// underAttack starts an attack, and has an honest caller get scores and receipts while it lasts.
// The caller shows the members its key, or with nil is a stranger to them.
func (c *cluster) underAttack(k *task, caller *identity.Key, launch func(*attack)) {
	models := k.linears(0, 2*max(*timedScores, 2))
	before := c.medianWait(caller, models[:len(models)/2])

	a := &attack{flood: c.newFlood()}
	launch(a)
	c.await(func() error { return atLeast(int(a.callers.Load()), int(a.begun.Load()), "attackers have begun") })
	time.Sleep(watchFor) // for their requests to pile up
	during := c.medianWait(caller, models[len(models)/2:])

	c.t.Logf("the median wait was %v before and %v during the attack; a member's peak was %d MiB", before, during, c.checkMembersMemory()>>20)
	if *timedScores > 0 && during > 2*before {
		c.t.Errorf("the median wait went from %v to %v", before, during)
	}
}

// checkMembersMemory returns the most that any member has held.
func (c *cluster) checkMembersMemory() (peak int) {
	for _, n := range c.Members {
		peak = max(peak, c.peakOf(n)<<20)
	}
	if peak >= memberLimit {
		c.t.Errorf("a member reached %d MiB", peak>>20)
	}
	return peak
}

// medianWait scores models one after another, each through a new client, as the command line would.
func (c *cluster) medianWait(caller *identity.Key, models []*model) time.Duration {
	admin := c.Client
	defer func() { c.Client = admin }()
	var waits []time.Duration
	for _, m := range models {
		honest, err := client.New(c.Trust, caller, link.Routes{})
		ok(c.t, err)
		c.Client = honest
		began := time.Now()
		c.scoreOver(5, c.submit(m))
		waits = append(waits, time.Since(began).Round(time.Millisecond))
		honest.Close()
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

// dial returns a link that takes only the first bytes of an answer, from a given address unless that is nil.
func (a *attack) dial(key *identity.Key, member *wire.Card, from net.IP) *link.Link {
	l, err := link.Dial(key, member, link.Routes{})
	ok(a.c.t, err)
	transport := l.Transport.(*http.Transport)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
	if from != nil {
		transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext
	}
	a.c.t.Cleanup(l.CloseIdleConnections)
	return l
}

func (a *attack) start(call func(context.Context) error) {
	a.callers.Add(1)
	first := true
	a.add("attack", 1, func(ctx context.Context, _ int) error {
		if first {
			first = false
			a.begun.Add(1)
		}
		err := call(ctx)
		// The attack runs on the members' own cores, and could starve them with no help from a bug.
		wait.For(ctx, time.Second+rand.N(2*time.Second))
		return err
	})
}

func (a *attack) hold(l *link.Link, sent int) { a.holdOf(l, heldRequest, sent) }

var zeros = make([]byte, heldRequest)

// holdOf announces a submission of some size, and sends only so much of it.
func (a *attack) holdOf(l *link.Link, size int64, sent int) {
	a.start(func(ctx context.Context) error { return sendPart(ctx, l, size, zeros[:sent]) })
}

// neverRead keeps so many calls under way on one link, and reads none of their answers.
func (a *attack) neverRead(l *link.Link, calls int, procedure string, request proto.Message) {
	for range calls {
		a.start(func(ctx context.Context) error {
			call, err := http.NewRequestWithContext(ctx, http.MethodPost, l.URL+procedure, bytes.NewReader(wire.Encode(request)))
			if err != nil {
				return err
			}
			call.Header.Set("Content-Type", "application/proto")
			response, err := l.Do(call)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode == http.StatusOK {
				wait.For(ctx, 8*time.Second) // less than a member would wait
			}
			return nil
		})
	}
}
