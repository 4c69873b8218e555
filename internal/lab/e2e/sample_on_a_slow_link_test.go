package e2e

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// A hospital enrols only once it has compared its records with the sample, which takes this link half a minute.
func TestAHospitalOnASlowLinkFetchesTheSampleAndEnrols(t *testing.T) {
	sets := setsOfSizes(500, 500, 500, 500, 500, 120_000)
	k := taskOf("sepsis", sets[:5])
	k.file.Sample = filepath.Join(t.TempDir(), "sample.csv")
	ok(t, sets[5].Save(k.file.Sample))
	sample, err := os.Stat(k.file.Sample)
	ok(t, err)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))

	cfg, err := settings.ReadConfig(c.Hospitals[0].Config())
	ok(t, err)
	downlink, carried := rate.NewLimiter(rate.Limit(sample.Size()/30), 16<<10), new(atomic.Int64)
	cfg.Routes.API = map[string]string{}
	for _, card := range c.Trust.Genesis.Members {
		cfg.Routes.API[card.Name] = c.narrowed(card.ApiAddress, nil, []*rate.Limiter{downlink}, carried)
	}
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Minute)
	defer cancel()
	_, err = enrolment.Enrol(ctx, cfg, local.Fingerprints(ctx, cfg), func(*enrolment.Exposure) {})
	t.Logf("the sample has %d kB, and the link carried %d kB", sample.Size()>>10, carried.Load()>>10)
	ok(t, err)
}
