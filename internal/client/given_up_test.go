package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// recovered returns the members of a ledger that a recovery has taken back to c, and the history that it gave up.
func recovered(c *lt.Consortium) (*withholding, *lt.Consortium) {
	lost, generation := c.Clone(), c.Recover(nil)
	c.Block()
	members := withholdingOn(c)
	members.generation = generation
	return members, lost
}

// surviving are members of which one still holds the history that was given up, and is the first to answer each query that needs no poll.
type surviving struct {
	*withholding
	lost  *withholding
	asked map[string]bool
}

func (s surviving) Read(ctx context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	var isFirst bool
	if query := string(wire.Encode(request.Query)); ctx.Value(isWatch{}) != nil {
		s.lost.alone(func() { isFirst, s.asked[query] = !s.asked[query], true })
	}
	if isFirst {
		return s.lost.Read(ctx, request)
	}
	return s.withholding.Read(ctx, request)
}

func withSurvivor(members *withholding, lost *lt.Consortium) surviving {
	return surviving{members, withholdingOn(lost), map[string]bool{}}
}

func TestANewClientRemembersNothingOfAHistoryThatWasGivenUp(t *testing.T) {
	t.Parallel()
	members, lost := recovered(sepsis())
	lost.Save("ada", "sepsis", "lost")
	for range 20 {
		lost.Block()
	}

	liar := answeredBy(t, lost, nil, withholdingOn(lost.Clone()))
	if _, err := liar.Lie(t.Context(), 1); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND || liar.Height() != 0 {
		t.Errorf("a fact gave %v, and the client remembers height %d", err, liar.Height())
	}

	cl, send := answeredBy(t, members.c, nil, withSurvivor(members, lost)), sending(members.c, "ada", "model")
	must(cl.Terms(t.Context(), "sepsis"))
	if cl.Height() != 0 {
		t.Fatalf("the client remembers height %d, which the members would refuse as a fork", cl.Height())
	}
	if err := send(t.Context(), cl); err != nil {
		t.Fatal(err)
	}
	members.alone(func() {
		if seen := cl.Seen(); seen.Height != members.c.At.Height || string(seen.History) != string(members.c.At.History) {
			t.Errorf("the client remembers %v, and not the checkpoint that saved its submission", seen)
		}
	})
}

// neverCaughtUp holds back the poll that goes on beside a submission, which would show the survivor's answers for what they are.
type neverCaughtUp struct{ surviving }

func (n neverCaughtUp) Read(ctx context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	if _, isPoll := request.Query.About.(*wire.Query_Lie); isPoll && request.Reader != nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.surviving.Read(ctx, request)
}

func TestAHistoryThatWasGivenUpLetsNoRefusedSubmissionCount(t *testing.T) {
	defer func(founded time.Time) { lt.Founded = founded }(lt.Founded)
	lt.Founded = time.Now() // so that the client's first try names the ledger's day
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 10, 10, 10, 10}, "ada")
	sealed := c.NoisySpec("cup", 2, 0)
	sealed.ClosesMs, sealed.FinalPatienceMs, sealed.SealedFinal, sealed.NoBoard = c.At.TimeMs+3_600_000, sealed.StallMs, true, true
	c.Launch(sealed, nil, "ada")
	key := c.Key("ada")
	for name, test := range map[string]struct {
		challenge string
		lose      func(lost *lt.Consortium)
	}{
		"a quota that was used up": {"sepsis", func(lost *lt.Consortium) {
			for i := range ledger.DailyQuota {
				lost.Save("ada", "sepsis", fmt.Sprint(i))
			}
		}},
		"a number that is yet to come": {"cup", func(lost *lt.Consortium) {
			choices := ledger.SubjectOf(&wire.Entry{Step: new(wire.Entry_Choose)})
			lost.Accept(lost.Entry("ada", &wire.Entry{Sequence: 1, Step: &wire.Entry_Skip{Skip: choices}}))
		}},
	} {
		members, lost := recovered(c.Clone())
		test.lose(lost)
		w := members.with(func() error { return wire.Refuse(wire.Reason_REASON_NOT_OPEN, "not now") })
		cl := answeredBy(t, w.c, nil, neverCaughtUp{withSurvivor(w, lost)})
		if _, err := cl.Send(localtest.Context(t), key, test.challenge, []byte("model"), new(wire.Bins), ""); wire.ReasonOf(err) != wire.Reason_REASON_NOT_OPEN {
			t.Fatalf("%s: the caller is told: %v", name, err)
		}
		if w.release() > 0 {
			t.Errorf("%s: it was refused, and then saved", name)
		}
	}
}
