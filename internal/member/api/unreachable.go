package api

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// lostAfter is how long a hospital that owes a report may send this member nothing. A running one pings
	// at least every 2 s. It is a little under the ledger's patience, so that the members' word is there in time.
	lostAfter = ledger.LeastUnreachableMs*time.Millisecond - 500*time.Millisecond
	// doubtAfter is when it is asked for a ping. One that follows only members which it cannot reach does not know that it owes a report, and sends none unasked.
	doubtAfter = 1500 * time.Millisecond
	lookEvery  = 100 * time.Millisecond
	// A member that could not look for this long has been paused itself, and knows nothing of that time.
	longestBlink = time.Second
	// redialWithin is how long a running hospital takes to replace a stream that has ended.
	redialWithin = 500 * time.Millisecond
	// For so long after a member has been paused or cut off, a stream may end for that reason.
	ownFaultFor = 5 * time.Second
)

// A lookout finds the hospitals that owe a report, and from which this member has had no bytes for a while.
// That holds alike for one that was killed, paused or cut off. It is for one goroutine.
type lookout struct {
	quietSince map[string]time.Time // for each hospital that owes a report
	looked     time.Time
	outOfTouch time.Time // when this member last was
}

func (l *lookout) look(now time.Time, owing []string, heard func(hospital string) time.Time) (lost []string) {
	known := l.quietSince
	if now.Sub(l.looked) > longestBlink {
		known, l.outOfTouch = nil, now
	}
	l.quietSince, l.looked = make(map[string]time.Time, len(owing)), now
	for _, name := range owing {
		since, ok := known[name]
		if !ok {
			since = now
		}
		if last := heard(name); last.After(since) {
			since = last
		}
		l.quietSince[name] = since
		if now.Sub(since) >= lostAfter {
			lost = append(lost, name)
		}
	}
	return lost
}

// inDoubt returns the hospitals that the last look found quiet, but not yet lost.
func (l *lookout) inDoubt() (names []string) {
	for name, since := range l.quietSince {
		if quiet := l.looked.Sub(since); doubtAfter <= quiet && quiet < lostAfter {
			names = append(names, name)
		}
	}
	return names
}

// WatchHospitals tells the ledger of the hospitals that this member cannot hear, until ctx ends.
// Call it once the member has caught up.
func (s *Server) WatchHospitals(ctx context.Context) {
	var l lookout
	nextWord := map[bool]map[string]time.Time{false: {}, true: {}} // by its kind, and then by hospital, so that none waits for the word on another
	for wait.For(ctx, lookEvery) {
		now := time.Now()
		if !s.Replica.HearsQuorum() {
			l.outOfTouch = now
		}
		_ = s.Replica.ReadCached(func(v *ledger.View) error { // a member that cannot read its state stops by itself
			agenda, err := v.Agenda()
			lost := l.look(now, agenda.GetOwing(), s.intake.heard)
			for disconnected, names := range map[bool][]string{false: lost, true: s.intake.endedBetween(l.outOfTouch.Add(ownFaultFor), now.Add(-redialWithin))} {
				word := &wire.Unreachable{SeenHeight: v.At().Height, Disconnected: disconnected}
				for _, name := range names {
					if hospital, err := v.Hospital(name); err == nil && now.After(nextWord[disconnected][name]) && ledger.WantsWordOf(hospital, s.Replica.Self(), disconnected) {
						word.Hospitals, nextWord[disconnected][name] = append(word.Hospitals, name), now.Add(time.Second)
					}
				}
				if len(word.Hospitals) > 0 {
					go s.tell(word)
				}
			}
			return err
		})
		for _, name := range l.inDoubt() {
			s.intake.askForPing(name)
		}
	}
}

// tell does not wait for the verdict, since the state shows what counted.
func (s *Server) tell(word *wire.Unreachable) {
	s.Submitter.Post(&wire.Entry{Generation: s.Replica.Generation().ID(), Step: &wire.Entry_Unreachable{Unreachable: word}})
}

// HearsHospital reports whether a hospital is running, even one that owes nothing, in a consortium of so many members.
// One that was killed has no stream. One that is paused or cut off misses its next ping.
func (s *Server) HearsHospital(name string, members int) bool {
	return time.Since(s.intake.heard(name)) < link.IdlePing(members)+lostAfter
}
