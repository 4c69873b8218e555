// Package api serves a member's callers: the public, hospitals, and the other members.
//
// Handlers are thin. They establish who is calling, wait for a read index where an answer needs one, and
// leave the work to packages tallies, blobs and recovery. limits.go shares memory and cores among the callers,
// so that no flood from one of them starves the others, and account.go charges each request for what it holds.
// intake.go reads hospitals' reports from their streams, as their credit allows, and feed.go sends their duties the other way.
// download.go sends blobs from the disk as the caller reads them. docs/reference/api.md describes the calls.
package api

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/assembly"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/clock"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/member/membership"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/standings"
	"github.com/tallyboard/tallyboard/internal/member/submitter"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

var steps = monitor.NewSteps("member")

// Config is what a server needs.
type Config struct {
	Replica    *replica.Replica
	Submitter  *submitter.Submitter
	Membership *membership.Tracker
	Blobs      *blobs.Keeper
	Tallies    *tallies.Worker
	Recovery   *recovery.Recovery
	Clock      *clock.Clock
	Inbox      *inbox.Inbox
	// PassOn hands a fragment to every peer, without waiting.
	PassOn func(*wire.Fragment)
	// Cores is how many the member may use. Requests get half of them.
	Cores int
	// Calls applies to every handler.
	Calls []connect.Interceptor
	// Life ends when the member stops, and every stream with it.
	Life context.Context
}

// Server is safe for concurrent use.
type Server struct {
	Config
	limits    *limits
	intake    *intake
	shrunk    *shrunkModels
	digests   *lru.Cache[string, []byte] // of models' chunks, by the model's hash
	answers   *lru.Cache[question, *wire.StateProof]
	standings *standings.Keeper
}

// New returns a server. Until the member has caught up, it answers only what other members need in order to start.
func New(c Config) *Server {
	in := newIntake()
	in.fragments = assembly.NewStore()
	in.bays[0].rush = fair.Memory.Room(fair.Memory.Stretched(rushBytes))
	in.isStarved = c.Tallies.IsStarved
	in.isSlow, in.scratch = c.Tallies.IsOnLargeCircuit, func() (*os.File, error) { return durable.Scratch(c.Blobs.Dir) }
	digests, _ := lru.New[string, []byte](rememberedDigests) // it refuses only a size below 1
	answers, _ := lru.New[question, *wire.StateProof](keptAnswers)
	return &Server{Config: c, digests: digests, answers: answers, limits: newLimits(len(c.Replica.Trust.Genesis.Members), c.Cores), shrunk: newShrunkModels(), intake: in, standings: standings.New(c.Replica)}
}

// AwaitReadIndex returns nil once this member could answer a read, and otherwise says why it cannot.
func (s *Server) AwaitReadIndex(ctx context.Context) error {
	if err := s.Recovery.CaughtUp(ctx); err != nil {
		return err
	}
	return s.Recovery.Explain(s.Replica.AwaitReadIndex(ctx))
}

// Receipt returns the file that the public API would give for a tally.
func (s *Server) Receipt(ctx context.Context, request *wire.ReceiptRequest) (*Download, error) {
	if err := s.Recovery.CaughtUp(ctx); err != nil {
		return nil, err
	}
	return publicAPI{s}.receipt(ctx, request)
}

// Handler returns the handler of all four services, and of the three kinds of stream.
func (s *Server) Handler() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithConditionalHandlerOptions(readLimit),
		// Ciphertexts do not shrink, and trying costs more than checking their proofs.
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(chargeAnswers{}),
		connect.WithInterceptors(s.Calls...),
		connect.WithInterceptors(errorCodes{}),
	)
	isMember := func(ctx context.Context) error { _, err := s.callingMember(ctx); return err }
	isHospital := func(ctx context.Context) error { _, err := s.callingHospital(ctx); return err }
	mux := http.NewServeMux()
	path, handler := gathering(wireconnect.NewRecoveryServiceHandler(recoveryAPI{s}, options))
	mux.Handle(path, only(handler, isMember))
	mux.Handle(wireconnect.RecoveryServiceGetLastVotesProcedure, handler)
	mux.Handle(wireconnect.RecoveryServiceGetStandingProcedure, handler)
	mux.Handle(wireconnect.RecoveryServiceGetUpgradeProcedure, handler)
	mux.Handle(wireconnect.RecoveryServiceGetBaseProcedure, handler)
	mux.Handle(wireconnect.RecoveryServiceRemindProcedure, handler)
	mux.Handle(wireconnect.RecoveryServiceIntroduceProcedure, only(handler, s.Recovery.Waiting))
	path, handler = gathering(wireconnect.NewPeerServiceHandler(peerAPI{s}, options))
	mux.Handle(path, only(handler, isMember, s.Recovery.Following))
	mux.Handle(wireconnect.PeerServiceCopyModelProcedure, only(handler, isMember)) // one that has left may never run consensus again
	mux.Handle(link.GossipStream, s.streams(peerAPI{s}.gossip, isMember))
	mux.Handle(link.FragmentsStream, s.streams(peerAPI{s}.fragments, isMember, s.Recovery.Following))
	path, handler = gathering(wireconnect.NewHospitalServiceHandler(hospitalAPI{s}, options))
	mux.Handle(path, only(s.unforked(handler), s.Recovery.CaughtUp, isHospital))
	mux.Handle(link.RequestsStream, s.streams(hospitalAPI{s}.requests, s.Recovery.CaughtUp, isHospital))
	path, handler = gathering(wireconnect.NewPublicServiceHandler(publicAPI{s}, options))
	mux.Handle(path, only(s.unforked(handler), s.Recovery.CaughtUp))
	// Members that are rebuilding may each hold blobs that another waits for.
	mux.Handle(wireconnect.PublicServiceGetEvidenceProcedure, only(handler, func(ctx context.Context) error {
		if isMember(ctx) == nil {
			return nil
		}
		return s.Recovery.CaughtUp(ctx)
	}))
	mux.HandleFunc("HEAD /{$}", s.greet)
	mux.HandleFunc("POST "+link.ProbePath, s.probe)
	return s.metered(mux)
}

// These are longer than the three round trips that a new link takes within a region, and across a continent.
const busyGreetingDelay, starvedGreetingDelay = 30 * time.Millisecond, 300 * time.Millisecond

// greet answers a client that looks for a near member. Where most teams are near the same few members, those would
// carry all the models and receipts, and hold every score up. So one that is busy lets a neighbour answer first, and one that is starved anyone.
func (s *Server) greet(_ http.ResponseWriter, r *http.Request) {
	r.Body.Close() // so that none of it gathers meanwhile
	switch {
	case s.Tallies.IsStarved():
		wait.For(r.Context(), starvedGreetingDelay)
	case s.Tallies.IsBusy():
		wait.For(r.Context(), busyGreetingDelay)
	}
}

// only turns a caller away before any of its request is read.
func only(next http.Handler, conditions ...func(context.Context) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := unmet(r.Context(), conditions); err != nil {
			writeError(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// unforked turns away a caller that has seen a history other than this member's.
func (s *Server) unforked(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen := link.SeenBy(r)
		check := func() error { return s.Replica.CheckSeen(r.Context(), seen) }
		var err error
		if seen.Height > s.Replica.Head().Height { // so the check waits for that block
			err = whileUnread(r, check)
		} else {
			err = check()
		}
		if err != nil {
			writeError(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func unmet(ctx context.Context, conditions []func(context.Context) error) error {
	for _, condition := range conditions {
		if err := condition(ctx); err != nil {
			return err
		}
	}
	return nil
}

// streams is [only] for a kind of stream. It hands each one to serve, and closes it afterwards.
func (s *Server) streams(serve func(context.Context, messages) error, conditions ...func(context.Context) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refusal := unmet(r.Context(), conditions)
		if refusal == nil {
			refusal = s.Replica.CheckSeen(r.Context(), link.SeenBy(r)) // as in unforked
		}
		stream, err := link.Accept(w, r, sizesOf(r.URL.Path).message, withCode(refusal))
		if err != nil {
			return
		}
		defer stream.Close()
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(s.Life, cancel)()
		context.AfterFunc(ctx, func() { stream.Close() })

		handle := connect.StreamingHandlerFunc(func(ctx context.Context, conn connect.StreamingHandlerConn) error {
			return serve(ctx, messages{conn, stream.Next, stream.Close, stream.Heard, func() (func(), error) { return s.spool(stream) }})
		})
		for _, interceptor := range slices.Backward(s.Calls) {
			handle = interceptor.WrapStreamingHandler(handle)
		}
		_ = handle(ctx, stream) // the caller sees it end, and dials again
	})
}

func (s *Server) spool(stream *link.Stream) (discard func(), _ error) {
	file, err := durable.Scratch(s.Blobs.Dir)
	if err != nil {
		return nil, err
	}
	if err := stream.Spool(file); err != nil {
		file.Close()
		return nil, err
	}
	return func() { file.Close() }, nil
}

var errorWriter = connect.NewErrorWriter()

func writeError(w http.ResponseWriter, r *http.Request, err error) {
	_ = errorWriter.Write(w, r, withCode(err)) // it fails only if the caller is gone
}

func (s *Server) callingMember(ctx context.Context) (*wire.Member, error) {
	if peer := s.Membership.Member(link.Caller(ctx)); peer != nil {
		return peer, nil
	}
	return nil, wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this call is for members")
}

func (s *Server) callingHospital(ctx context.Context) (name string, err error) {
	err = s.Replica.ReadCached(func(v *ledger.View) (err error) {
		if party, _ := v.Party(link.Caller(ctx)); party.GetRevoked() {
			return ledger.Revoked(party)
		}
		name, err = v.HospitalName(link.Caller(ctx))
		return err
	})
	return name, err
}

// firmly runs a check, and lets a refusal stand only if it holds once this member is known to be current.
func (s *Server) firmly(ctx context.Context, check func() error) error {
	err := check()
	switch wire.ReasonOf(err) {
	case wire.Reason_REASON_UNSPECIFIED, wire.Reason_REASON_MALFORMED, wire.Reason_REASON_BAD_SIGNATURE, wire.Reason_REASON_BAD_MODEL:
		return err // no later state could change these, but for the limits on a model: see byLatestTerms
	}
	if err := s.Replica.AwaitReadIndex(ctx); err != nil {
		return err
	}
	err = check()
	if wire.ReasonOf(err) != wire.Reason_REASON_NOT_OPEN {
		return err
	}
	// The ledger learns of an opening or a close only some blocks after it.
	if err := s.awaitLedgersTime(ctx, s.hasKeptAppointments); err != nil {
		return err
	}
	return check()
}

// byLatestTerms lets the refusal of a submission's model stand only if no amendment can have raised the limits that it was judged by.
// A client believes one from f+1 members, and would not try again. Admission is costly, so it is not repeated here.
func (s *Server) byLatestTerms(ctx context.Context, signed *wire.Signed, judge func() error) error {
	judgedFrom := s.Replica.Head().Height
	verdict := judge()
	if wire.ReasonOf(verdict) != wire.Reason_REASON_BAD_MODEL {
		return verdict
	}
	if err := s.Replica.AwaitReadIndex(ctx); err != nil {
		return err
	}
	submission, err := wire.Decode[wire.Submission](signed.GetPayload())
	if err != nil {
		return err
	}
	challenge, err := replica.Get(s.Replica, func(v *ledger.View) (*wire.Challenge, error) { return v.Challenge(submission.Challenge) })
	if err != nil {
		return err
	}
	if slices.ContainsFunc(challenge.Amended, func(at *wire.Moment) bool { return at.Height > judgedFrom }) {
		return errAmended
	}
	return verdict
}

var errAmended = errors.New("the challenge has been amended meanwhile; send the model again")

// errorCodes gives each handler's error the code that tells a caller what to do.
type errorCodes struct{}

func (errorCodes) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, withCode(err)
	}
}

func (errorCodes) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return withCode(next(ctx, stream))
	}
}

func (errorCodes) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func withCode(err error) error {
	// Only this member's own verdict may travel as one: a peer's error is not passed on as it is.
	switch _, coded := err.(*connect.Error); {
	case err == nil || coded:
		return err
	case wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED:
		return link.Send(err)
	case errors.Is(err, blobs.ErrMissing):
		return connect.NewError(connect.CodeNotFound, blobs.ErrMissing)
	default:
		return connect.NewError(connect.CodeUnavailable, errors.New(err.Error()))
	}
}

// hashOf refuses bytes from a caller that cannot be a hash or an id.
func hashOf(b []byte) (blobs.Hash, error) {
	if len(b) != wire.HashSize {
		return blobs.Hash{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "a hash or an id has %d bytes, not %d", wire.HashSize, len(b))
	}
	return blobs.Hash(b), nil
}
