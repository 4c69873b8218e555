package modelprover_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// Each hospital lies about its first record, and has one try, with the members' own coin.
func TestOneFalseResultIsCaughtUnderASample(t *testing.T) {
	if bugtest.StillOpen(t, "Q44") {
		return
	}
	const hospitals, records, stride = 8, 60, 7
	terms := workload.Challenge{Name: "sepsis", Classes: 2, Features: 3, Ciphertexts: 4, ProveInference: true}
	s := sceneAt(terms, slices.Repeat([]int{records}, hospitals), []workload.Model{{Kind: workload.Linear}}, func(*challenge.File) {})
	c, m, passed := tallytest.New(7, 5), s.model(linear), 0
	for index := range hospitals {
		h := s.enrol(t, c, index, stride)
		if errs := check([]proving.Sent{h.report(t, m, cheat{})}); errs[0] != nil {
			bugtest.SetUpFailed(t, errs[0])
		}
		if v := proving.Check([]proving.Sent{h.report(t, m, cheat{falseEvery: records})})[0]; v.Row == nil && v.Inference == nil {
			passed++
		}
	}
	if passed > 0 {
		t.Errorf("%d of %d reports with false counts passed every check", passed, hospitals)
	}
}
