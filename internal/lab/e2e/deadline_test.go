package e2e

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// The stall time is an hour, so only the deadline can end the wait.
func TestAHospitalWhoseReportsDoNotComeIsPassedOverUntilTheyDo(t *testing.T) {
	const stalled = 3
	k := newTask("sepsis", 15).withDefaults()
	k.file.Stall = "1h"
	c := startRogues(t, setup{tasks: []*task{k}})
	c.tell(workload.Stall, c.Hospitals[stalled])
	for _, m := range k.linears(1, 3) {
		if cohort := c.cohort(c.score(c.submit(m)).Score); slices.Contains(cohort, stalled) || len(cohort) != 10 {
			t.Fatalf("the cohort is %v", cohort)
		}
	}
	if record, absent := c.presence(k, stalled); absent || !record.Duties[0].Missed {
		t.Fatalf("it was not left out for its deadline: %v", record)
	}

	c.tell("", c.Hospitals[stalled])
	c.await(func() error {
		if record, _ := c.presence(k, stalled); record.Duties[0].Missed {
			return errors.New("the hospital is not back")
		}
		return nil
	})
	c.scoreOver(15, c.submit(k.linear(5)))
}

func TestAReportThatCrawlsUpANarrowLineMissesNoDeadline(t *testing.T) {
	const narrow, packet, seconds = 3, 1500, 25
	k := newTask("sepsis", 15).withDefaults()
	c := layOut(t, setup{tasks: []*task{k}})
	cfg, err := settings.ReadConfig(c.Hospitals[narrow].Config())
	ok(t, err)
	uplink, carried := rate.NewLimiter(rate.Inf, packet), new(atomic.Int64)
	cfg.Routes.API = map[string]string{}
	for _, card := range c.Trust.Genesis.Members {
		cfg.Routes.API[card.Name] = c.narrowed(card.ApiAddress, []*rate.Limiter{uplink}, nil, carried)
	}
	ok(t, cfg.Write(c.Hospitals[narrow].Config()))
	ok(t, c.Up(c.ctx, nil))
	c.scoreOver(15, c.submit(k.linear(1)))
	carried.Store(0)
	c.scoreOver(15, c.submit(k.linear(2)))

	uplink.SetLimit(rate.Limit(carried.Load() / seconds))
	score := c.score(c.submit(k.linear(3))).Score
	waited := score.Published.Sub(score.Saved)
	t.Logf("at %.0f bytes a second, the score waited %v", uplink.Limit(), waited)
	if record, _ := c.presence(k, narrow); len(c.cohort(score)) != 15 {
		t.Fatalf("the hospital was left out: unreachable is %t, and its duties are %v", record.Unreachable, record.Duties)
	}
	if waited < 10*time.Second {
		t.Error("the report came too soon to show anything")
	}
}
