package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// F670: a revocation has left five hospitals no cohort, and latecomers enrol one by one.
func TestAStatusAsksOnlyForTheHospitalsThatAreStillLacking(t *testing.T) {
	s := newStage(5, nil)
	s.report(s.save("ada"), firstSeats(5)...)
	number := s.save("ada")
	s.revoke(0)
	enrol := func(s *stage, seat uint32, records uint64) {
		s.Pass(s.HospitalMotion(lt.HospitalName(seat)))
		s.Accept(s.Enrol(lt.HospitalName(seat), "sepsis", records, 0))
	}
	wantWords := func(s *stage, want string) {
		t.Helper()
		for _, why := range []string{s.status(number).Held, fmt.Sprint(s.refusal("bob"))} {
			if !strings.Contains(why, want) {
				t.Errorf("%q lacks %q", why, want)
			}
		}
	}
	wantWords(s, "until 5 new hospitals have enrolled")
	for joined := range uint32(4) {
		enrol(s, 5+joined, 100)
		wantWords(s, fmt.Sprintf("until 5 new hospitals have enrolled (%d so far, so %d more)", joined+1, 4-joined))
	}

	revoked := &stage{Consortium: s.Clone()}
	revoked.revoke(5)
	wantWords(revoked, "(3 so far, so 2 more)")

	uneven := &stage{Consortium: s.Clone()}
	enrol(uneven, 9, 5000)
	wantWords(uneven, "(5 so far, but one of those holds too many of their records, or of a subgroup's, so it takes more)")

	enrol(s, 9, 100)
	if err := s.refusal("bob"); err != nil {
		t.Errorf("five have enrolled: %v", err)
	}
}
