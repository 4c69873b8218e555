package bench

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// modelFile is the file that an arrival submits, on disk until it is due.
type modelFile struct {
	path  string
	hash  [sha256.Size]byte
	bytes uint32
	cost  uint64     // as admission reckons it; 0 if it is malformed
	bins  *wire.Bins // which its team chose when it made the model
}

// makeModels writes every arrival's model to a folder, or with "" only measures them.
func (r *run) makeModels(ctx context.Context, folder string) ([]modelFile, error) {
	plan, world := r.plan, r.world
	r.say("making %d models", len(plan.Arrivals))
	if folder != "" {
		if err := os.Mkdir(folder, 0o700); err != nil {
			return nil, err
		}
	}
	files := make([]modelFile, len(plan.Arrivals))
	err := forEach(ctx, len(files), runtime.GOMAXPROCS(0), func(i int) error {
		a, data := plan.Arrivals[i], world.Model(i)
		files[i] = modelFile{path: filepath.Join(folder, fmt.Sprintf("%d.model", i)), bytes: uint32(len(data))}
		if a.Expect != workload.RefusedMalformed {
			c := plan.Challenges[a.Challenge]
			widest := model.Task{Shape: []int{c.Features}, Heads: model.Classifier(c.Classes), MaxBytes: form.UsualModelBytes, MaxCost: math.MaxInt64}
			admitted, err := model.Admit(data, widest)
			if err != nil {
				return fmt.Errorf("no challenge could admit this workload's %s models: %w", a.Model.Kind, err)
			}
			files[i].cost = admitted.Cost
		}
		if folder == "" {
			return nil
		}
		if a.Expect == workload.RefusedMalformed {
			files[i].bins = binning.Waived() // none can be fitted to it
		} else {
			var err error
			data, files[i].bins, err = world.Submission(a.Challenge, data)
			if err != nil {
				return err
			}
		}
		files[i].hash = sha256.Sum256(data)
		return os.WriteFile(files[i].path, data, 0o600)
	})
	return files, err
}

// makeRoom raises a challenge's limits above the defaults if the model needs that, as its organiser would.
func (m modelFile) makeRoom(c *challenge.File) {
	c.MaxModelBytes = max(c.MaxModelBytes, model.DefaultMaxBytes, m.bytes)
	c.MaxModelCost = max(c.MaxModelCost, model.DefaultMaxCost, m.cost)
}

// forEach calls do for 0 to n-1, so many at once, and stops at the first error.
func forEach(ctx context.Context, n, atOnce int, do func(i int) error) error {
	work, working := errgroup.WithContext(ctx)
	work.SetLimit(atOnce)
	for i := 0; i < n && working.Err() == nil; i++ {
		work.Go(func() error { return do(i) })
	}
	if err := work.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
