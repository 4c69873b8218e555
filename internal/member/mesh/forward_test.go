package mesh

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A network moves what its meshes queue, over the links that are up.
type network struct {
	meshes []*Mesh
	isUp   func(from, to int) bool
	got    map[[2]int][]string // entries, by author and receiver
	copies []*wire.GossipMessage
}

// newNetwork returns one whose members have had time to find out which links are cut.
func newNetwork(t *testing.T, size int, isUp func(from, to int) bool) *network {
	n := &network{isUp: isUp, got: map[[2]int][]string{}}
	var members []*wire.Member
	for i := range size {
		key := identity.KeyFromSeed([32]byte{byte(i)})
		members = append(members, &wire.Member{Id: uint32(i), Card: &wire.Card{Key: key.Public(), ApiAddress: "member.invalid:1"}})
		n.meshes = append(n.meshes, New(key, link.Routes{}, nil))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i, m := range n.meshes {
		if err := m.Meet([]byte("consortium"), slices.Delete(slices.Clone(members), i, i+1)); err != nil {
			t.Fatal(err)
		}
		go m.tellUnheard(ctx)
	}
	for range 8 {
		time.Sleep(tellEvery)
		synctest.Wait()
		for _, m := range n.meshes {
			m.Broadcast(&wire.GossipMessage{Is: &wire.GossipMessage_ClockMs{ClockMs: 1}})
		}
		n.settle()
	}
	return n
}

func (n *network) settle() {
	for moved := true; moved; {
		moved = false
		for from, m := range n.meshes {
			for _, p := range m.peers() {
				for len(p.gossip.queue) > 0 {
					moved = true
					if message := p.gossip.taken(<-p.gossip.queue); n.isUp(from, int(p.id)) {
						n.deliver(from, int(p.id), message)
					}
				}
			}
		}
	}
}

func (n *network) deliver(from, to int, message *wire.GossipMessage) {
	if message.GetCopy() != nil {
		n.copies = append(n.copies, message)
	}
	if taken, author := n.meshes[to].Receive(n.meshes[from].key.Public(), message); taken.GetEntry() != nil {
		way := [2]int{int(n.meshes[to].peerWith(author).id), to}
		n.got[way] = append(n.got[way], string(taken.GetEntry()))
	}
}

func entry(text string) *wire.GossipMessage {
	return &wire.GossipMessage{Is: &wire.GossipMessage_Entry{Entry: []byte(text)}}
}

func TestGossipArrivesOnceWhereverLinksLead(t *testing.T) {
	const size = 7
	for name, isUp := range map[string]func(from, to int) bool{
		"whole":       func(_, _ int) bool { return true },
		"one cut":     func(from, to int) bool { return from+to != 1 },
		"cut one way": func(from, to int) bool { return from != 0 || to != 1 },
		"a star":      func(from, to int) bool { return from == 3 || to == 3 },
		"a chain":     func(from, to int) bool { return from-to == 1 || to-from == 1 },
		"two sides":   func(from, to int) bool { return from%2 != to%2 },
	} {
		for _, running := range []int{size, identity.Quorum(size)} {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t, size, func(from, to int) bool { return max(from, to) < running && isUp(from, to) })
				for _, m := range n.meshes {
					m.Broadcast(entry("all"))
					for to := range size {
						m.Send(uint32(to), entry(fmt.Sprint(to)))
					}
				}
				n.settle()
				for from := range running {
					for to := range running {
						if got := slices.Sorted(slices.Values(n.got[[2]int{from, to}])); from != to && !slices.Equal(got, []string{fmt.Sprint(to), "all"}) {
							t.Errorf("%s, with %d running: %d has %q from %d", name, running, to, got, from)
						}
					}
				}
				if name == "whole" && len(n.copies) > 0 {
					t.Errorf("with %d running and no cut, %d copies were sent", running, len(n.copies))
				}
			})
		}
	}
}

func TestACarrierCanNeitherChangeNorReplayACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, func(from, to int) bool { return from+to != 1 })
		n.meshes[0].Broadcast(entry("first"))
		n.settle()
		n.deliver(2, 1, n.copies[0])
		changed := proto.CloneOf(n.copies[0])
		changed.GetCopy().Payload = wire.Encode(&wire.GossipCopy{Run: n.meshes[0].forwarding.run, Number: 2, Message: entry("forged")})
		n.deliver(2, 1, changed)
		n.meshes[0].Broadcast(entry("second"))
		n.settle()
		if got := n.got[[2]int{0, 1}]; !slices.Equal(got, []string{"first", "second"}) {
			t.Errorf("it has %q", got)
		}
	})
}

func TestOneAuthorsCopiesCrowdNothingElseOut(t *testing.T) {
	by := func(author string, size int) *wire.GossipMessage {
		return &wire.GossipMessage{Is: &wire.GossipMessage_Copy{Copy: &wire.Signed{Author: []byte(author), Payload: make([]byte, size)}}}
	}
	for _, size := range []int{1, maxCopyBytes} {
		o, flood := new(Mesh).newOutlet(nil, gossip), by("liar", size)
		for range 2 * queueMessages {
			o.forward(flood, 11)
		}
		queued := len(o.queue)
		o.forward(by("honest", size), 11)
		o.send(entry("own"))
		if queued*size > queueLongBytes || len(o.queue) != queued+2 {
			t.Errorf("with %d copies of %d bytes queued, two more messages make %d", queued, size, len(o.queue))
		}
	}
}
