package bench

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// readersApart is [player.Config.NewReaders].
func (r *run) readersApart(trust *identity.Trust, submissions [][]byte) (player.PlayReaders, error) {
	d := &driver{run: r, trust: trust, history: new(history)}
	for _, id := range submissions {
		d.sends = append(d.sends, &send{id: id})
	}
	return func(ctx, sending context.Context, start time.Time) *player.Reads {
		defer d.close()
		ctx, cancel := context.WithDeadline(ctx, start.Add(r.plan.Deadline()))
		defer cancel()
		d.start = start
		d.playReads(ctx, sending)

		reads := &player.Reads{Scores: map[string][]string{}, Seen: d.allSeen()}
		for _, read := range d.history.reads {
			reads.Answered, reads.Absent = append(reads.Answered, read.answered), append(reads.Absent, read.absent)
		}
		for submission, versions := range d.history.shown.versions {
			reads.Scores[submission] = digestsOf(versions)
		}
		return reads
	}, d.addReaders()
}

// addReads takes in what readers on a machine of their own were told. Each score that they were shown must be one that the driver was shown too, and so judges.
func (d *driver) addReads(reads *player.Reads) {
	h := d.history
	for planned := range d.plan.Reads() {
		i := len(h.reads)
		if i == len(reads.Answered) {
			break
		}
		h.reads = append(h.reads, &read{Read: planned, answered: reads.Answered[i], absent: reads.Absent[i]})
	}
	for submission, digests := range reads.Scores {
		h.shown.notePublished(submission)
		known := digestsOf(h.shown.versions[submission])
		if slices.ContainsFunc(digests, func(digest string) bool { return !slices.Contains(known, digest) }) {
			h.found(checker.ScoresStay, fmt.Sprintf("a reader was shown a score of submission %.12s that the ledger no longer gives", submission))
		}
	}
}

func digestsOf(scores []*score.Score) (digests []string) {
	for _, s := range scores {
		shown, err := json.Marshal(s)
		if err != nil {
			panic(err) // every command prints a score so
		}
		digests = append(digests, fmt.Sprintf("%x", sha256.Sum256(shown)))
	}
	return digests
}
