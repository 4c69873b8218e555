package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"filippo.io/edwards25519"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// resigner is the last of the members. It tells the truth about each handover, but puts a signature of its
// own on it that the ledger's copy does not have. That copy is as valid as the ledger's.
type resigner struct {
	c    *cluster
	id   uint32
	key  *identity.Key
	own  door
	lies atomic.Bool
	stop context.CancelFunc
}

func (c *cluster) startResigner() *resigner {
	id := len(c.Members) - 1
	n := c.Members[id]
	r := &resigner{c: c, id: uint32(id), key: c.keyOf(n), own: c.doors(nil)[id]}
	n.Stop()
	cfg, err := member.ReadConfig(n.Config())
	ok(c.t, err)
	ctx, cancel := context.WithCancel(c.ctx)
	stopped := make(chan struct{})
	r.stop = func() { cancel(); <-stopped }
	go func() {
		defer close(stopped)
		member.Run(ctx, cfg, slog.New(slog.DiscardHandler), member.WithInterceptors(r))
	}()
	c.t.Cleanup(r.stop)
	c.await(func() error {
		_, err := r.own.GetBoard(c.ctx, &wire.BoardRequest{Challenge: "sepsis"})
		return err
	})
	return r
}

// signOtherwise makes a good Ed25519 signature with another nonce than the usual.
func signOtherwise(key ed25519.PrivateKey, message []byte) []byte {
	scalarOf := func(parts ...[]byte) *edwards25519.Scalar {
		sum := sha512.Sum512(slices.Concat(parts...))
		s, _ := new(edwards25519.Scalar).SetUniformBytes(sum[:])
		return s
	}
	expanded := sha512.Sum512(key.Seed())
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32])
	nonce := scalarOf([]byte("another"), expanded[32:], message)
	point := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	return append(point, new(edwards25519.Scalar).MultiplyAdd(scalarOf(point, key[32:], message), secret, nonce).Bytes()...)
}

// resigned takes out the last signature of each handover, which is this member's if any is, and puts in a new one.
func (r *resigner) resigned(handovers []*wire.Handover) (others []*wire.Handover) {
	for _, h := range handovers {
		h = proto.CloneOf(h)
		signature := signOtherwise(r.key.Signer(), identity.HandoverDigest(r.c.Trust.ID, h.Change))
		h.Endorsements[len(h.Endorsements)-1] = &wire.Endorsement{Member: r.id, Signature: signature}
		others = append(others, h)
	}
	return others
}

func (r *resigner) proof(w *wire.StateProof) *wire.StateProof {
	w = proto.CloneOf(w)
	w.Certificate.Handovers = r.resigned(w.Certificate.Handovers)
	return w
}

func (r *resigner) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil || request.Spec().IsClient || !r.lies.Load() {
			return response, err
		}
		switch answer := response.Any().(type) {
		case *wire.StateProof:
			return connect.NewResponse(r.proof(answer)), nil
		case *wire.BoardPage:
			answer.StateProof = r.proof(answer.StateProof)
		case *wire.LastVotes:
			answer.Handovers = r.resigned(answer.Handovers)
		}
		return response, nil
	}
}

func (r *resigner) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler gives a hospital its true record ten times a second, where an honest member takes five seconds.
func (r *resigner) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		if stream.Spec().Procedure != wireconnect.HospitalServiceDutiesProcedure {
			return next(ctx, stream)
		}
		for _, n := range r.c.Hospitals {
			for slices.Equal(r.c.keyOf(n).Public(), link.Caller(ctx)) && wait.For(ctx, 100*time.Millisecond) {
				if w, err := r.own.Read(ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Hospital{Hospital: n.Name}}}); err == nil {
					stream.Send(&wire.Assignment{StateProof: r.proof(w)})
				}
			}
		}
		return nil
	}
}

func TestOneMemberCannotLockAClientOutAfterAHandover(t *testing.T) {
	if bugtest.StillOpen(t, "L6") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	ok(t, c.Change(c.ctx, &wire.Change{Threshold: 2}))
	s := c.submit(k.linear(0))
	c.write("true.receipt", c.score(s).Data)
	liar := c.startResigner()
	liar.lies.Store(true)

	// Twenty people each run one command. Then the liar is gone, and the three honest members are up.
	const people = 20
	home := filepath.Join(c.Dir, "home")
	for i := range people {
		c.succeed("sepsis", "leaderboard", "--challenge", "sepsis", "--trust", c.TrustFile())
		ok(t, os.Rename(home, fmt.Sprint(home, i)))
	}
	liar.stop()
	model, lockedOut := c.write("model.onnx", k.linear(0).file), 0
	for i := range people {
		ok(t, os.Rename(fmt.Sprint(home, i), home))
		if out, code := c.run("verify", "true.receipt", "--trust", c.TrustFile()); code != 0 {
			if lockedOut++; lockedOut == 1 {
				t.Errorf("verify, of a true receipt:\n%s", out)
				for _, command := range [][]string{
					{"leaderboard", "--challenge", "sepsis"},
					{"receipt", fmt.Sprint(s.tally)},
					{"submit", model, "--challenge", "sepsis", "--key", c.Teams[1].KeyFile},
				} {
					if out, code := c.run(append(command, "--trust", c.TrustFile(), "--timeout", "8s")...); code != 0 {
						t.Errorf("%s:\n%s", command[0], out)
					}
				}
			}
		}
		ok(t, os.RemoveAll(home))
	}
	if lockedOut > 0 {
		t.Errorf("%d of %d people are locked out", lockedOut, people)
	}
}

func TestOneMemberCannotLockHospitalsOutAtAHandover(t *testing.T) {
	if bugtest.StillOpen(t, "L6") {
		return
	}
	const hospitals = 12
	k := newTask("sepsis", hospitals)
	c := start(t, setup{tasks: []*task{k}})
	liar := c.startResigner()
	each(c.Hospitals, (*local.Node).Stop)
	c.restart(c.Hospitals...) // so that each follows the members that it would in the ordinary way
	time.Sleep(2 * time.Second)
	liar.lies.Store(true)
	ok(t, c.Change(c.ctx, &wire.Change{Threshold: 2}))
	time.Sleep(6 * time.Second)

	// The liar is gone for good, and the hospitals' operators have tried a restart.
	liar.stop()
	each(c.Hospitals, (*local.Node).Stop)
	c.restart(c.Hospitals...)
	time.Sleep(5 * time.Second)
	s := c.submit(k.linear(0))
	ctx, cancel := context.WithTimeout(c.ctx, 90*time.Second)
	defer cancel()
	status, err := c.Client.WaitPublished(ctx, s.id, nil)
	var deaf []string
	for _, n := range c.Hospitals {
		if timesInLog(n, "is not the one that was seen before") > 0 {
			deaf = append(deaf, n.Name)
		}
	}
	if err != nil {
		status, _ = c.Client.Status(c.ctx, s.id)
		t.Fatalf("there is no score after 90 s, and it has %s; these refuse every honest member: %v", status.WaitsFor, deaf)
	}
	if covered := len(status.Score.Hospitals); covered < hospitals {
		t.Errorf("the score covers %d of %d hospitals; these refuse every honest member: %v", covered, hospitals, deaf)
	}
}

// Seven members bear two faults: here the liar, and one lost disk.
func TestOneMemberCannotStopAnotherForGoodAfterAHandover(t *testing.T) {
	if bugtest.StillOpen(t, "L6") {
		return
	}
	c := start(t, setup{members: 7, tasks: []*task{newTask("sepsis", 5)}, mayStop: true})
	ok(t, c.Change(c.ctx, &wire.Change{Threshold: 4}))
	liar, victim := c.startResigner(), c.Members[0]
	liar.lies.Store(true)
	lastWords := func() string {
		lines := strings.Split(strings.TrimSpace(victim.LogTail()), "\n")
		return lines[len(lines)-1]
	}
	// The member keeps what it hears first, or last, so each start is a draw.
	for start := 1; start <= 30 && !t.Failed(); start++ {
		ups := timesInLog(victim, "member is up")
		c.wipe(victim)
		c.await(func() error {
			if victim.PID() == 0 {
				t.Errorf("the member has stopped after start %d from an empty disk: %s", start, lastWords())
				return nil
			}
			return atLeast(ups+1, timesInLog(victim, "member is up"), "starts have ended")
		})
	}
	liar.stop()
	c.restart(victim)
	if time.Sleep(5 * time.Second); victim.PID() == 0 {
		t.Errorf("and again once the liar has gone: %s", lastWords())
	}
}

// This takes no key. Every member signs a handover, and the signatures that come too late stay in the public blocks.
func TestNoStrangersReceiptMakesAVerifierRefuseTrueOnes(t *testing.T) {
	if bugtest.StillOpen(t, "L6") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 7, tasks: []*task{k}})
	ok(t, c.Change(c.ctx, &wire.Change{Threshold: 4}))
	honest := c.score(c.submit(k.linear(0))).Data
	other, err := wire.Decode[wire.Receipt](honest)
	ok(t, err)
	handover := other.StateProof.Certificate.Handovers[0]
	c.eachBlock(func(block *wire.Block) {
		for _, data := range block.Entries {
			entry, author, _ := identity.Parse[wire.Entry](c.Trust.ID, data)
			signer := identity.MemberByKey(c.Trust.Latest(), author).GetId()
			if entry.GetHandOver() != nil && !slices.ContainsFunc(handover.Endorsements, func(e *wire.Endorsement) bool { return e.Member == signer }) {
				handover.Endorsements[0] = &wire.Endorsement{Member: signer, Signature: entry.GetHandOver()}
			}
		}
	})
	slices.SortFunc(handover.Endorsements, func(a, b *wire.Endorsement) int { return int(a.Member) - int(b.Member) })
	if slices.Equal(wire.Encode(other), honest) {
		t.Skip("no block holds a spare signature")
	}
	trust, err := tallyboard.ReadTrust(c.TrustFile())
	ok(t, err)
	trust.Verify(wire.Encode(other), nil)
	if _, err := trust.Verify(honest, nil); err != nil {
		t.Errorf("a true receipt, after the stranger's: %v", err)
	}
}
