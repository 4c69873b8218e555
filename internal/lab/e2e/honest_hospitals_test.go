package e2e

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital's false reports reach two members of four at once. From then on it is honest, and submissions come at four a second.
func TestAHospitalThatHasStoppedLyingHoldsNoScoreUp(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	const seconds, perSecond, longest = 40, 4, 15 * time.Second
	k, given := provingTask("sepsis", "", 10)
	c := start(t, setup{tasks: []*task{given}})
	var teams []local.Team
	for i := range seconds * perSecond / ledger.DailyQuota {
		teams = append(teams, c.inviteTeam(i))
	}
	liar := c.Hospitals[9]
	liar.Pause()
	s, key := c.submit(k.linear(0)), c.keyOf(liar)
	for _, d := range c.doors(key)[2:] {
		stream, err := d.link.Open(c.ctx, link.RequestsStream)
		ok(t, err)
		defer stream.Close()
		ok(t, stream.Together(func() (err error) {
			for i := range 40 { // each differs, since copies are not charged for
				blob := wire.Encode(key.Sign(c.Trust.ID, &wire.Report{Tally: s.tally, TallyId: s.id, Proved: []byte{1}, Inference: []byte{byte(i)}}))
				err = errors.Join(err, stream.Send(&wire.Request{Is: &wire.Request_Report{Report: blob}}))
			}
			return err
		}))
	}
	c.score(s)
	liar.Resume()

	var (
		scoring       sync.WaitGroup
		mu            sync.Mutex
		waits         []time.Duration
		waiting, most int
	)
	for i, m := range k.linears(1, seconds*perSecond) {
		scoring.Go(func() {
			mu.Lock()
			waiting++
			most = max(most, waiting)
			mu.Unlock()
			began := time.Now()
			status, err := c.Client.Submit(c.ctx, teams[i/ledger.DailyQuota].Key, k.file.Name, m.file, "")
			if err == nil {
				_, err = c.Client.Wait(c.ctx, status.ID, func(*client.Status) {})
			}
			if err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			waits, waiting = append(waits, time.Since(began).Round(100*time.Millisecond)), waiting-1
		})
		time.Sleep(time.Second / perSecond)
	}
	scoring.Wait()
	slices.Sort(waits)
	figures := fmt.Sprintf("the median wait was %v and the longest %v, and %d submissions waited at once", waits[len(waits)/2], waits[len(waits)-1], most)
	t.Log(figures)
	if waits[len(waits)-1] > longest {
		t.Error(figures)
	}
}

// With four members t is 3, and a liar gives its share of any coin. So two honest answers make one, and each honest member must give only one.
func TestAMemberThatLostItsDiskGivesNoSecondCoin(t *testing.T) {
	k, given := sampledTask(5)
	c := start(t, setup{tasks: []*task{given}})
	key := c.keyOf(c.Hospitals[0])
	c.Hospitals[0].Kill()
	pending := c.submit(k.linear(1))
	answers := func(member int, results string) bool {
		commitment := key.Sign(c.Trust.ID, &wire.ResultCommitment{Tally: pending.tally, TallyId: pending.id, Digest: wire.Hash([]byte(results))})
		for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
			if c.doors(key)[member].request(c.ctx, &wire.Request{Is: &wire.Request_Commitment{Commitment: commitment}}) == nil {
				return true
			}
		}
		return false
	}
	if !answers(0, "first") || !answers(1, "first") {
		t.Fatal("there is no first coin")
	}
	c.wipe(c.Members[1])
	if answers(1, "second") && answers(2, "second") {
		t.Errorf("the hospital has two honest shares of each of two coins, and the ledger blames %v", c.recordedLiars())
	}
}
