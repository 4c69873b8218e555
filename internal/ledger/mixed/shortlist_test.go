package mixed

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEveryTallyEndsThoughAShortlistComesAfterALaterClose(t *testing.T) {
	if *realFlag {
		t.Skip("real reports do not follow these subgroups")
	}
	playAll(t, kind{shared: true, shortlist: true}, 12, []uint64{985136998976}, "shortlists after a later final had begun")
}

func (w *world) expectShortlist(spec *wire.ChallengeSpec) {
	spec.ClosesMs, spec.FinalPatienceMs = max(spec.OpensMs, w.nowMs)+int64(w.heal)*200, spec.StallMs
	if len(w.specs) == 0 {
		spec.FinalShortlist = 4
	}
}

func (w *world) nameShortlist() {
	final, last := lt.Must(w.view.Final("a")), w.specs[len(w.specs)-1]
	if !w.healed() || w.At.TimeMs < last.ClosesMs+10_000 || !ledger.AwaitsShortlist(w.challenge("a"), final) {
		return
	}
	if len(lt.Must(w.view.Final(last.Name)).Tallies) > 0 {
		w.events["shortlists after a later final had begun"]++
	}
	w.send(w.Shortlist("a", final.Teams...))
}
