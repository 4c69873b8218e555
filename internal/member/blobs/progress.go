package blobs

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// saveEvery is how often the repair loop saves its progress. A restart repeats the work since.
	saveEvery = time.Minute
	// sampledAtStart is how many of the newest tallies a start looks for, before it believes the saved progress.
	sampledAtStart = 256
)

// progress is how far the repair loop has come. It is saved among the evidence, so that it is lost,
// or put back from a backup, together with the blobs that it speaks of.
type progress struct {
	// Tallies is the newest tally that the loop has seen. Backlog lists those that it has not finished with.
	Tallies uint64
	Backlog []uint64

	// The scrub under way reads the tallies from Unscrubbed down. NextScrub is zero until it ends.
	Unscrubbed uint64
	NextScrub  time.Time
	// Scrubbed means that some scrub of this disk has ended.
	Scrubbed bool
	// Epoch is that of the archive's inventory, for which the three fields above hold.
	Epoch string
}

func (k *Keeper) progressFile() string { return filepath.Join(k.Dir, "evidence", "progress") }

// save writes the progress after its own hash. Every blob that it counts as held is synced already.
func (r *repairer) save() error {
	r.saved, r.Backlog = time.Now(), nil
	for w := range r.backlog.all() {
		if w.tally != 0 {
			r.Backlog = append(r.Backlog, w.tally)
		}
	}
	data, err := json.Marshal(r.progress)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.progressFile(), append(wire.Hash(data), data...), 0o600)
}

// resume takes up the saved progress. If there is none, or the disk no longer bears it out,
// the loop starts from nothing, and so reads every blob.
func (r *repairer) resume() {
	var saved progress
	data, _ := os.ReadFile(r.progressFile())
	if len(data) < wire.HashSize || !bytes.Equal(data[:wire.HashSize], wire.Hash(data[wire.HashSize:])) || json.Unmarshal(data[wire.HashSize:], &saved) != nil {
		return
	}
	var looks errgroup.Group
	looks.SetLimit(32) // since each waits for syncs
	for back := range min(saved.Tallies, sampledAtStart) {
		number := saved.Tallies - back
		looks.Go(func() error {
			if (saved.Scrubbed || number > saved.Unscrubbed) && !slices.Contains(saved.Backlog, number) && !r.holdsTally(number) {
				return ErrMissing
			}
			return nil
		})
	}
	if looks.Wait() != nil {
		return
	}
	r.progress, r.saved = saved, time.Now()
	for _, number := range saved.Backlog {
		r.backlog.add(want{tally: number})
	}
}
