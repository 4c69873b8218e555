package ledger

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Every member keeps each accepted entry for good, so no party may be able to have bytes accepted without end.
// What a pending score waits for has no allowance, since an honest member that ran out of one could stop every score.
// There the rules refuse padding instead.
const (
	// A list is taken if an eighth of its bytes count, give or take a few items.
	paddingFactor = 8
	paddingSlack  = 256

	// MaxClaims bounds the claims of overruns in one sign of life.
	MaxClaims = 32

	// dailyBytes is for a member's words on motions and restores, and for a hospital's enrolments and consents. It is room for
	// 64 of the largest. Teams are many, so each has less, which is room for some 300 choices.
	dailyBytes     = 16 << 20
	dailyTeamBytes = 64 << 10
	// dailySkipBytes lets a team, a hospital or a code void some 1,600 refused requests. It is apart, so that a key can void one that was over its allowance.
	dailySkipBytes = 256 << 10

	// dailyLoneOffers bounds the offers that one member brings in and no honest one need have vouched for. With a team's
	// key, a liar could make those up for ever. A member that has reached it still joins the offers that others bring in.
	dailyLoneOffers = 4096
	// A team can use that up at honest members, with submissions that expire before their peers see them.
	// So a member may always bring in this many of each team's.
	dailyLoneOffersOfTeam = 2 * DailyQuota
)

func isPadded(counted, all int) bool { return all > paddingFactor*counted+paddingSlack }

func errPadded(what string) error {
	return wire.Refuse(wire.Reason_REASON_QUOTA, "too little of this %s is new; send only what the ledger lacks", what)
}

// withinAllowance runs the rule for an entry, and charges its author if it is of a kind that could be repeated for ever.
func (s *step) withinAllowance(author []byte, entry *wire.Entry, size int, rule func() error) error {
	account, most := author, dailyBytes
	switch entry.Step.(type) {
	case *wire.Entry_Approve, *wire.Entry_Withdraw, *wire.Entry_Enrol, *wire.Entry_Consent:
	case *wire.Entry_Choose:
		most = dailyTeamBytes
	case *wire.Entry_Skip:
		account = slices.Concat(author, []byte("skips"))
		if identity.MemberByKey(s.roster, author) == nil && !s.organises(author, entry.GetSkip()) {
			most = dailySkipBytes
		}
	default:
		return rule()
	}
	allowance := s.allowanceOf(account)
	used := int(allowance.Bytes) + size
	if used > most {
		return wire.Refuse(wire.Reason_REASON_QUOTA, "this key has put its %d KiB for today on the ledger; it can go on at %s", most>>10, DayEnd(allowance.Day).Format(quotaTimeFormat))
	}
	if err := rule(); err != nil {
		return err
	}
	allowance.Bytes = uint32(used)
	state.Allowances.Put(s.View, state.BytesID(account), allowance)
	return nil
}

// allowanceOf returns what a key has used today. A change to it must be put back.
func (s *step) allowanceOf(key []byte) *wire.Allowance {
	if allowance := state.Allowances.Get(s.View, state.BytesID(key)); allowance != nil && allowance.Day == Day(s.At().TimeMs) {
		return allowance
	}
	return &wire.Allowance{Day: Day(s.At().TimeMs)}
}

// loneAccounts returns the names of a member's allowance, and of the one that it has for a team.
func (s *step) loneAccounts(member uint32, teamKey []byte) (own, forTeam []byte) {
	own = identity.MemberByID(s.roster, member).GetCard().GetKey()
	return own, slices.Concat(own, teamKey)
}

func (s *step) mayBringOffer(member uint32, teamKey []byte) bool {
	own, forTeam := s.loneAccounts(member, teamKey)
	return s.allowanceOf(own).LoneOffers < dailyLoneOffers || s.allowanceOf(forTeam).LoneOffers < dailyLoneOffersOfTeam
}

// countLone charges the member that brought an offer in, and gives that back with the vouch that makes f+1.
func (s *step) countLone(offer *wire.Offer) {
	own, forTeam := s.loneAccounts(offer.Vouchers[0], offer.Submission.Author)
	for _, key := range [][]byte{own, forTeam} {
		allowance := s.allowanceOf(key)
		if len(offer.Vouchers) == 1 {
			allowance.LoneOffers++
		}
		if len(offer.Vouchers) == s.faulty+1 && allowance.LoneOffers > 0 {
			allowance.LoneOffers--
		}
		state.Allowances.Put(s.View, state.BytesID(key), allowance)
	}
	if s.allowanceOf(forTeam).LoneOffers == 0 {
		state.Allowances.Remove(s.View, state.BytesID(forTeam))
	}
}

// vouch counts each item by itself. One that is stale or false is passed over and spoils no other,
// because members vouch for what they saw a moment ago.
func (s *step) vouch(member uint32, vouch *wire.Vouch) error {
	if err := s.checkPadding(member, vouch); err != nil {
		return err
	}
	counted := false
	for range s.countItems(member, vouch, vouch.Reports) {
		counted = true
	}
	if !counted {
		return errNothingNew()
	}
	return nil
}

func errNothingNew() error {
	return wire.Refuse(wire.Reason_REASON_REPLAYED, "this vouch holds nothing new")
}

// checkPadding tries a vouch on a scratch copy of the state, until enough of it has counted.
func (s *step) checkPadding(member uint32, vouch *wire.Vouch) error {
	all := proto.Size(vouch)
	counted, toTry := s.siftReports(member, vouch, all)
	if !isPadded(counted, all) {
		return nil
	}
	for item := range s.scratch().countItems(member, vouch, toTry) {
		counted += proto.Size(item)
		if !isPadded(counted, all) {
			return nil
		}
	}
	if counted == 0 {
		return errNothingNew()
	}
	return errPadded("vouch")
}

// siftReports spares the usual vouch a copy of its tallies' reports, which grows with the panel. It returns the bytes of some that count, and those that
// only a trial can judge. It changes no verdict: reports from different seats or on different tallies that are collecting each count or not,
// whatever the others do, and whatever offers and jobs come before them.
func (s *step) siftReports(member uint32, vouch *wire.Vouch, all int) (counted int, toTry []*wire.ReportRef) {
	seen := map[[2]uint64]bool{}
	for i := 0; i < len(vouch.Reports) && isPadded(counted, all); i++ {
		ref := vouch.Reports[i]
		place := [2]uint64{ref.Tally, uint64(ref.Seat)}
		switch t, _, duty := s.locate(ref); {
		case len(vouch.FalseReports) > 0 || seen[place] || (t.GetSeal() != nil && WantsLate(duty, s.SpecOf(t.Panel), s.faulty, t.Number)):
			return 0, vouch.Reports
		case t != nil && t.Seal == nil && isNews(state.Progresses.Edit(s.View, state.NumberID(t.Number)), member, ref):
			counted += proto.Size(&wire.Vouch{Reports: vouch.Reports[i : i+1]})
		}
		seen[place] = true
	}
	return counted, nil
}

// scratch returns a step whose changes are thrown away.
func (v *View) scratch() *step { return newStep(&View{v.Scratch()}) }

// Trim returns the items of a member's vouch that would count now. A member whose vouch was refused as padded sends
// those by themselves. Otherwise liars who are quick on all reports but one could make its word on that one count for nothing.
func (v *View) Trim(member uint32, vouch *wire.Vouch) (_ *wire.Vouch, err error) {
	defer state.Catch(&err)
	trimmed := new(wire.Vouch)
	for item := range v.scratch().countItems(member, vouch, vouch.Reports) {
		proto.Merge(trimmed, item)
	}
	if len(trimmed.Offers) > 0 {
		trimmed.ClockMs = vouch.ClockMs
	}
	return trimmed, nil
}

// countItems applies a vouch, with these of its reports, as far as it is read, and yields each item that counts, as a vouch of its own.
func (s *step) countItems(member uint32, vouch *wire.Vouch, reports []*wire.ReportRef) iter.Seq[*wire.Vouch] {
	return func(yield func(*wire.Vouch) bool) {
		for i, ref := range vouch.Offers {
			if s.vouchOffer(member, ref, vouch.ClockMs) && !yield(&wire.Vouch{Offers: vouch.Offers[i : i+1]}) {
				return
			}
		}
		for i, id := range vouch.Jobs {
			if s.vouchJob(member, id) && !yield(&wire.Vouch{Jobs: vouch.Jobs[i : i+1]}) {
				return
			}
		}
		for i, ref := range vouch.FalseReports {
			if s.accuseHospital(member, ref) && !yield(&wire.Vouch{FalseReports: vouch.FalseReports[i : i+1]}) {
				return
			}
		}
		for i, ref := range reports {
			if s.vouchReport(member, ref) && !yield(&wire.Vouch{Reports: reports[i : i+1]}) {
				return
			}
		}
		if s.settleBefore(vouch.Commitments) && !yield(new(wire.Vouch)) {
			return
		}
		for i, signed := range vouch.Commitments {
			if s.noteCommitment(signed) && !yield(&wire.Vouch{Commitments: vouch.Commitments[i : i+1]}) {
				return
			}
		}
		for i, number := range vouch.Shared {
			if s.noteShare(member, number) && !yield(&wire.Vouch{Shared: vouch.Shared[i : i+1]}) {
				return
			}
		}
		for i, ref := range vouch.FalseShares {
			if s.accuseMember(member, ref) && !yield(&wire.Vouch{FalseShares: vouch.FalseShares[i : i+1]}) {
				return
			}
		}
		for i, decryption := range vouch.Decryptions {
			if s.vouchDecryption(member, decryption) && !yield(&wire.Vouch{Decryptions: vouch.Decryptions[i : i+1]}) {
				return
			}
		}
	}
}
