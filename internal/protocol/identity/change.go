package identity

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// FewestAfterRemoval is the smallest consortium in which a member may fail.
	FewestAfterRemoval = 4
	// MaxAdded bounds the newcomers of one change, whose handover travels in one piece.
	MaxAdded = 64
)

// Newcomers returns the members that a change of roster admits. Their ids follow the greatest so far, so no two who
// take office have the same one.
func Newcomers(roster *wire.Roster, change *wire.Change) (newcomers []*wire.Member) {
	cards := change.GetAdd()
	if change.GetAdmit() != nil {
		cards = []*wire.Card{change.Admit}
	}
	for i, card := range cards {
		newcomers = append(newcomers, &wire.Member{Id: uint32(len(roster.Members) + len(roster.Retired) + i), Card: card})
	}
	return newcomers
}

// Leavers returns the names of the members that a change retires.
func Leavers(change *wire.Change) []string {
	if change.GetRetire() != "" || change.GetAdmit() != nil {
		return []string{change.Retire}
	}
	return change.GetRemove()
}

// SizeAfter returns how many members a roster has after a change.
func SizeAfter(roster *wire.Roster, change *wire.Change) int {
	return len(roster.Members) + len(change.GetAdd()) - len(change.GetRemove())
}

// Succeed checks a change, and returns a new roster with it made.
func Succeed(roster *wire.Roster, change *wire.Change) (*wire.Roster, error) {
	if change.GetRoster() != roster.Epoch {
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "this is a change to roster %d, and the members are roster %d; make it again", change.GetRoster(), roster.Epoch)
	}
	if err := checkResize(roster, change); err != nil {
		return nil, err
	}
	if err := checkThreshold(SizeAfter(roster, change), int(change.GetThreshold())); err != nil {
		return nil, err
	}
	next := proto.CloneOf(roster)
	next.Epoch, next.Threshold = roster.Epoch+1, change.Threshold
	for _, name := range Leavers(change) {
		i := slices.IndexFunc(next.Members, func(m *wire.Member) bool { return m.Card.Name == name })
		if i < 0 {
			return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "no member is named %.60q; \"tallyboard consortium show\" lists them", name)
		}
		next.Retired = append(next.Retired, next.Members[i])
		next.Members = slices.Delete(next.Members, i, i+1)
	}
	if change.Retire != "" && change.Admit == nil {
		return nil, CheckMemberCard(nil)
	}
	for _, newcomer := range Newcomers(roster, change) {
		if err := CheckMemberCard(newcomer.Card); err != nil {
			return nil, err
		}
		next.Members = append(next.Members, newcomer)
	}
	// Names and keys are not used again either: old receipts and recorded lies go by them.
	cards := lists.Map(PastAndPresent(next), func(member *wire.Member) *wire.Card { return member.Card })
	if err := checkDistinct(cards); err != nil {
		return nil, err
	}
	return next, nil
}

// checkResize wants names in order, so that members who mean the same change approve the same motion.
func checkResize(roster *wire.Roster, change *wire.Change) error {
	names := slices.Clone(change.GetRemove())
	for _, card := range change.GetAdd() {
		names = append(names, card.GetName())
	}
	switch size := SizeAfter(roster, change); {
	case len(names) == 0:
	case change.Retire != "" || change.Admit != nil || (len(change.Add) > 0 && len(change.Remove) > 0):
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a change adds members, removes members or replaces one; make one after another")
	case !slices.IsSorted(names) || len(slices.Compact(slices.Clone(names))) < len(names):
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a change names each member once, in order")
	case len(change.Add) > MaxAdded || size > MaxMembers:
		return wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "a change adds at most %d members, up to %d in all", MaxAdded, MaxMembers)
	case len(change.Remove) > 0 && size < FewestAfterRemoval:
		return wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "that would leave fewer than %d members, of whom none may fail; add others first, or use \"tallyboard member replace\"", FewestAfterRemoval)
	}
	return nil
}
