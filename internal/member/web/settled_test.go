package web

import (
	"net/http"
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// F602: the last model is scored over a cohort that has the team's earlier best already, so no second score follows.
func TestAPageFollowsARevocationToAnEarlierCohort(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{10}, 10), "ada")
	m.scoreOver(5, 30, m.Save("ada", "flu", "first"))
	for seat := uint32(5); seat < 10; seat++ {
		m.Accept(m.Working(lt.HospitalName(seat)))
	}
	m.scoreOver(10, 70, 2)
	m.says("/challenges/flu", http.StatusOK, "0.7000")
	m.Pass(lt.RevocationMotion(m.Key("h9").Public(), nil))
	m.scoreOver(5, 45, m.Save("ada", "flu", "best"))
	m.says("/challenges/flu", http.StatusOK, "0.9000")
	m.omits("/challenges/flu", "0.7000")
}
