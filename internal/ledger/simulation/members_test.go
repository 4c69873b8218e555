package simulation

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type member struct {
	id         uint32
	skewMs     int64
	pausedTill int
	sent       map[string]int // the turn in which each item was last vouched for
	lostOne    bool           // its last vouch was lost, so the next will not be
}

// castMembers makes up to f members liars or paused.
func (w *world) castMembers() {
	for i, id := range w.rand.Perm(len(w.Everyone())) {
		m := &member{id: uint32(id), skewMs: w.rand.Int64N(6_000) - 3_000, sent: map[string]int{}}
		if i < w.Faulty() && w.chance(75) {
			w.liars = append(w.liars, m.id)
			continue
		}
		if i < w.Faulty() {
			m.pausedTill = w.rand.IntN(w.healAt)
		}
		w.members = append(w.members, m)
	}
}

func (w *world) membersAct() {
	for _, m := range w.members {
		if w.turn < m.pausedTill || !w.isMember(m.id) {
			continue
		}
		if vouch := w.honestVouch(m); proto.Size(vouch) > 0 {
			vouch.ClockMs = w.nowMs + m.skewMs
			m.lostOne = !m.lostOne && !w.healed() && w.chance(10)
			if !m.lostOne {
				w.vouch(m.id, vouch)
				w.sendTrimmed(m.id, vouch)
			}
		}
	}
	for _, liar := range w.liars {
		if !w.healed() && w.chance(50) {
			w.vouch(liar, w.lyingVouch())
		}
		if !w.healed() && len(w.ordered) > 0 && w.chance(25) {
			w.send(parcel{entry: pick(w, w.ordered...)})
		}
	}
}

// sendTrimmed sends what is new in a vouch by itself, as a member does if the rules refuse the whole as padded.
func (w *world) sendTrimmed(member uint32, vouch *wire.Vouch) {
	if wire.ReasonOf(ledger.Try(w.Store, w.At, w.Vouch(member, vouch))) == wire.Reason_REASON_QUOTA {
		w.vouch(member, ledgertest.Must(w.view.Trim(member, vouch)))
	}
}

func (w *world) vouch(member uint32, vouch *wire.Vouch) {
	w.send(parcel{entry: w.Vouch(member, vouch), member: member, vouch: vouch})
}

// honestVouch lists what the member holds and the ledger does not show.
func (w *world) honestVouch(m *member) *wire.Vouch {
	v := new(wire.Vouch)
	due := func(item string) bool {
		if last, sent := m.sent[item]; sent && w.turn < last+resendTurns {
			return false
		}
		m.sent[item] = w.turn
		return true
	}
	for _, s := range w.submissions {
		// A member allows a few seconds either side of its own midnight.
		today := s.signed != nil && ledger.Day(w.nowMs+m.skewMs-10_000) <= s.day && s.day <= ledger.Day(w.nowMs+m.skewMs+10_000)
		if today && !s.answered && !s.badModel && !slices.Contains(ledger.FindOffer(w.agenda, &wire.OfferRef{Submission: s.signed}).GetVouchers(), m.id) && due(string(s.signed.Signature)) {
			v.Offers = append(v.Offers, &wire.OfferRef{Submission: s.signed})
		}
	}
	for _, id := range w.agenda.Jobs {
		if job := ledgertest.Must(w.view.Job(id)); job.Waits && !slices.Contains(job.Vouchers, m.id) && due(string(id)) {
			v.Jobs = append(v.Jobs, id)
		}
	}
	for _, r := range w.reports {
		if list := w.listFor(m, r, v); list != nil && due(string(r.ref.Hash)) {
			*list = append(*list, r.ref)
		}
	}
	for _, number := range w.agenda.Decrypting {
		if !ledger.HasClaimed(ledgertest.Must(w.view.Progress(number)), m.id) && due(fmt.Sprint(number)) {
			v.Shared = append(v.Shared, number)
			v.Decryptions = append(v.Decryptions, &wire.Decryption{Tally: number, Counts: w.plaintext(w.tally(number)), ShareSet: wire.Hash(nil), Sharing: w.sharing(), Coin: coinOf(w.tally(number))})
		}
	}
	return v
}

// listFor returns the list in v in which a member would now put a report, or nil.
func (w *world) listFor(m *member, r *report, v *wire.Vouch) *[]*wire.ReportRef {
	t, progress := w.tally(r.ref.Tally), ledgertest.Must(w.view.Progress(r.ref.Tally))
	var vouchers []uint32
	for _, candidate := range ledger.Candidates(progress, r.ref.Seat) {
		if bytes.Equal(candidate.Hash, r.ref.Hash) {
			vouchers = candidate.Vouchers
		}
	}
	canFetch := slices.ContainsFunc(vouchers, func(id uint32) bool { return !slices.Contains(w.liars, id) })
	switch {
	case !slices.Contains(r.sentTo, m.id) && !canFetch:
	case r.isFalse:
		if t.Seal == nil && !ledger.HasAccused(progress, m.id, wire.Role_ROLE_HOSPITAL, r.ref.Seat, w.Faulty()) {
			return &v.FalseReports
		}
	case t.Seal != nil:
		duty := ledger.DutyOn(ledgertest.Must(w.view.Hospital(ledgertest.HospitalName(r.ref.Seat))), t.Panel)
		if w.turn < r.made+2*resendTurns && ledger.WantsLate(duty, w.spec(t.Panel), w.Faulty(), t.Number) {
			return &v.Reports
		}
	case ledger.Counted(progress, r.ref.Seat) == nil && !slices.Contains(vouchers, m.id):
		return &v.Reports
	}
	return nil
}

// lyingVouch mixes truth with falsehood. Liars agree on their made-up hashes and counts.
func (w *world) lyingVouch() *wire.Vouch {
	v := &wire.Vouch{ClockMs: pick(w, 0, w.nowMs, w.nowMs+1e9, -1<<63, 1<<63-1)}
	for _, s := range w.submissions {
		if len(s.everSigned) > 0 && w.chance(15) {
			v.Offers = append(v.Offers, &wire.OfferRef{Submission: pick(w, s.everSigned...)})
		}
	}
	for _, r := range w.reports {
		if w.chance(20) {
			list := pick(w, &v.Reports, &v.Reports, &v.FalseReports)
			*list = append(*list, r.ref)
		}
	}
	for range 3 {
		number := uint64(w.rand.IntN(int(w.agenda.Tallies) + 2))
		v.Reports = append(v.Reports, ledgertest.MadeUp(number, w.rand.Uint32N(21), "by a liar"))
		v.Decryptions = append(v.Decryptions, &wire.Decryption{Tally: number, Counts: []uint64{9, 9, 9, 9}, ShareSet: wire.Hash(nil), Sharing: w.sharing()})
		if t, _ := w.view.Tally(number); t.GetJob() != nil {
			v.Decryptions[len(v.Decryptions)-1].Counts = slices.Repeat([]uint64{9}, ledgertest.Must(w.view.Terms(t)).Decrypted)
		}
		v.FalseShares = append(v.FalseShares, &wire.ShareRef{Tally: number, Member: w.members[0].id, Hash: wire.Hash(nil)})
	}
	return v
}

// plaintext stands in for the sum of a sealed tally. It differs for any other cohort.
func (w *world) plaintext(t *wire.Tally) []uint64 {
	hash := wire.Digest("plaintext", t.Seal.Reports...)
	counts := make([]uint64, ledgertest.Must(w.view.Terms(t)).Decrypted)
	copy(counts, []uint64{uint64(hash[0]), uint64(hash[1]), uint64(hash[2]), t.Number})
	return counts
}

// coinOf stands in for the coin of a tally with noise.
func coinOf(t *wire.Tally) []byte {
	if t.NoiseWidth == 0 {
		return nil
	}
	return wire.Hash(t.Id)
}

// sharing is that of the first key, which every challenge here has.
func (w *world) sharing() uint32 { return form.Sharing(ledgertest.Must(w.view.Key(1))) }

func (w *world) tally(number uint64) *wire.Tally { return ledgertest.Must(w.view.Tally(number)) }

func (w *world) spec(panel string) *wire.ChallengeSpec {
	return ledgertest.Must(w.view.Challenge(ledgertest.Must(w.view.Panel(panel)).Challenge)).Spec
}
