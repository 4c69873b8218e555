package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Member 0 has lost its disk, member 1 lies, and member 3 answers only after a minute.
func TestALiarAndALatePeerNeitherHideNorInventARestore(t *testing.T) {
	if bugtest.StillOpen(t, "P101") {
		return
	}
	for name, restored := range map[string]bool{"hide": true, "invent": false} {
		t.Run(name, func(t *testing.T) {
			m, dir := decided(t, lt.New(4)), t.TempDir()
			honest, lie := &wire.LastVotes{Height: m.At.Height}, &wire.LastVotes{Height: m.At.Height, Copied: !restored}
			if restored {
				honest.Restore = &wire.Restore{Height: 1}
			}
			synctest.Test(t, func(t *testing.T) {
				s := newStart(t, m, dir)
				s.disaster.copied = true
				s.peers.Answer(1, lie)
				s.peers.Answer(2, honest)
				done := s.begin()
				time.Sleep(time.Minute)
				s.peers.Answer(3, honest)
				<-done
				time.Sleep(time.Minute)
				lt.Must(0, s.noteRestore())
				if last, _ := s.Restore(); (last.Height > 0) != restored {
					t.Errorf("there was a restore: %t; the member knows of one at height %d", restored, last.Height)
				}
			})
		})
	}
}
