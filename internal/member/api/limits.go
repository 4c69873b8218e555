package api

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// limits keeps a flood from any one party, or from strangers, from starving the others.
// What it turns away is told when to try again, and nothing that was saved is ever dropped.
type limits struct {
	// For requests under way, in bytes. Strangers have their own: with enough addresses, each of
	// theirs is a smaller holder than any member.
	memory, strangersMemory *fair.Pool

	cores *fair.Turns // for the public's requests, which leave half of the machine to the main job

	// Each of these is by the key that signed the thing, whoever brings it.
	posts *fair.Rates // entries by members and organisers
	beats *fair.Rates // entries by hospitals

	// By the party that sends them.
	messages, entries, entryBytes *fair.Rates
	remakes                       *fair.Rates // shares of published tallies
}

func newLimits(members, cores int) *limits {
	// Each peer holds a stream of messages for good.
	streams := members * budgetOf(link.GossipStream).answer
	return &limits{
		memory:          fair.NewPool(336<<20 + streams),
		strangersMemory: fair.NewPool(256 << 20),
		cores:           fair.NewTurns(max(cores/2, 2)),

		posts: fair.NewRates(50, 2000),
		beats: fair.NewRates(4, 20),

		remakes: fair.NewRates(0.5, 32),

		// Each is some ten times what a member sends at the peak of a rush.
		messages:   fair.NewRates(4000, 8000),
		entries:    fair.NewRates(400, 4000),
		entryBytes: fair.NewRates(1<<20, 8<<20),
	}
}

// budget is the most that a call's request may have, and about what its answer takes, in bytes.
// A stream has a limit for each message instead.
type budget struct{ request, answer, message int }

func budgetOf(procedure string) budget {
	switch procedure {
	case wireconnect.PublicServiceSubmitProcedure, wireconnect.PeerServiceRelayProcedure:
		return budget{request: link.MaxRequest}
	case wireconnect.PublicServicePostProcedure:
		return budget{request: ledger.MaxEntryBytes}
	case link.RequestsStream:
		return budget{message: wire.MaxReportBytes} // the intake bounds how many are held
	case link.GossipStream:
		return budget{message: 2 << 20, answer: 4 << 20} // one is held at a time, as it came and parsed
	case wireconnect.PublicServiceGetReceiptProcedure, wireconnect.PublicServiceGetReportsProcedure,
		wireconnect.HospitalServiceGetModelProcedure, wireconnect.PeerServiceCopyModelProcedure:
		return budget{request: 1 << 10, answer: 1 << 20}
	case wireconnect.PublicServiceGetBlocksProcedure, wireconnect.RecoveryServiceGetSnapshotProcedure, wireconnect.RecoveryServiceGetBootstrapStateProcedure,
		wireconnect.RecoveryServiceGetDecisionsProcedure:
		return budget{request: 1 << 10, answer: maxPageBytes}
	case wireconnect.PublicServiceGetBoardProcedure:
		return budget{request: 1 << 10, answer: 256 << 10}
	default:
		return budget{request: 1 << 10}
	}
}

func readLimit(call connect.Spec) []connect.HandlerOption {
	return []connect.HandlerOption{link.Reading(budgetOf(call.Procedure).request)}
}

// An account is what one request has claimed. It is for the request's goroutine.
type account struct {
	owner  string
	memory *fair.Pool
	evict  func()
	answer int // what its first claim allows for that
	claims []*fair.Claim
}

type accountKey struct{}

func (a *account) claim(size int) error {
	claim := a.memory.Claim(a.owner, size, a.evict)
	if claim == nil {
		return link.Busy("this member has too many of your requests under way", time.Second)
	}
	a.claims = append(a.claims, claim)
	return nil
}

func (a *account) release() {
	for _, claim := range a.claims {
		claim.Release()
	}
}

// metered claims memory for a request before any of it is read.
func (s *Server) metered(next http.Handler) http.Handler {
	const overhead = 48 << 10 // a goroutine, buffers, and a small answer
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var party *wire.Party
		err := s.Replica.ReadCached(func(v *ledger.View) (err error) {
			party, err = v.Party(link.Caller(r.Context()))
			return err
		})
		known, size := err == nil && !party.Revoked, budgetOf(r.URL.Path)
		a := &account{owner: link.Own(r.Context(), known), memory: s.limits.memory, answer: size.answer}
		if !known {
			a.memory = s.limits.strangersMemory
		}
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), accountKey{}, a))
		defer cancel()
		a.evict = func() {
			cancel()
			// A handler that is reading or writing does not look at its context.
			control := http.NewResponseController(w)
			_ = control.SetReadDeadline(time.Unix(1, 0))
			_ = control.SetWriteDeadline(time.Unix(1, 0))
		}

		if r.ContentLength >= 0 {
			size.request = int(min(r.ContentLength, int64(size.request)))
		}
		// A request is held twice: as it came, and parsed.
		if err := a.claim(overhead + 2*size.request + size.answer); err != nil {
			writeError(w, r, err)
			return
		}
		defer a.release()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// reserve claims more for a request whose answer turns out to be larger than its budget.
func reserve(ctx context.Context, answer int) error {
	if a, ok := ctx.Value(accountKey{}).(*account); ok && answer > a.answer {
		return a.claim(answer - a.answer)
	}
	return nil
}

// inTurn runs the costly part of a request when its caller's turn comes.
func (s *Server) inTurn(ctx context.Context, work func() error) error {
	var owner string
	if a, ok := ctx.Value(accountKey{}).(*account); ok {
		owner = a.owner
	}
	return s.limits.cores.Do(ctx, owner, work)
}

// allowMessage reports whether a peer is within its rates. Any message may be lost, so the rest are dropped.
func (l *limits) allowMessage(from *wire.Member, message *wire.GossipMessage) bool {
	owner := string(from.Card.Key)
	if entry, ok := message.Is.(*wire.GossipMessage_Entry); ok {
		return l.entries.Take(owner, 1) == 0 && l.entryBytes.Take(owner, len(entry.Entry)) == 0
	}
	return l.messages.Take(owner, 1) == 0
}
