package submitter

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type countingPeers struct{ bytes atomic.Int64 }

func (p *countingPeers) Peers() int { return 11 }
func (p *countingPeers) Broadcast(m *wire.GossipMessage) {
	p.bytes.Add(int64(len(m.GetEntry()) * p.Peers()))
}

func (p *countingPeers) Send(_ uint32, m *wire.GossipMessage) { p.bytes.Add(int64(len(m.GetEntry()))) }

func start(t *testing.T) (*Submitter, *countingPeers) {
	peers := new(countingPeers)
	s := New(identity.NewKey(), wire.Hash(nil), peers, func([]byte) error { return nil })
	go s.Run(t.Context())
	return s, peers
}

func TestAnEntryIsRepeatedUntilABlockHoldsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, peers := start(t)
		first := s.Post(&wire.Entry{Step: &wire.Entry_Tick{Tick: new(wire.Tick)}})
		once := peers.bytes.Load()
		if s.Send(first.entry) != first || !s.Carries(first.entry) || peers.bytes.Load() != once {
			t.Error("an entry that is on its way was sent afresh")
		}
		time.Sleep(5 * resendAfter)
		verdict := errors.New("refused")
		s.Committed(&wire.Block{Height: 7, Entries: [][]byte{[]byte("another"), first.entry}}, []error{nil, verdict})
		sent := peers.bytes.Load()
		time.Sleep(5 * resendAfter)
		if err := first.Wait(t.Context()); err != verdict || first.At.Height != 7 || sent < 3*once || peers.bytes.Load() != sent {
			t.Errorf("it was sent %d times before its block and %d in all, and ended with %v", sent/once, peers.bytes.Load()/once, err)
		}
	})
}

func TestAnAccusationOutlastsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, peers := start(t)
		entry := &wire.Entry{Step: &wire.Entry_TwoCommitments{TwoCommitments: new(wire.TwoCommitments)}}
		s.Insist(t.Context(), entry)
		signed := wire.Encode(s.key.Sign(s.consortium, entry))
		time.Sleep(10 * giveUpAfter)
		synctest.Wait()
		if !s.Carries(signed) {
			t.Fatal("it has been given up")
		}
		s.Committed(&wire.Block{Entries: [][]byte{signed}}, []error{errors.New("refused")})
		sent := peers.bytes.Load()
		time.Sleep(2 * giveUpAfter)
		if peers.bytes.Load() != sent {
			t.Error("it is sent after a block has held it")
		}
	})
}

func TestAnOutageAddsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryBytes = 10 << 10
		s, peers := start(t)
		var last *Pending
		for i := range 200 {
			last = s.Send(append(make([]byte, entryBytes), byte(i)))
		}
		first := peers.bytes.Load()
		err := last.Wait(t.Context())
		rounds := int64(giveUpAfter/(resendAfter/2)) + 1
		if repeated := peers.bytes.Load() - first; err != errNotOrdered || repeated > rounds*(resendBytes+11*entryBytes) || s.Carries(last.entry) {
			t.Errorf("it repeated %d bytes in %d rounds, and ended with %v", repeated, rounds, err)
		}
	})
}

// K15
func TestANonceThatWasSentAheadServesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := start(t)
		s.SendNonceAhead()
		s.Committed(&wire.Block{Height: 7, Entries: [][]byte{s.nonce.Load().entry}}, []error{errors.New("refused")})
		if height, ordered := s.OrderNonce(t.Context()); height != 7 || !ordered {
			t.Error("it waits for another block")
		}
		if _, ordered := s.OrderNonce(t.Context()); ordered {
			t.Error("one block has served twice")
		}
	})
}

// F412
func TestEveryNonceIsToldOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := start(t)
		var carried int
		s.Drew = func(entry []byte) {
			if s.Carries(entry) {
				carried++
			}
		}
		s.SendNonceAhead()
		s.OrderNonce(t.Context())
		s.OrderNonce(t.Context())
		if carried != 2 {
			t.Errorf("it told of %d of its 2 nonces", carried)
		}
	})
}

func TestAnEntryGoesToTheNextProposersAndIsRepeatedToAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, peers := start(t)
		s.Proposers = func() []uint32 { return []uint32{1, 2, 3, 4} }
		size := int64(len(s.Post(new(wire.Entry)).entry))
		first := peers.bytes.Load()
		time.Sleep(resendAfter * 7 / 4)
		if again := peers.bytes.Load() - first; first != 4*size || again != 11*size {
			t.Errorf("it goes to %d members, and then to %d", first/size, again/size)
		}
	})
}

// The first of the next proposers may have chosen its entries already, and the rest be liars. A lease can run out before the repeat.
func TestASignOfLifeGoesToEveryProposerAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, peers := start(t)
		s.Proposers = func() []uint32 { return []uint32{1, 2, 3, 4} }
		s.Send([]byte{0})
		if sent := peers.bytes.Load(); sent != 11 {
			t.Errorf("it goes to %d members", sent)
		}
	})
}

type crowd struct{ countingPeers }

func (*crowd) Peers() int { return 99 }

func TestAmongManyMembersAnEntryGoesToAllSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := new(crowd)
		s := New(identity.NewKey(), wire.Hash(nil), peers, func([]byte) error { return nil })
		go s.Run(t.Context())
		s.Send([]byte{0})
		time.Sleep(12 * time.Second)
		if times := int(peers.bytes.Load()) / peers.countingPeers.Peers(); times != 3 {
			t.Errorf("it goes to all %d times in 12 s", times)
		}
	})
}
