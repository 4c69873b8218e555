package identity

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// MemberByKey returns the member of roster with this identity key, or nil.
func MemberByKey(roster *wire.Roster, key []byte) *wire.Member {
	return ByKey(roster.GetMembers(), key)
}

// MemberByID returns the member of roster with this id, or nil.
func MemberByID(roster *wire.Roster, id uint32) *wire.Member { return ByID(roster.GetMembers(), id) }

// PastAndPresent returns everyone who is on roster, or was on one before it.
func PastAndPresent(roster *wire.Roster) []*wire.Member {
	return slices.Concat(roster.GetMembers(), roster.GetRetired())
}

// ByKey returns the one with this identity key, or nil.
func ByKey(members []*wire.Member, key []byte) *wire.Member {
	for _, member := range members {
		if bytes.Equal(member.Card.GetKey(), key) {
			return member
		}
	}
	return nil
}

// ByID returns the one with this id, or nil.
func ByID(members []*wire.Member, id uint32) *wire.Member {
	for _, member := range members {
		if member.Id == id {
			return member
		}
	}
	return nil
}

// Newcomer returns the member that a change of roster admits, or nil. Its id is one more than the
// last, so none is ever used twice.
func Newcomer(roster *wire.Roster, change *wire.Change) *wire.Member {
	if change.GetAdmit() == nil {
		return nil
	}
	return &wire.Member{Id: roster.Members[len(roster.Members)-1].Id + 1, Card: change.Admit}
}

// Succeed checks a change, and returns a new roster with it made.
func Succeed(roster *wire.Roster, change *wire.Change) (*wire.Roster, error) {
	if change.GetRoster() != roster.Epoch {
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "this is a change to roster %d, and the members are roster %d; make it again", change.GetRoster(), roster.Epoch)
	}
	if err := checkThreshold(len(roster.Members), int(change.GetThreshold())); err != nil {
		return nil, err
	}
	next := proto.CloneOf(roster)
	next.Epoch, next.Threshold = roster.Epoch+1, change.Threshold
	if change.Retire == "" && change.Admit == nil {
		return next, nil
	}
	i := slices.IndexFunc(next.Members, func(m *wire.Member) bool { return m.Card.Name == change.Retire })
	if i < 0 {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "no member is named %.60q; \"tallyboard consortium show\" lists them", change.Retire)
	}
	if err := CheckMemberCard(change.Admit); err != nil {
		return nil, err
	}
	next.Retired = append(next.Retired, next.Members[i])
	next.Members = append(slices.Delete(next.Members, i, i+1), Newcomer(roster, change))
	// Names and keys are not used again either: old receipts and recorded lies go by them.
	var cards []*wire.Card
	for _, member := range PastAndPresent(next) {
		cards = append(cards, member.Card)
	}
	if err := checkDistinct(cards); err != nil {
		return nil, err
	}
	return next, nil
}
