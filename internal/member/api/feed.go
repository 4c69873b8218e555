package api

import (
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	dutiesPace      = 500 * time.Millisecond
	dutiesKeepAlive = 5 * time.Second
	// maxFeeds is for each hospital, which needs one. The rest is for those that a restart has left behind.
	maxFeeds = 8
)

// feeds counts each hospital's streams of duties, since each holds the numbers of all that it owes. Its zero value is ready.
type feeds struct {
	mu    sync.Mutex
	count map[string]int
}

func (f *feeds) open(hospital string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count == nil {
		f.count = map[string]int{}
	}
	if f.count[hospital] >= maxFeeds {
		return false
	}
	f.count[hospital]++
	return true
}

func (f *feeds) close(hospital string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count[hospital]--
}

// dutyFeed is what one stream has told a hospital.
type dutyFeed struct {
	hospital string
	roster   uint32                  // the stream has carried the handovers up to this epoch
	record   *wire.Hospital          // as gist gives it
	owed     map[uint64]form.Attempt // for each tally, the width to which its noise has been raised, or 0
	window   uint64
	sent     time.Time
	next     time.Time // when to look again, even if the record stays as it is

	// signOfLifeMs is the least of those for the first so many duties. Duties are only ever added.
	signOfLifeMs uint32
	duties       int
}

// read reads the hospital's record and its new tallies, and reports whether they are due to be sent.
func (f *dutyFeed) read(v *ledger.View, window uint64) (due bool, err error) {
	record, err := v.Hospital(f.hospital)
	if err != nil {
		return false, err
	}
	if record.Revoked {
		return false, ledger.Revoked(&wire.Party{Name: f.hospital})
	}
	owed, heldBack := map[uint64]form.Attempt{}, false
	for _, duty := range record.Duties {
		attempts := map[uint64]form.Attempt{}
		for _, widened := range duty.Widened {
			attempts[widened.Tally] = form.AttemptOf(widened)
		}
		for _, number := range duty.Owed {
			heldBack = heldBack || number > f.window
			owed[number] = attempts[number]
			if attempt, sent := f.owed[number]; sent && attempt == owed[number] {
				continue
			}
			if _, _, err := v.Work(number); err != nil {
				return false, err
			}
			due = true
		}
	}
	record, err = f.gist(v, record)
	if err != nil {
		return false, err
	}
	f.next = f.sent.Add(dutiesKeepAlive)
	if (heldBack && window > f.window) || !proto.Equal(record, f.record) {
		f.next = f.sent.Add(dutiesPace)
	}
	if !due && time.Now().Before(f.next) {
		return false, nil
	}
	f.record, f.owed, f.window = record, owed, window
	f.sent, f.next = time.Now(), time.Now().Add(dutiesKeepAlive)
	return true, nil
}

// gist returns a record without the timers that the hospital need not act on yet. Those run with every
// block, and each state proof costs every hospital that owes a report a quorum of signatures.
func (f *dutyFeed) gist(v *ledger.View, record *wire.Hospital) (*wire.Hospital, error) {
	if f.duties == 0 {
		f.signOfLifeMs = math.MaxUint32
	}
	for ; f.duties < len(record.Duties); f.duties++ {
		challenge, err := v.Challenge(form.ChallengeOf(record.Duties[f.duties].Panel))
		if err != nil {
			return nil, err
		}
		f.signOfLifeMs = min(f.signOfLifeMs, ledger.SignOfLifeMs(challenge.Spec))
	}
	record = proto.CloneOf(record)
	if record.SilentMs < f.signOfLifeMs {
		record.SilentMs = 0
	}
	for _, duty := range record.Duties {
		if len(duty.IdleProposers) == 0 {
			duty.IdleMs = 0
		}
		duty.OverrunMs = 0
	}
	return record, nil
}
