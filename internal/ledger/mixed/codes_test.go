package mixed

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestTeamsThatJoinWithCodes(t *testing.T) {
	playAll(t, kind{codes: true}, 6, nil, "codes used", "codes withdrawn", "codes expired")
}

func codeName(challenge string, n int) string { return fmt.Sprint("code-", challenge, n) }

// useCodes has the teams race for recent codes, against each other, a withdrawal and the clock. Once they are in, others try.
func (w *world) useCodes() {
	for _, spec := range w.specs {
		recent := func() string { return codeName(spec.Name, w.turn-w.rand.IntN(6)) }
		w.send(w.Entry(lt.Organiser, w.IssueCodes(spec.Name, w.nowMs+pick[int64](w, 500, 60_000), codeName(spec.Name, w.turn))))
		for _, team := range w.teamNames() {
			if code := recent(); w.chance(40) {
				w.send(w.Redeem(code, w.Redemption(code, team, w.teams[team])))
			}
		}
		if code, other := recent(), fmt.Sprint("team-", w.turn); w.turn > 40 && w.chance(20) {
			w.send(w.Redeem(code, w.Redemption(code, pick(w, other, "ada"), other)))
		}
		challenge := w.challenge(spec.Name)
		if w.chance(15) {
			w.send(w.Entry(lt.Organiser, pick(w, w.WithdrawCode(spec.Name, recent()), lt.WithdrawCodesBelow(spec.Name, challenge.Codes))))
		}
		if spec.Noise != nil && challenge.Teams > spec.Noise.Teams {
			w.fail("more teams than the budget is for", "%d in %s", challenge.Teams, spec.Name)
		}
		if _, state, err := w.view.Code(w.Key(codeName(spec.Name, w.turn-6)).Public()); err == nil && state != ledger.CodeUnused {
			w.events["codes "+string(state)]++
		}
	}
}
