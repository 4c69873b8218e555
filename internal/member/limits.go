package member

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/fair"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/wire"
	"github.com/tallyboard/tallyboard/internal/wire/wireconnect"
)

// limits keeps a flood from any one party, or from strangers, from starving the others.
// What it turns away is told when to try again, and nothing that was saved is ever dropped.
type limits struct {
	// For requests under way, in bytes. Strangers have their own: with enough addresses, each of
	// theirs is a smaller holder than any member.
	memory, strangersMemory *fair.Pool

	cores *fair.Turns // for the public's requests, which leave half of the machine to the main job

	// Each of these is by the key that signed the thing, whoever brings it.
	models      *fair.Rates // that a team makes this member store
	posts       *fair.Rates // entries by members and organisers
	beats       *fair.Rates // entries by hospitals
	lateReports *fair.Rates
	lodgings    *fair.Rates // columns that a hospital makes this member check and store

	// By the party that sends them.
	badReports                 *fair.Rates
	badInferences              *fair.Rates // one can take most of a second to refuse
	notes, entries, entryBytes *fair.Rates
}

func newLimits() *limits {
	return &limits{
		memory:          fair.NewPool(384 << 20),
		strangersMemory: fair.NewPool(256 << 20),
		cores:           fair.NewTurns(max(cores/2, 2)),

		models:      fair.NewRates(1.0/60, 3*ledger.DailyQuota),
		posts:       fair.NewRates(50, 2000),
		beats:       fair.NewRates(4, 20),
		lodgings:    fair.NewRates(1.0/60, 30),
		lateReports: fair.NewRates(4, 8),

		badReports:    fair.NewRates(4, 40),
		badInferences: fair.NewRates(1.0/5, 8),

		// Each is some ten times what a member sends at the peak of a rush.
		notes:      fair.NewRates(4000, 8000),
		entries:    fair.NewRates(400, 4000),
		entryBytes: fair.NewRates(1<<20, 8<<20),
	}
}

// budget is the most that a call's request may have, and about what its answer takes, in bytes.
type budget struct{ request, answer int }

func budgetOf(procedure string) budget {
	switch procedure {
	case wireconnect.PublicServiceSubmitProcedure, wireconnect.PeerServiceRelayProcedure:
		return budget{request: link.MaxRequest}
	case wireconnect.PublicServicePostProcedure:
		return budget{request: ledger.MaxEntryBytes}
	case wireconnect.HospitalServiceDeliverProcedure, wireconnect.HospitalServiceLodgeProcedure:
		return budget{request: wire.MaxReportBytes}
	case wireconnect.PeerServiceGossipProcedure:
		return budget{request: 2 << 20}
	case wireconnect.PublicServiceGetReceiptProcedure, wireconnect.PublicServiceGetReportsProcedure,
		wireconnect.HospitalServiceGetModelProcedure, wireconnect.PeerServiceCopyModelProcedure:
		return budget{request: 1 << 10, answer: 1 << 20}
	case wireconnect.PublicServiceGetBlocksProcedure, wireconnect.RecoveryServiceGetSnapshotProcedure, wireconnect.RecoveryServiceGetFootingProcedure,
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

type ownerKey struct{}

// metered claims memory for a request before any of it is read.
func (m *member) metered(next http.Handler) http.Handler {
	const overhead = 48 << 10 // a goroutine, buffers, and a small answer
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		party, err := read(m.replica, func(v *ledger.View) (*wire.Party, error) { return v.Party(link.Caller(r.Context())) })
		known := err == nil && !party.Revoked
		owner, memory := link.Own(r.Context(), known), m.limits.memory
		if !known {
			memory = m.limits.strangersMemory
		}
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), ownerKey{}, owner))
		defer cancel()

		size := budgetOf(r.URL.Path)
		if r.ContentLength >= 0 {
			size.request = int(min(r.ContentLength, int64(size.request)))
		}
		// A request is held twice: as it came, and parsed.
		claim := memory.Claim(owner, overhead+2*size.request+size.answer, func() {
			cancel()
			// A handler that is reading or writing does not look at its context.
			control := http.NewResponseController(w)
			_ = control.SetReadDeadline(time.Unix(1, 0))
			_ = control.SetWriteDeadline(time.Unix(1, 0))
		})
		if claim == nil {
			writeError(w, r, link.Busy("this member has too many of your requests under way", time.Second))
			return
		}
		defer claim.Release()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// inTurn runs the costly part of a request when its caller's turn comes.
func (m *member) inTurn(ctx context.Context, work func() error) error {
	owner, _ := ctx.Value(ownerKey{}).(string)
	return m.limits.cores.Do(ctx, owner, work)
}

// allowNote reports whether a peer is within its rates. Any note may be lost, so the rest are dropped.
func (l *limits) allowNote(from *wire.Member, note *wire.Note) bool {
	owner := string(from.Card.Key)
	if entry, ok := note.Is.(*wire.Note_Entry); ok {
		return l.entries.Take(owner, 1) == 0 && l.entryBytes.Take(owner, len(entry.Entry)) == 0
	}
	return l.notes.Take(owner, 1) == 0
}

// take takes n from a key's rate, or returns the error that says how long to wait.
func take(rates *fair.Rates, key []byte, n int, what string) error {
	if wait := rates.Take(string(key), n); wait > 0 {
		return link.Busy(what, wait)
	}
	return nil
}
