package identity

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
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
	return lists.Find(members, func(member *wire.Member) bool { return bytes.Equal(member.Card.GetKey(), key) })
}

// ByID returns the one with this id, or nil.
func ByID(members []*wire.Member, id uint32) *wire.Member {
	return lists.Find(members, func(member *wire.Member) bool { return member.Id == id })
}

// InOffice returns those who were members after the block at a height, by rising id. It takes a roster from the ledger's state,
// since only that has the heights.
func InOffice(roster *wire.Roster, height uint64) (members []*wire.Member) {
	joined := JoinedHeights(roster)
	for i, member := range roster.Retired {
		if joined[member.Id] <= height && height < roster.RetiredHeights[i] {
			members = append(members, member)
		}
	}
	for _, member := range roster.Members {
		if joined[member.Id] <= height {
			members = append(members, member)
		}
	}
	slices.SortFunc(members, func(a, b *wire.Member) int { return cmp.Compare(a.Id, b.Id) })
	return members
}

// JoinedHeights returns the height of the handover by which each member came, by id. A founder's is 0.
func JoinedHeights(roster *wire.Roster) []uint64 {
	if len(roster.JoinedHeights) > 0 {
		return roster.JoinedHeights
	}
	return append(make([]uint64, len(roster.Members)), roster.RetiredHeights...) // each came as another left
}
