package mesh

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestABulkyModelReachesEveryMemberAndNoneSendsItMoreThanTwice(t *testing.T) {
	for members := 4; members <= 16; members++ {
		var (
			keys []*identity.Key
			all  []*peer
		)
		for id := range members {
			keys = append(keys, identity.NewKey())
			all = append(all, &peer{id: uint32(id), key: keys[id].Public(), link: new(link.Link)})
		}
		for holder := range members {
			senderTo := func(id, size int) int {
				m := &Mesh{key: keys[id], current: slices.Concat(all[:id], all[id+1:])}
				if via := m.via(size, []uint32{uint32(holder)}); via != nil {
					return slices.IndexFunc(all, func(p *peer) bool { return p.link == via })
				}
				return holder
			}
			copies := make([]int, members)
			for id := range members {
				if id == holder {
					continue
				}
				copies[senderTo(id, 4<<20)]++
				above := id
				for range 4 {
					above = senderTo(above, 4<<20)
				}
				if above != holder || senderTo(id, wire.BulkyModelBytes) != holder {
					t.Errorf("of %d members, %d is too far from %d", members, id, holder)
				}
			}
			if slices.Max(copies) > 2 {
				t.Errorf("they send %v copies", copies)
			}
		}
	}
}
