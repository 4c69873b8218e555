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
	lookEvery  = 200 * time.Millisecond
	// A member that could not look for this long has been paused itself, and knows nothing of that time.
	longestBlink = time.Second
)

// A lookout finds the hospitals that owe a report, and from which this member has had no bytes for a while.
// That holds alike for one that was killed, paused or cut off. It is for one goroutine.
type lookout struct {
	quietSince map[string]time.Time // for each hospital that owes a report
	looked     time.Time
}

func (l *lookout) look(now time.Time, owing []string, heard func(hospital string) time.Time) (lost []string) {
	known := l.quietSince
	if now.Sub(l.looked) > longestBlink {
		known = nil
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
	var (
		l        lookout
		nextWord time.Time
	)
	for wait.For(ctx, lookEvery) {
		word := new(wire.Unreachable)
		err := s.Replica.ReadCached(func(v *ledger.View) error {
			agenda, err := v.Agenda()
			if err != nil {
				return err
			}
			word.SeenHeight = v.At().Height
			for _, name := range l.look(time.Now(), agenda.Owing, s.intake.heard) {
				hospital, err := v.Hospital(name)
				if err != nil {
					return err
				}
				if ledger.WantsWordOf(hospital, s.Replica.Self()) {
					word.Hospitals = append(word.Hospitals, name)
				}
			}
			return nil
		})
		for _, name := range l.inDoubt() {
			s.intake.askForPing(name)
		}
		if err != nil || len(word.Hospitals) == 0 || time.Now().Before(nextWord) {
			continue
		}
		nextWord = time.Now().Add(time.Second)
		go s.Submitter.Post(&wire.Entry{Generation: s.Replica.GenerationToName(), Step: &wire.Entry_Unreachable{Unreachable: word}}).Wait(ctx) // the state shows what counted
	}
}

// HearsHospital reports whether a hospital is running, even one that owes nothing, in a consortium of so many members.
// One that was killed has no stream. One that is paused or cut off misses its next ping.
func (s *Server) HearsHospital(name string, members int) bool {
	return time.Since(s.intake.heard(name)) < link.IdlePing(members)+lostAfter
}
