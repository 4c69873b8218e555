package rogue

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// bluffs are the entries in which a member has vouched for blobs that it never saw.
type bluffs struct {
	mu       sync.Mutex
	echoed   map[string]bool
	messages []*wire.GossipMessage
}

// echo vouches for whatever is new in another member's vouch, and for a report that does not exist.
func (b *bluffs) echo(l *liar, entry *wire.Entry) {
	heard := entry.GetVouch()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.echoed == nil {
		b.echoed = map[string]bool{}
	}
	vouch := &wire.Vouch{
		Offers:      unechoed(b, heard.GetOffers()),
		Reports:     unechoed(b, heard.GetReports()),
		Decryptions: unechoed(b, heard.GetDecryptions()),
	}
	if proto.Size(vouch) == 0 {
		return
	}
	if len(vouch.Offers) > 0 {
		vouch.ClockMs = time.Now().UnixMilli()
	}
	if len(vouch.Reports) > 0 {
		// It goes to the seat after one that has reported, which may not have yet.
		real := vouch.Reports[0]
		madeUp := &wire.ReportRef{Tally: real.Tally, Seat: real.Seat + 1, NoiseWidth: real.NoiseWidth, Hash: wire.Hash(l.trust.ID)}
		vouch.Reports = append(vouch.Reports, unechoed(b, []*wire.ReportRef{madeUp})...)
	}
	echo := l.key.SignEntry(l.trust.ID, &wire.Entry{Generation: entry.GetGeneration(), Step: &wire.Entry_Vouch{Vouch: vouch}})
	b.messages = append(b.messages, &wire.GossipMessage{Is: &wire.GossipMessage_Entry{Entry: wire.Encode(echo)}})
}

// unechoed returns each item only the first time that it is given, or two such liars would never stop.
func unechoed[T proto.Message](b *bluffs, items []T) (fresh []T) {
	for _, item := range items {
		if name := string(wire.Encode(item)); !b.echoed[name] {
			b.echoed[name], fresh = true, append(fresh, item)
		}
	}
	return fresh
}

// from returns the bluffs after the first so many.
func (b *bluffs) from(first int) []*wire.GossipMessage {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.messages[first:])
}
