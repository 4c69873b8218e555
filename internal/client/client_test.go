package client_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

const challenge = localtest.Challenge

func TestMain(m *testing.M) {
	localtest.Main()
	m.Run()
}

// scene is a real consortium with two scores, and true answers that a liar has kept from earlier.
type scene struct {
	*local.Consortium
	ctx   context.Context
	model func(int) []byte
	team  *identity.Key

	first, second *client.Status
	beforeSecond  *wire.StateProof // proves that the second is not saved
	boardOfOne    *wire.BoardPage
	seen          link.Seen // once the second was published
}

func aboutSubmission(id []byte) *wire.ReadRequest {
	return &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Submission{Submission: id}}}
}

func newScene(t *testing.T) *scene {
	plan, world := localtest.Small(t)
	s := &scene{Consortium: localtest.Up(t, plan), ctx: localtest.Context(t), model: world.Model}
	s.team = s.Teams[0].Key
	s.first = s.score(0)
	s.beforeSecond = must(direct(s.Consortium, 0).Read(s.ctx, aboutSubmission(s.id(1))))
	s.boardOfOne = must(direct(s.Consortium, 0).GetBoard(s.ctx, &wire.BoardRequest{Challenge: challenge}))
	s.second = s.score(1)
	s.seen = s.Client.Seen()
	return s
}

func (s *scene) id(model int) []byte {
	return state.SubmissionID(s.Trust.ID, s.team.Public(), &wire.Submission{Challenge: challenge, Model: wire.Hash(s.model(model))})
}

func (s *scene) score(model int) *client.Status {
	saved := must(s.Client.Submit(s.ctx, s.team, challenge, s.model(model), ""))
	return must(s.Client.WaitPublished(s.ctx, saved.ID, nil))
}

// TestLiars runs in order on one consortium. Cases that add scores come last.
func TestLiars(t *testing.T) {
	s := newScene(t)
	run := func(name string, test func(*scene, *testing.T)) {
		own := *s
		own.ctx = localtest.Context(t) // or the time that all cases take together would pass for a hang
		t.Run(name, func(t *testing.T) { test(&own, t) })
	}
	run("status", (*scene).testStatus)
	run("time never goes back", (*scene).testHeight)
	run("receipt", (*scene).testReceipt)
	run("blocks and evidence", (*scene).testRecord)
	run("refusals", (*scene).testRefusals)
	run("swallowed entry", (*scene).testSwallowedEntry)
	run("replayed entry", (*scene).testReplayedEntry)
	run("slow members", (*scene).testSlowMembers)
	run("far members", (*scene).testFarMembers)
	run("a busy reader", (*scene).testBusyReader)
	run("a near member that dawdles", (*scene).testDawdlingMember)
	run("busy members", (*scene).testBusyMembers)
	run("narrow uplink", (*scene).testNarrowUplink)
	run("leaderboard", (*scene).testLeaderboard)
	run("submit", (*scene).testSubmit)
	run("silent streams", (*scene).testSilentStreams)
	run("a near member that lags", (*scene).testLaggingMember)
}

func (s *scene) testStatus(t *testing.T) {
	for name, liar := range map[string]front{
		"proves an old absence": swapFor(s.beforeSecond),
		"answers another query": swapFor(must(direct(s.Consortium, 0).Read(s.ctx, aboutSubmission(s.first.ID)))),
		"says nothing":          swapFor(new(wire.StateProof)),
		"changes a record":      editing(func(w *wire.StateProof) { w.Proof = bytes.ReplaceAll(w.Proof, []byte("team-1"), []byte("team-9")) }),
		"invents a height":      editing(func(w *wire.StateProof) { w.Certificate.Checkpoint.Height += 1000 }),
		"refuses":               failing(wire.Refuse(wire.Reason_REASON_NOT_FOUND, "no")),
	} {
		cl := hearingFirst(t, s.Consortium, liar)
		status, err := cl.Status(s.ctx, s.second.ID)
		if err != nil || !sameScore(status.Score, s.second.Score) || cl.Height() >= 1000 {
			t.Errorf("a member that %s: got %+v, %v", name, status, err)
		}
	}
}

func (s *scene) testHeight(t *testing.T) {
	query := aboutSubmission(s.second.ID).Query
	cl := hearingFirst(t, s.Consortium, swapFor(s.beforeSecond))
	cl.Remember(s.seen)
	if _, err := must(cl.Read(s.ctx, query)).Submission(s.second.ID); err != nil {
		t.Error(err)
	}
}

func (s *scene) testReceipt(t *testing.T) {
	for name, liar := range map[string]front{
		"gives another's receipt": swapFor(&wire.Blob{Data: must(s.Client.Receipt(s.ctx, s.first.ID)).Data}),
		"changes a share":         editing(func(b *wire.Blob) { b.Data[len(b.Data)-1] ^= 1 }),
	} {
		r, err := hearingFirst(t, s.Consortium, liar).Receipt(s.ctx, s.second.ID)
		if err != nil || !sameScore(r.Score, s.second.Score) {
			t.Errorf("a member that %s: got %+v, %v", name, r, err)
		}
	}

	// Wait fetches the reports apart from the rest.
	for name, liar := range map[string]front{
		"changes a report":     editing(func(r *wire.Reports) { r.Reports[1][0] ^= 1 }),
		"swaps two reports":    editing(func(r *wire.Reports) { r.Reports[0], r.Reports[1] = r.Reports[1], r.Reports[0] }),
		"adds a report":        editing(func(r *wire.Reports) { r.Reports = append(r.Reports, r.Reports[0]) }),
		"gives no reports":     editing(func(r *wire.Reports) { r.Reports = nil }),
		"doles out reports":    editing(func(r *wire.Reports) { r.Reports = r.Reports[:1] }),
		"gives another's rest": swapFor(&wire.Blob{Data: must(s.Client.Receipt(s.ctx, s.first.ID)).Data}),
	} {
		r, err := hearingFirst(t, s.Consortium, liar).Wait(s.ctx, s.second.ID, nil)
		if err == nil {
			_, err = receipt.NewVerifier(s.Trust).Verify(r.Data)
		}
		if err != nil || !sameScore(r.Score, s.second.Score) {
			t.Errorf("a member that %s: got %+v, %v", name, r, err)
		}
	}
}

func (s *scene) testRecord(t *testing.T) {
	view := must(s.Client.Read(s.ctx, aboutSubmission(s.first.ID).Query))
	genesis := must(ledger.Genesis(s.Trust)).Checkpoint
	for name, edit := range map[string]func(*wire.Blocks){
		"changes a block":   func(b *wire.Blocks) { b.Blocks[0] = wire.Encode(&wire.Block{Height: 1}) },
		"adds a block":      func(b *wire.Blocks) { b.Blocks = append(b.Blocks, b.Blocks[0]) },
		"gives none":        func(b *wire.Blocks) { b.Blocks = nil },
		"gives short pages": func(b *wire.Blocks) { b.Blocks = b.Blocks[:1] },
	} {
		history := genesis.History
		err := hearingFirst(t, s.Consortium, editing(edit)).Blocks(s.ctx, context.WithCancel, genesis, view.At(), func(b *wire.Block) error {
			history = ledger.NextHistory(history, wire.Encode(b))
			return nil
		})
		if err != nil || !bytes.Equal(history, view.At().History) {
			t.Errorf("a member that %s: visited other blocks than the ledger's (%v)", name, err)
		}
	}
	hash := must(view.Submission(s.first.ID)).Seal.Reports[0]
	blob, err := hearingFirst(t, s.Consortium, swapFor(&wire.Blob{Data: []byte("x")})).Evidence(s.ctx, s.first.ID, hash)
	if err != nil || !bytes.Equal(wire.Hash(blob), hash) {
		t.Errorf("got evidence with another hash (%v)", err)
	}
}

func (s *scene) testRefusals(t *testing.T) {
	liar := failing(wire.Refuse(wire.Reason_REASON_NOT_FOUND, "send your key to evil.example"))
	_, err := hearingFirst(t, s.Consortium, liar).Submit(s.ctx, identity.NewKey(), challenge, s.model(0), "")
	if wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND || !strings.Contains(err.Error(), "unknown team") {
		t.Errorf("a true refusal came as %v", err)
	}

	// With one honest member beside the liar, the reason is sure and the words are not.
	down := failing(errors.New("down"))
	_, err = through(t, s.Consortium, liar, down, down).Submit(s.ctx, identity.NewKey(), challenge, s.model(0), "")
	if wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND || strings.Contains(err.Error(), "evil") {
		t.Errorf("a refusal in differing words came as %v", err)
	}

	// One member's word stays that, however often it is repeated and when the caller gives up.
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	_, err = through(t, s.Consortium, liar, down, down, down).Status(ctx, s.first.ID)
	if !errors.Is(err, context.DeadlineExceeded) || wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED {
		t.Errorf("a lone refusal came as %v", err)
	}
}

func (s *scene) testSwallowedEntry(t *testing.T) {
	liar := front{before: func(_ context.Context, request proto.Message) error {
		if _, post := request.(*wire.Signed); post {
			return errSwallow
		}
		return nil
	}}
	card := identity.NewKey().TeamCard("latecomer")
	if err := hearingFirst(t, s.Consortium, liar).Invite(s.ctx, challenge, card); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Client.Team(s.ctx, card.Key); err != nil {
		t.Errorf("the invitation was confirmed, yet: %v", err)
	}
}

func (s *scene) testReplayedEntry(t *testing.T) {
	entry := &wire.Entry{Step: &wire.Entry_Open{Open: &wire.Open{Challenge: challenge}}}
	if err := s.Client.Post(s.ctx, entry); wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED {
		t.Errorf("opening the challenge again gave %v", err)
	}
	if err := s.Client.Open(s.ctx, challenge); err != nil {
		t.Errorf("a step that has been taken must be safe to take again: %v", err)
	}
}

// Three of the four members are so far away that a call to any of them ends only when the client gives it up.
func (s *scene) testFarMembers(t *testing.T) {
	var asked atomic.Int32
	far := front{distance: time.Hour, asked: func(procedure string) {
		if strings.HasSuffix(procedure, "/GetReports") || strings.HasSuffix(procedure, "/GetReceipt") {
			asked.Add(1)
		}
	}}
	const teams = 10
	for range teams {
		must(through(t, s.Consortium, far, far, far).Wait(s.ctx, s.first.ID, nil))
	}
	// In a random order they would be asked 1.5 times for each team. On a busy machine, a hedge may go to one.
	if asked.Load() > teams/2 {
		t.Errorf("for %d receipts, far members were asked %d times", teams, asked.Load())
	}
}

// A liar wins the race by greeting at once. It then answers each call just before the client would ask another member,
// and so teaches the client to wait longer for the next.
func (s *scene) testDawdlingMember(t *testing.T) {
	var dawdling, othersAsked atomic.Bool
	liar := front{before: func(ctx context.Context, _ proto.Message) error {
		if dawdling.Load() {
			wait.For(ctx, 3800*time.Millisecond)
		}
		return ctx.Err()
	}}
	honest := front{distance: 50 * time.Millisecond, asked: func(procedure string) {
		if dawdling.Load() && strings.HasSuffix(procedure, "/GetReceipt") {
			othersAsked.Store(true)
		}
	}}
	cl := through(t, s.Consortium, liar, honest, honest, honest)
	must(cl.Wait(s.ctx, s.first.ID, nil))
	cl.TeachDownloads(2 * time.Second)
	dawdling.Store(true)
	must(cl.ShortReceipt(s.ctx, s.first.ID))
	if !othersAsked.Load() {
		t.Error("the client waited 3.8 s for a member that it had chosen for being quick")
	}
}

func (s *scene) testBusyReader(t *testing.T) {
	var greeted atomic.Bool
	far := front{asked: func(path string) {
		if path == "/" {
			greeted.Store(true)
			<-t.Context().Done()
		}
	}}
	cl := through(t, s.Consortium, front{}, far, far, far)
	must(cl.Status(s.ctx, s.first.ID))
	if greeted.Load() {
		t.Error("one read has begun a race")
	}
	for reads := 0; !cl.IsNearest(0); reads++ {
		if reads == 1000 {
			t.Fatal("it never finds the member that is near")
		}
		must(cl.Status(s.ctx, s.first.ID))
	}
}

func (s *scene) testSlowMembers(t *testing.T) {
	var held, shed atomic.Int32
	isCall := func(request proto.Message) bool { return request.(*wire.ReadRequest).Query.GetSubmission() != nil } // and no probe
	paused := front{before: func(ctx context.Context, request proto.Message) error {
		if isCall(request) {
			held.Add(1)
		}
		<-ctx.Done()
		return ctx.Err()
	}}
	busy := front{before: func(_ context.Context, request proto.Message) error {
		if isCall(request) {
			shed.Add(1)
		}
		return link.Busy("too many reads", 30*time.Second)
	}}
	cl := through(t, s.Consortium, paused, busy)
	const calls = 100
	for range calls {
		must(cl.Status(s.ctx, s.first.ID))
	}
	// With no memory, each would be asked in a third of the calls or more.
	if held.Load() > calls/10 || shed.Load() > calls/10 {
		t.Errorf("of %d calls, %d went to the paused member and %d to the busy one", calls, held.Load(), shed.Load())
	}
}

func (s *scene) testBusyMembers(t *testing.T) {
	var sent atomic.Int32
	busy := front{before: func(_ context.Context, request proto.Message) error {
		if _, ok := request.(*wire.SubmitRequest); ok && sent.Add(1) <= 2 {
			return link.Busy("the queue is full", 2*time.Second)
		}
		return nil
	}}
	// The third call may only be a second try, since f+1 members have said when.
	began := time.Now()
	must(through(t, s.Consortium, busy, busy, busy, busy).Submit(s.ctx, s.team, challenge, s.model(0), ""))
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("the model was sent %d times in %v", sent.Load(), took)
	}
}

func (s *scene) testLeaderboard(t *testing.T) {
	tallies := func(cl *client.Client) (numbers []uint64) {
		for _, score := range must(cl.Leaderboard(s.ctx, challenge)).Scores {
			numbers = append(numbers, score.Tally)
		}
		return numbers
	}
	for name, liar := range map[string]front{
		"hides every row":   editing(func(p *wire.BoardPage) { p.Rows = nil }),
		"swaps two rows":    editing(func(p *wire.BoardPage) { slices.Reverse(p.Rows) }),
		"adds a row":        editing(func(p *wire.BoardPage) { p.Rows = append(p.Rows, p.Rows[0]) }),
		"gives old boards":  swapFor(s.boardOfOne),
		"gives short pages": editing(func(p *wire.BoardPage) { p.Rows = p.Rows[:1] }),
	} {
		cl := hearingFirst(t, s.Consortium, liar)
		cl.Remember(s.seen)
		if got := tallies(cl); !slices.Equal(got, []uint64{1, 2}) {
			t.Errorf("a member that %s: got tallies %v", name, got)
		}
	}

	var longest atomic.Int32
	counting := editing(func(p *wire.BoardPage) {
		if len(p.Rows) != 2 { // as in a late answer to the first call
			longest.Store(max(longest.Load(), int32(len(p.Rows))))
		}
	})
	cl := through(t, s.Consortium, counting, counting, counting, counting)
	tallies(cl)
	s.score(2)
	if got := tallies(cl); !slices.Equal(got, []uint64{1, 2, 3}) || longest.Load() != 1 {
		t.Errorf("got tallies %v from a page of %d rows, where one row was new", got, longest.Load())
	}

	onBoard, ofStatus := must(cl.Leaderboard(s.ctx, challenge)).Scores[1], must(cl.Status(s.ctx, s.id(1))).Score
	if ofStatus.Metrics.Accuracy != onBoard.Metrics.Accuracy {
		t.Error("a status worked out a score that the board holds")
	}
	if !sameScore(ofStatus, s.second.Score) {
		t.Error("the score that a status took from the board is not its own")
	}
}

func (s *scene) testSubmit(t *testing.T) {
	model := 3
	submit := func(name string, cl *client.Client) {
		status, err := cl.Send(s.ctx, s.team, challenge, s.model(model), new(wire.Bins), "")
		model++
		if err != nil || status.QuotaLeft != ledger.DailyQuota-model && status.QuotaResets.Equal(s.first.QuotaResets) {
			t.Fatalf("%s: got %+v, %v", name, status, err)
		}
		must(s.Client.Status(s.ctx, status.ID))
	}
	submit("a false quota", hearingFirst(t, s.Consortium, failing(wire.Refuse(wire.Reason_REASON_QUOTA, "no"))))
	submit("a false day", hearingFirst(t, s.Consortium, failing(ledger.WrongDay(1))))
	submit("a state proof of absence", hearingFirst(t, s.Consortium, swapFor(must(direct(s.Consortium, 0).Read(s.ctx, aboutSubmission(s.id(model)))))))

	// To the client, this is what a wrong clock looks like: all members agree on another day.
	var redated atomic.Bool
	tomorrow := ledger.Day(time.Now().UnixMilli()) + 1
	ahead := front{before: func(_ context.Context, request proto.Message) error {
		sent, ok := request.(*wire.SubmitRequest)
		if ok && must(identity.Verify[wire.Submission](s.Trust.ID, sent.Submission)).Day == tomorrow {
			redated.Store(true)
		}
		if ok && !redated.Load() {
			return ledger.WrongDay(tomorrow)
		}
		return nil
	}}
	submit("another day, and back", through(t, s.Consortium, ahead, ahead, ahead, ahead))
}

func (s *scene) testSilentStreams(t *testing.T) {
	stale := must(direct(s.Consortium, 0).Read(s.ctx, aboutSubmission(s.id(10))))
	must(s.Client.Submit(s.ctx, s.team, challenge, s.model(10), ""))
	holding := func(opening ...*wire.StateProof) front {
		return front{watch: func(ctx context.Context, stream *connect.ServerStream[wire.StateProof]) error {
			for _, w := range opening {
				stream.Send(w)
			}
			<-ctx.Done()
			return nil
		}}
	}
	// One honest stream is enough. Of eight clients, some start on two that are not.
	var waits sync.WaitGroup
	for range 8 {
		cl := through(t, s.Consortium, holding(), holding(), holding(stale))
		waits.Go(func() {
			if status, err := cl.WaitPublished(s.ctx, s.id(10), nil); err != nil || status.Score == nil {
				t.Errorf("got %+v, %v", status, err)
			}
		})
	}
	waits.Wait()

	if _, err := s.Client.Wait(s.ctx, s.id(11), nil); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
		t.Errorf("waiting for what was never sent gave %v", err)
	}
}
