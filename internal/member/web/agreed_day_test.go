package web

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestATeamsQuotaIsShownForTheAgreedDay(t *testing.T) {
	for ahead, want := range map[time.Duration]string{0: "19 of 20 submissions left", 24 * time.Hour: "20 of 20 submissions left"} {
		m := newMember(t, ledgertest.New(1))
		m.Launch(m.Spec("flu"), slices.Repeat([]uint64{10}, 5), "ada")
		m.Score("ada", "flu", "model")
		m.agreed = time.UnixMilli(m.At.TimeMs).Add(ahead)
		m.says("/teams/ada", http.StatusOK, want)
	}
}
