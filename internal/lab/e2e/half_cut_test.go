package e2e

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/lab/relay"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

func TestAHospitalThatReachesTooFewMembersForACoinMissesItsDeadline(t *testing.T) {
	scoreWhileHalfCut(t, 500, false)
}

func TestAHospitalThatReachesTooFewMembersForItsFragmentsStillCounts(t *testing.T) {
	scoreWhileHalfCut(t, challenge.AllRecords, true)
}

// The hospital hears of nothing until it has given those members up, which takes longer than the others wait for a word from it.
func TestAHospitalThatIsCutOffFromTheMembersItFollowsStillCounts(t *testing.T) {
	scoreWhileCutFrom(t, challenge.AllRecords, true, func(hospitalKey []byte) int { return int(binary.BigEndian.Uint16(hospitalKey)) })
}

// scoreWhileHalfCut cuts a hospital off from four of twelve members, who are too few to call it unreachable. The stall time is an hour.
func scoreWhileHalfCut(t *testing.T, sample challenge.ProofSample, counts bool) {
	scoreWhileCutFrom(t, sample, counts, func([]byte) int { return 0 })
}

// scoreWhileCutFrom is that for the four members from first on.
func scoreWhileCutFrom(t *testing.T, sample challenge.ProofSample, counts bool, first func(hospitalKey []byte) int) {
	const halfCut = 3
	k := newTask("sepsis", 15).withDefaults()
	k.file.Stall, k.file.ProofSample = "1h", &sample
	c, line := layOut(t, setup{members: 12, tasks: []*task{k}}), new(relay.End)
	c.editSettings(c.Hospitals[halfCut], func(cfg *hospital.Config) {
		cfg.Routes.API = map[string]string{}
		key, err := identity.ReadKey(c.Hospitals[halfCut].Key())
		ok(t, err)
		for i := range 4 {
			card := c.Trust.Genesis.Members[(first(key.Public())+i)%12]
			address, err := relay.Open(c.ctx, "127.0.0.1:0", relay.Way{Target: card.ApiAddress, Cuts: []*relay.End{line}, Caller: line, Callee: line})
			ok(t, err)
			cfg.Routes.API[card.Name] = address
		}
	})
	ok(t, c.Up(c.ctx, nil))
	c.scoreOver(15, c.submit(k.linear(1)))

	line.SetCut(true)
	for i, m := range k.linears(2, 3) {
		longest := 30 * time.Second
		if i == 0 && !counts { // a score without it is narrow, so the first waits for it to return
			longest = time.Minute
		}
		score := c.score(c.submit(m)).Score
		waited := score.Published.Sub(score.Saved)
		t.Logf("the score waited %v", waited)
		if cohort := c.cohort(score); slices.Contains(cohort, halfCut) != counts || waited > longest {
			t.Fatalf("after %v, the cohort is %v", waited, cohort)
		}
	}

	line.SetCut(false)
	c.await(func() error {
		if record, absent := c.presence(k, halfCut); absent || record.Duties[0].Missed {
			return errors.New("the hospital is not back")
		}
		return nil
	})
	c.scoreOver(15, c.submit(k.linear(6)))
}
