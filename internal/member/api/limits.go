package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// The classes of caller, beside [link.Strangers].
const (
	members   = link.MemberClass
	hospitals = "hospitals"
	teams     = "teams"
)

// limits keeps a flood from any one party, or from strangers, from starving the others.
// What it turns away is told when to try again, and nothing that was saved is ever dropped.
type limits struct {
	// memory is for requests under way, in bytes. Each class has a pool of its own, and nothing that
	// teams or strangers do can take a hospital's or another member's ordinary needs: see sparedBytes.
	memory  map[string]*fair.Pool
	leaving map[string]chan struct{} // by class too: see maxLeaving
	scratch *fair.Pool               // of the disk, for the wide receipts that are being sent

	cores     *fair.Turns // for state proofs and other short work
	admission *fair.Turns // for compiling models, behind which no read must wait. With those, it leaves some cores to checking reports
	disk      *fair.Turns // for reading blobs, which need not wait behind those
	bulk      *fair.Turns // for reading large models, which no other blob must wait behind
	wide      *fair.Turns // for the state proofs of the widest panels: see wideProofBytes
	ranking   *fair.Turns // for the tops of long boards
	cold      *fair.Turns // for reading the archive, whose storage may hang
	digesting *fair.Turns // for reading a model through for its digests, which must not wait behind each hospital's download of it

	// Each of these is by the key that signed the thing, whoever brings it.
	posts   *fair.Rates // entries by members and organisers
	wakings *fair.Rates // blocks that are made only to bring the ledger's time up to date, for all callers together
	beats   *fair.Rates // entries by hospitals
	asks    *fair.Rates // requests to join, by the member whose code they bear; each 64 KiB of a sample counts as one more

	// For all uploads together, in bytes. On a fast network they would otherwise take a core, and fill the heap with garbage.
	uploaded *fair.Rates
	probes   *fair.Rates // likewise, for all who measure their lines

	// By the party that sends them.
	messages, entries, entryBytes *fair.Rates
	questions                     *fair.Rates // polls whose answers must be signed
	lastVotes                     *fair.Rates // questions for those that come by gossip
	remakes                       *fair.Rates // shares of published tallies
	fragments                     *fair.Rates // that a peer passes on
	coded                         *fair.Rates // bytes of the reports whose fragments a hospital sends
}

const (
	// sparedBytes is how much of a peer's calls stays outside the capacity, beside its stream.
	sparedBytes = 1 << 20
	// Each hospital is spared its stream. All of them together are spared some more, with which they fetch models.
	sparedToHospital, sparedToHospitals = 64 << 10, 16 << 20
)

// peerStreamBytes is for the two streams that each peer holds for good.
var peerStreamBytes = sizesOf(link.GossipStream).answer + sizesOf(link.FragmentsStream).answer

// allowFor makes room for so many peers. It takes none back, which would cut off those that are about to leave.
func (l *limits) allowFor(peers int) { l.memory[members].Enlarge(peersBytes(peers)) }

func peersBytes(peers int) int { return 96<<20 + peers*peerStreamBytes }

func newLimits(peers, cores int) *limits {
	leaving := map[string]chan struct{}{}
	for _, class := range []string{members, hospitals, teams, link.Strangers} {
		leaving[class] = make(chan struct{}, maxLeaving)
	}
	return &limits{
		leaving: leaving,
		// Each pool fits the largest request, and that of hospitals two lasting ones from each of 2,000.
		memory: map[string]*fair.Pool{
			members:        fair.Memory.PoolSparing(peersBytes(peers), sparedBytes+peerStreamBytes),
			hospitals:      fair.Memory.CrowdedPool(208<<20, sparedToHospital, sparedToHospitals),
			teams:          fair.Memory.Pool(112 << 20),
			link.Strangers: fair.Memory.Pool(80 << 20),
		},
		scratch: fair.NewPool(768 << 20),

		cores:     fair.NewTurns(max(cores/4, 2)),
		admission: fair.NewTurns(max(cores/2, 2)),
		disk:      fair.NewTurns(2),
		bulk:      fair.NewTurns(2),
		wide:      fair.NewTurns(1),
		ranking:   fair.NewTurns(1),
		cold:      fair.NewTurns(2),
		digesting: fair.NewTurns(2),

		posts:   fair.NewRates(50, 2000),
		wakings: fair.NewRates(1, 4),
		beats:   fair.NewRates(4, 20),
		asks:    fair.NewRates(4, 200),

		uploaded: fair.NewRates(64<<20, 8<<20),
		probes:   fair.NewRates(512<<10, 32<<20),

		remakes: fair.NewRates(0.5, 32),
		coded:   fair.NewRates(fragments.ReportBytesPerSecond, fragments.ReportBytesAtOnce),

		// Each is some ten times what a member sends at the peak of a rush.
		messages:   fair.NewRates(4000, 8000),
		fragments:  fair.NewRates(20_000, 40_000),
		lastVotes:  fair.NewRates(1, 2),
		questions:  fair.NewRates(1000, 1000),
		entries:    fair.NewRates(400, 4000),
		entryBytes: fair.NewRates(1<<20, 8<<20),
	}
}

// callSizes has the most that a call's request may have, in bytes. An answer that is not built in the caller's
// turn is charged before it is built, so that a thousand cannot be built at once.
// A stream has a limit for each message instead.
type callSizes struct{ request, answer, message int }

// uploadBuffers is what one upload holds before its handler has read it: a full receive window, and the frames around that.
const uploadBuffers = 5 << 20

func sizesOf(procedure string) callSizes {
	switch procedure {
	case wireconnect.PublicServiceSubmitProcedure, wireconnect.PeerServiceRelayProcedure:
		return callSizes{request: link.MaxRequest}
	case wireconnect.PublicServicePutPartProcedure:
		return callSizes{request: link.UploadPartBytes + form.MaxEntryBytes}
	case wireconnect.PublicServiceUploadProcedure:
		// The limit is for each message. An upload keeps its link's receive buffer full, which no read is charged for.
		return callSizes{request: link.UploadPartBytes + 1<<10, answer: uploadBuffers}
	case wireconnect.PublicServiceGetRecordsProcedure:
		return callSizes{request: 64 << 10}
	case wireconnect.PublicServiceGetEvidenceProcedure:
		return callSizes{request: 4 << 10}
	case wireconnect.PublicServiceAskProcedure:
		return callSizes{request: inbox.MaxBytes}
	case wireconnect.PublicServicePostProcedure:
		return callSizes{request: form.MaxEntryBytes}
	case wireconnect.RecoveryServiceIntroduceProcedure, wireconnect.RecoveryServiceRecoverProcedure, wireconnect.RecoveryServiceMendProcedure:
		return callSizes{request: recovery.MaxIntroductionBytes}
	case wireconnect.RecoveryServiceRemindProcedure:
		return callSizes{request: recovery.MaxReminderBytes}
	case link.RequestsStream:
		return callSizes{message: wire.MaxReportBytes} // the intake bounds how many are held
	case link.FragmentsStream:
		return callSizes{message: fragments.MaxBytes + 256<<10, answer: 2*fragments.MaxBytes + 512<<10}
	case link.GossipStream:
		return callSizes{message: 2 << 20, answer: 4 << 20} // one is held at a time, as it came and parsed
	case wireconnect.RecoveryServiceGetSnapshotProcedure, wireconnect.RecoveryServiceGetBootstrapStateProcedure,
		wireconnect.RecoveryServiceGetDecisionsProcedure, wireconnect.RecoveryServiceGetCertifiedSnapshotProcedure:
		return callSizes{request: 1 << 10, answer: maxPageBytes}
	default:
		return callSizes{request: 1 << 10}
	}
}

func readLimit(call connect.Spec) []connect.HandlerOption {
	return []connect.HandlerOption{link.Reading(sizesOf(call.Procedure).request)}
}

// ownerOf returns whom to charge for a request. Its first name is the caller's class.
//
// An organiser can invite any number of teams, but a challenge needs f+1 members. So teams are grouped by
// challenge. A team that is in several counts under the least busy, so that no invitation can do it harm.
func (s *Server) ownerOf(r *http.Request) fair.Owner {
	key, owner := link.Caller(r.Context()), link.Stranger(r.RemoteAddr)
	if key == nil {
		return owner
	}
	if s.Membership.Member(key) != nil {
		s.limits.allowFor(s.Membership.Count())
		return fair.Owner{members, string(key)}
	}
	// A caller whom this member cannot look up is a stranger.
	_ = s.Replica.ReadCached(func(v *ledger.View) error {
		party, err := v.Party(key)
		switch {
		case err != nil || party.Revoked:
		case party.Role == wire.Role_ROLE_HOSPITAL:
			owner = fair.Owner{hospitals, party.Name}
		case party.Role == wire.Role_ROLE_TEAM:
			if team, err := v.Team(key); err == nil && len(team.Challenges) > 0 {
				owner = fair.Owner{teams, s.limits.leastBusy(team.Challenges), party.Name}
			}
		}
		return nil
	})
	return owner
}

// pacedAs says how fast a caller is read. Each team and hospital has a party's rate, and all strangers have one together.
// A challenge's teams also share a group's rate, since its organiser can make up any number, and all challenges share a class's.
// A member, which relays for many, has a group's.
// All hospitals share a group's rate too, except on their streams. A link takes a body in before anyone is charged for it, and a stream does not.
func pacedAs(owner fair.Owner, isHTTP2 bool) link.Pacing {
	party := owner[0] + "/" + owner[len(owner)-1]
	switch owner[0] {
	case link.Strangers:
		return link.Pacing{Party: link.Strangers}
	case teams:
		return link.Pacing{Party: party, Group: teams + "/" + owner[1], Class: teams}
	case members:
		return link.Pacing{Group: party}
	default:
		if isHTTP2 {
			return link.Pacing{Party: party, Group: hospitals}
		}
		return link.Pacing{Party: party}
	}
}

func (l *limits) leastBusy(challenges []string) string {
	held := func(challenge string) int { return l.memory[teams].Held(fair.Owner{challenge}) }
	return slices.MinFunc(challenges, func(a, b string) int { return cmp.Compare(held(a), held(b)) })
}

// inTurn runs the costly part of a request when its caller's turn comes.
func (s *Server) inTurn(ctx context.Context, work func() error) error {
	defer steps.Time("turn")()
	return s.limits.cores.Do(ctx, accountOf(ctx).ownerOrNil(), work)
}

// admitInTurn is that for admitting a model.
func (s *Server) admitInTurn(ctx context.Context, admit func() error) error {
	return s.limits.admission.Do(ctx, accountOf(ctx).ownerOrNil(), admit)
}

// allowMessage reports whether a peer is within its rates. Any message may be lost, so the rest are dropped.
func (l *limits) allowMessage(from *wire.Member, message *wire.GossipMessage) bool {
	owner := string(from.Card.Key)
	if entry, ok := message.Is.(*wire.GossipMessage_Entry); ok {
		return l.entries.Take(owner, 1) == 0 && l.entryBytes.Take(owner, len(entry.Entry)) == 0
	}
	if ping := message.GetPing(); ping.GetQuestion() != nil && l.questions.Take(owner, 1) > 0 {
		ping.Question = nil // it is answered unsigned
	}
	return l.messages.Take(owner, 1) == 0
}
