package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/membership"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// A rig is member 0's API on a real link. Tally 1 is published, and only the other members hold its reports and its model.
type rig struct {
	*membertest.Member
	t      testing.TB
	server *Server
	routes link.Routes
}

func newRig(t *testing.T) rig {
	t.Parallel()
	return rigOn(t, withOneScore())
}

func withOneScore() *lt.Consortium {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Score("ada", "sepsis", "model")
	return c
}

func rigOn(t testing.TB, c *lt.Consortium) rig {
	return rigAt(t, c, lt.Must(link.Listen("127.0.0.1:0")))
}

func rigAt(t testing.TB, c *lt.Consortium, listener net.Listener) rig {
	m, dir, log, fail := membertest.New(t, c), t.TempDir(), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	config := Config{Replica: m.Replica, Submitter: m.Submitter, Cores: 2, Life: t.Context()}
	config.Blobs = lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: dir, Replica: m.Replica, Peers: m, Log: log, Fail: fail, Replicated: func(error) {}}))
	t.Cleanup(config.Blobs.Close)
	config.Tallies = lt.Must(tallies.New(t.Context(), tallies.Config{
		Replica: m.Replica, Peers: m, Submitter: m.Submitter, Blobs: config.Blobs, Log: log, Cores: 1, Fail: fail, EaseBlocks: func(_, _ time.Duration) {},
	}))
	config.Membership = lt.Must(membership.Open(membership.Config{Dir: dir, Key: c.Member(0), Replica: m.Replica, Peers: mesh.New(c.Member(0), link.Routes{}, nil)}))
	lt.Must(0, original.Stamp(dir))
	config.Recovery = lt.Must(recovery.New(recovery.Config{Dir: dir, Replica: m.Replica, Signer: lt.Must(consensus.OpenSigner(m.Replica.DB, m.Replica.Key, m.Replica.Trust)), Ticket: new(recovery.Ticket)}))
	config.Recovery.CatchUp(t.Context())
	m.Go(config.Tallies.RunVerifiers, config.Tallies.Run)

	m.Hold([]byte("model"))
	for _, hash := range c.Tally(1).Seal.Reports {
		m.Hold(c.Blobs[string(hash)])
	}
	lt.Must(0, config.Blobs.PutEvidence(c.Tally(1).Id, wire.Encode(c.Receipt(1).Shares)))

	r := rig{Member: m, t: t, server: New(config)}
	server := link.NewServer(c.Member(0), r.server.Handler(), log)
	go server.ServeTLS(listener, "", "")
	t.Cleanup(func() { server.Close() })
	r.routes.API = map[string]string{lt.MemberName(0): listener.Addr().String()}
	return r
}

func (r rig) dial(caller *identity.Key) *link.Link {
	l := lt.Must(link.Dial(caller, r.Trust.Genesis.Members[0], r.routes))
	r.t.Cleanup(l.CloseIdleConnections)
	return l
}

func (r rig) public(options ...connect.ClientOption) wireconnect.PublicServiceClient {
	l := r.dial(nil)
	return wireconnect.NewPublicServiceClient(l, l.URL, options...)
}

// during makes blocks while a call is under way.
func during[T any](r rig, call func() (T, error), meanwhile func()) (answer T, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		answer, err = call()
	}()
	r.Await("the call to end", func() bool { meanwhile(); return wait.Closed(done) })
	return answer, err
}

func TestAReceiptIsTheSameStreamedOrBuilt(t *testing.T) {
	r := newRig(t)
	for protocol, api := range map[string]wireconnect.PublicServiceClient{"Connect": r.public(), "gRPC": r.public(connect.WithGRPC())} {
		for _, short := range []bool{false, true} {
			blob := lt.Must(api.GetReceipt(t.Context(), &wire.ReceiptRequest{Submission: r.Tally(1).Id, Short: short}))
			_, err := receipt.NewVerifier(r.Trust).VerifyStream(bytes.NewReader(blob.Data), receipt.Options{AllowShort: short})
			var pages bytes.Buffer
			lt.Must(0, lt.Must(r.server.Receipt(t.Context(), &wire.ReceiptRequest{Tally: 1, Short: short})).Send(&pages))
			if err != nil || !bytes.Equal(blob.Data, pages.Bytes()) {
				t.Errorf("by %s, with short = %v, it is not the pages' receipt, or: %v", protocol, short, err)
			}
		}
		page := lt.Must(api.GetReports(t.Context(), &wire.ReportsRequest{Tally: 1, From: 3, Count: 10}))
		if !slices.EqualFunc(page.Reports, r.Receipt(1).Reports[3:], bytes.Equal) {
			t.Errorf("by %s, a page has %d reports, and not the last two", protocol, len(page.Reports))
		}
	}
}

func TestDamageIsRepairedBeforeTheFirstByteIsSent(t *testing.T) {
	r := newRig(t)
	request := &wire.ReceiptRequest{Tally: 1}
	good := lt.Must(r.public().GetReceipt(t.Context(), request))
	name := lt.Must(filepath.Glob(filepath.Join(r.server.Blobs.Dir, "evidence", "*")))[0]
	pack := lt.Must(os.ReadFile(name))
	pack[len(pack)-1] ^= 1
	lt.Must(0, os.WriteFile(name, pack, 0o600))
	if again, err := r.public().GetReceipt(t.Context(), request); err != nil || !bytes.Equal(again.Data, good.Data) {
		t.Errorf("it gave a damaged receipt, or none: %v", err)
	}
}

func TestEachServiceIsForItsOwnCallers(t *testing.T) {
	r := newRig(t)
	for name, may := range map[string]struct{ fetchModel, askShares bool }{"h0": {true, false}, "m1": {false, true}, "ada": {}, "nobody": {}} {
		l := r.dial(r.Key(name))
		model, err := wireconnect.NewHospitalServiceClient(l, l.URL).GetModel(t.Context(), &wire.Number{Tally: 1})
		if got := string(model.GetData()) == "model"; got != may.fetchModel {
			t.Errorf("%s asks for the model: %v", name, err)
		}
		recoveries := wireconnect.NewRecoveryServiceClient(l, l.URL)
		_, err = recoveries.GetShares(t.Context(), &wire.Number{Tally: 1})
		if votes := lt.Must(recoveries.GetLastVotes(t.Context(), new(wire.Empty))); (err == nil) != may.askShares || votes.Stranger == may.askShares {
			t.Errorf("%s asks for the shares: %v", name, err)
		}
	}
	// The model is on its disk now, and is still no evidence.
	hash := wire.Hash([]byte("model"))
	if _, err := r.public().GetEvidence(t.Context(), &wire.EvidenceRequest{TallyId: hash, Hash: hash}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a stranger asks for the model as evidence: %v", err)
	}
}

func TestASubmissionIsAnsweredOnceAQuorumHasSavedIt(t *testing.T) {
	r := newRig(t)
	api, request := r.public(), r.Request("ada", "sepsis", membertest.Model(1))
	if _, err := api.Submit(t.Context(), r.Request("nobody", "sepsis", request.Model)); link.Refusal(err) == nil {
		t.Errorf("a stranger's submission gives %v", err)
	}
	stateProof, err := during(r, func() (*wire.StateProof, error) { return api.Submit(t.Context(), request) }, func() {
		if len(lt.Must(r.View().Agenda()).Offers) > 0 {
			r.Accept(r.Vouches([]uint32{1, 2}, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: request.Submission}}, ClockMs: r.At.TimeMs})...)
		}
	})
	lt.Must(r.view(lt.Must(stateProof, err)).Tally(2))

	assignment, err := r.follow("h0", new(wire.Follow))()
	if err != nil || !slices.Equal(lt.Must(r.view(assignment.StateProof).Hospital("h0")).Duties[0].Owed, []uint64{2}) {
		t.Errorf("the hospital is not told of it: %v", err)
	}
}

func (r rig) view(stateProof *wire.StateProof) *ledger.View {
	at, state, err := checkpoint.NewVerifier(r.Trust).StateProof(stateProof)
	return ledger.NewView(lt.Must(at, err), state)
}

func TestAnEntryIsTriedOrderedAndThenReadBack(t *testing.T) {
	r := newRig(t)
	api, entry := r.public(), lt.Must(wire.Decode[wire.Signed](r.Invite("sepsis", "bob")))
	at, err := during(r, func() (*wire.Moment, error) { return api.Post(t.Context(), entry) }, func() {})
	query := &wire.Query{About: &wire.Query_Team{Team: r.Key("bob").Public()}}
	lt.Must(r.view(lt.Must(api.Read(t.Context(), &wire.ReadRequest{Query: query, MinHeight: lt.Must(at, err).Height}))).Team(r.Key("bob").Public()))
	if _, err := api.Post(t.Context(), entry); link.Refusal(err).GetReason() != wire.Reason_REASON_REPLAYED {
		t.Errorf("the same entry again gives %v", err)
	}
	board, blocks := lt.Must(api.GetBoard(t.Context(), &wire.BoardRequest{Challenge: "sepsis"})), lt.Must(api.GetBlocks(t.Context(), &wire.BlocksRequest{From: 1, To: at.Height}))
	if len(board.Rows) != 1 || uint64(len(blocks.Blocks)) != at.Height {
		t.Errorf("it gives %d rows and %d of %d blocks", len(board.Rows), len(blocks.Blocks), at.Height)
	}
}

func (r rig) post(ctx context.Context, caller *identity.Key, procedure string, size int64, body io.Reader) *http.Response {
	return postOn(ctx, r.dial(caller), procedure, size, body)
}

func postOn(ctx context.Context, l *link.Link, procedure string, size int64, body io.Reader) *http.Response {
	l.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1 << 10
	request := lt.Must(http.NewRequestWithContext(ctx, http.MethodPost, l.URL+procedure, body))
	request.ContentLength = size
	request.Header.Set("Content-Type", "application/proto")
	return lt.Must(l.Do(request))
}

func TestAnUnreadAnswerIsChargedAndALargeBlobIsNotHeld(t *testing.T) {
	r := newRig(t)
	large := make([]byte, 4<<20)
	lt.Must(0, r.server.Blobs.PutEvidence(r.Tally(1).Id, large))
	r.Consortium.Accept(r.Withdraw(1, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: &wire.Card{Key: large[:60<<10]}}})) // a large block
	r.CatchUp()
	pool := r.server.limits.memory[link.Strangers]
	for _, call := range []struct {
		procedure   string
		request     []byte
		least, most int
	}{
		{wireconnect.PublicServiceGetEvidenceProcedure, wire.Encode(&wire.EvidenceRequest{TallyId: r.Tally(1).Id, Hash: wire.Hash(large)}), requestBytes, 128 << 10},
		{wireconnect.PublicServiceGetBlocksProcedure, wire.Encode(&wire.BlocksRequest{From: 1, To: r.At.Height}), requestBytes + 100<<10, 1 << 20},
	} {
		response := r.post(t.Context(), nil, call.procedure, int64(len(call.request)), bytes.NewReader(call.request))
		if held := pool.Held(nil); response.StatusCode != http.StatusOK || held < call.least || held > call.most {
			t.Errorf("%s: with the status %d, it is charged %d bytes", call.procedure, response.StatusCode, held)
		}
		// Once evicted, it must let go of what it holds, and must not pass for a whole answer.
		var crowd *fair.Claim
		r.Await("the eviction", func() bool { crowd = pool.Claim(fair.Owner{"crowd"}, 80<<20, func() {}); return crowd != nil })
		time.Sleep(2 * hangUpAfter)
		crowd.Release()
		if _, err := io.ReadAll(response.Body); err == nil {
			t.Errorf("%s: an evicted answer was sent in full", call.procedure)
		}
	}
}

// BenchmarkReceipt has one caller fetch a receipt of 3 MB, or of a wide cohort, and throw it away.
// Over gRPC the member builds it in memory. The figures include the caller's side of the link.
func BenchmarkReceipt(b *testing.B) {
	for _, hospitals := range []int{170, 900} {
		c := lt.New(4)
		spec := c.Spec("sepsis")
		spec.Targets[0].Classes, spec.Lanes = strings.Split("0123456789", ""), 100
		c.Launch(spec, slices.Repeat([]uint64{2000}, hospitals), "ada")
		c.Score("ada", "sepsis", "model")
		l, request := rigOn(b, c).dial(nil), wire.Encode(&wire.ReceiptRequest{Tally: 1})
		for contentType, body := range map[string][]byte{"proto": request, "grpc": append([]byte{0, 0, 0, 0, byte(len(request))}, request...)} {
			fetch := func() int64 {
				response := lt.Must(l.Post(l.URL+wireconnect.PublicServiceGetReceiptProcedure, "application/"+contentType, bytes.NewReader(body)))
				defer response.Body.Close()
				return lt.Must(io.Copy(io.Discard, response.Body))
			}
			size := fetch()
			b.Run(fmt.Sprint(hospitals, " hospitals by ", contentType), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					fetch()
				}
				b.ReportMetric(float64(size)/1e6, "MB")
			})
		}
	}
}

// A caller can make a member wait for a block before it reads the request, and meanwhile fill the receive window of each of its links.
func TestARequestThatWaitsUnreadIsChargedForWhatMayHaveCome(t *testing.T) {
	r := newRig(t)
	const size = 1 << 20
	l := r.dial(nil)
	l.Tell(func() link.Seen { return link.Seen{Height: 1 << 40, History: []byte{0}} })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			request := lt.Must(http.NewRequestWithContext(ctx, http.MethodPost, l.URL+wireconnect.PublicServiceReadProcedure, bytes.NewReader(make([]byte, size))))
			if response, err := l.Do(request); err == nil {
				response.Body.Close()
			}
		}
	}()
	pool := r.server.limits.memory[link.Strangers]
	r.Await("the request to be charged", func() bool { return pool.Held(nil) >= size })
	cancel()
	r.Await("its memory to be free", func() bool { return pool.Held(nil) == 0 })
}

// What a link has taken in is garbage once its request is refused, so only a rate bounds it. No machine is too slow for this test.
func TestStrangersAreReadAtOneRateOverAllTheirLinks(t *testing.T) {
	r := newRig(t)
	const links, size, rate = 6, 16 << 20, 32 << 20
	began, body := time.Now(), wire.Encode(&wire.SubmitRequest{Model: make([]byte, size)})
	for range links {
		r.post(t.Context(), nil, wireconnect.PublicServiceSubmitProcedure, int64(len(body)), bytes.NewReader(body)).Body.Close()
	}
	// The first second's worth is free, and each link may be read a little before its request is seen.
	if took, least := time.Since(began), time.Second*(links*(size-link.ReceiveWindow)-rate)/rate; took < least {
		t.Errorf("%d MiB were read in %v", links*size>>20, took)
	}
}

func TestARequestThatIsLargerThanItsCreditComesByWayOfTheDisk(t *testing.T) {
	r := newRig(t)
	for hospital := range 100 {
		r.server.intake.join(fmt.Sprint("another ", hospital), new(answerer))
	}
	stream := lt.Must(r.dial(r.Key("h0")).Open(t.Context(), link.RequestsStream))
	go func() {
		for _, report := range [][]byte{make([]byte, 4<<20), r.Consortium.Blobs[string(r.Tally(1).Seal.Reports[0])]} {
			stream.Send(&wire.Request{Is: &wire.Request_Report{Report: report}})
		}
	}()
	reasons := map[uint64]wire.Reason{}
	for answers := new(wire.Answers); len(reasons) < 2; {
		lt.Must(0, stream.Receive(answers))
		for _, a := range answers.Answers {
			reasons[a.Request] = a.Failure.GetRefusal().GetReason()
		}
	}
	if reasons[0] != wire.Reason_REASON_MALFORMED || reasons[1] != wire.Reason_REASON_UNSPECIFIED {
		t.Errorf("junk and then a good report give %v", reasons)
	}
}
