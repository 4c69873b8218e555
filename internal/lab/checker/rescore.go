package checker

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// RescoredOnce is the promise about scoring a submission again.
const RescoredOnce Promise = 110

func isRescore(t *wire.Tally) bool { return t.GetRescores() != 0 }

// checkRescoring wants each second tally to be an earlier submission whose score left someone out, now over
// everyone. No two can be of one submission, since they would have one id. No hospital is revoked in a run.
func (q *inquiry) checkRescoring() {
	for _, t := range q.Ledger.Tallies {
		if !isRescore(t) {
			continue
		}
		if t.Rescores >= t.Number {
			q.broken(RescoredOnce, "tally %d scores tally %d again, which is not before it", t.Number, t.Rescores)
			continue
		}
		first, everyone := q.Ledger.Tallies[t.Rescores-1], q.Ledger.Panels[t.Panel].everyone()
		switch {
		case isRescore(first) || !bytes.Equal(t.Id, digest("rescore", first.Id)) || t.Team != first.Team || t.Panel != first.Panel ||
			!proto.Equal(t.Submission, first.Submission) || !proto.Equal(t.Proof, first.Proof):
			q.broken(RescoredOnce, "tally %d is not submission %d again", t.Number, first.Number)
		case first.Result == nil || len(first.Seal.GetCohort()) == len(everyone):
			q.broken(RescoredOnce, "tally %d scores submission %d again, which had no score that left a hospital out", t.Number, first.Number)
		case t.Seal != nil && !slices.Equal(t.Seal.Cohort, everyone):
			q.broken(RescoredOnce, "tally %d scores submission %d again, and leaves hospitals out too", t.Number, first.Number)
		}
	}
}
