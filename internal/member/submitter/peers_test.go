package submitter

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAPeerIsTrustedOnlyWhileItsEntriesAreAccepted(t *testing.T) {
	const size, sent = 100 << 10, 200
	refused := errors.New("refused")
	for name, c := range map[string]struct {
		tried, ordered error
		offered, tries int
	}{
		"good entries":             {nil, nil, sent, 0},
		"junk":                     {refused, refused, trustedDebt / size, sent - trustedDebt/size},
		"copies of one good entry": {nil, refused, mostDebt / size, mostDebt/size - trustedDebt/size},
	} {
		offered, tries, now := 0, 0, time.Now()
		s := New(nil, nil, nil, func([]byte) error { offered++; return nil })
		s.debts.now = func() time.Time { return now }
		send := func(from uint32) {
			entry := make([]byte, size)
			rand.Read(entry)
			s.Carry(&wire.Member{Id: from, Card: &wire.Card{Key: []byte("peer")}}, entry, func([]byte) error { tries++; return c.tried })
			s.Committed(&wire.Block{Entries: [][]byte{entry}}, []error{c.ordered})
		}
		for range sent {
			send(1)
		}
		if offered != c.offered || tries != c.tries {
			t.Errorf("of %d %s, %d were tried and %d offered", sent, name, tries, offered)
		}
		send(2)
		now = now.Add(time.Minute)
		send(1)
		if offered != c.offered+2 || tries != c.tries {
			t.Errorf("after %s, another peer pays, or this one pays for good", name)
		}
	}
}

// A liar posts many copies of one good entry through an honest member, which passes them all on.
func TestWhatOthersPostThroughAPeerKeepsOutNoVouchAndNoSignOfLife(t *testing.T) {
	offered, now, peer := 0, time.Now(), &wire.Member{Card: &wire.Card{Key: []byte("peer")}}
	s := New(nil, nil, nil, func([]byte) error { offered++; return nil })
	s.debts.now = func() time.Time { return now }
	carries := func(author string, size int) bool {
		signed, before := &wire.Signed{Author: []byte(author), Payload: make([]byte, size)}, offered
		rand.Read(signed.Payload)
		s.Carry(peer, wire.Encode(signed), func([]byte) error { return nil })
		return offered > before
	}
	for carries("liar", smallEntry) {
	}
	for range 100 {
		if !carries("peer", 5000) || !carries("hospital", 200) {
			t.Fatal("a vouch or a sign of life is dropped")
		}
	}
}

type noPeers struct{}

func (noPeers) Broadcast(*wire.GossipMessage)    {}
func (noPeers) Send(uint32, *wire.GossipMessage) {}
func (noPeers) Peers() int                       { return 1 }

// Nobody has checked the author of what a peer brings, so a liar must gain no part of a block by naming others.
func TestALiarHasOnlyItsOwnPartsOfABlock(t *testing.T) {
	s := New(nil, nil, noPeers{}, func([]byte) error { return nil })
	entryBy := func(author string) []byte {
		return wire.Encode(&wire.Signed{Author: []byte(author), Payload: []byte(rand.Text())})
	}
	carried := func(id uint32, peer, author string) string {
		entry := entryBy(author)
		s.Carry(&wire.Member{Id: id, Card: &wire.Card{Key: []byte(peer)}}, entry, nil)
		return s.BringerOf(entry)
	}
	taken := func(author string) string {
		entry := entryBy(author)
		s.Send(entry)
		return s.BringerOf(entry)
	}
	liars := map[string]bool{}
	for _, author := range []string{"liar", "honest", "self", "hospital", "nobody"} {
		liars[carried(3, "liar", author)] = true
	}
	honest := map[string]bool{carried(1, "honest", "honest"): true, carried(1, "honest", "hospital"): true, taken("self"): true, taken("hospital"): true}
	for name := range honest {
		if liars[name] || len(liars) != 2 || len(honest) != 4 {
			t.Fatalf("the liar has %v, and the others %v", liars, honest)
		}
	}
}
