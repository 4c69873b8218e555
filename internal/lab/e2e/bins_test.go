package e2e

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestASubmissionIsCountedInItsOwnBins(t *testing.T) {
	const threshold = 0.47
	plain, proved := newTask("plain", 5), newTask("proved", 5)
	proved.file.Inference, proved.file.ProofSample = challenge.InferenceRequired, new(challenge.AllRecords)
	for _, k := range []*task{plain, proved} {
		k.file.Bins, k.file.Threshold = new(uint32(6)), threshold
	}
	c := start(t, setup{tasks: []*task{plain, proved}})
	team := c.Teams[0].Key
	first, second := binning.Between(0.43, threshold, 0.51, 0.55, 0.6), binning.Between(0.3, 0.41, 0.44, 0.45, threshold)

	for _, m := range []*model{plain.linear(1), proved.linear(1)} {
		for _, given := range []*wire.Bins{first, second, first} {
			status, err := c.Client.SubmitWithBins(c.ctx, team, m.task.file.Name, m.file, given, "")
			ok(t, err)
			r, err := c.Client.Wait(c.ctx, status.ID, nil)
			ok(t, err)
			histogram := m.count(upTo(5), 6, func(_ int, risk float64) int {
				bin, _ := slices.BinarySearch(given.Edges, float32(risk))
				return bin
			})
			matrix := m.count(upTo(5), 2, func(_ int, risk float64) int {
				class, _ := slices.BinarySearch([]float64{threshold}, risk)
				return class
			})
			s := r.Score
			if !reflect.DeepEqual(s.Histogram, histogram) || !reflect.DeepEqual(s.Matrix, matrix) || !slices.Equal(s.Bins.Edges, given.Edges) {
				t.Fatalf("%s in %v has %v and %v, and in the clear %v and %v", s.Challenge, s.Bins.Edges, s.Matrix, s.Histogram, matrix, histogram)
			}
			if r.InferenceChecked != (m.task == proved) {
				t.Errorf("in %s, proofs of inference were checked: %t", s.Challenge, r.InferenceChecked)
			}
		}
	}

	outside := proto.CloneOf(first)
	outside.Risks[2] = 0.9
	for says, given := range map[string]*wire.Bins{"outside that bin": outside, "must be one of the edges": binning.Between(0.1, 0.2, 0.3, 0.4, 0.5)} {
		request := c.request(team, plain.linear(2))
		signed, err := wire.Decode[wire.Submission](request.Submission.Payload)
		ok(t, err)
		signed.Bins = given
		request.Submission = team.Sign(c.Trust.ID, signed)
		c.refuseSubmission("bins", request, wire.Reason_REASON_MALFORMED, says)
	}
	if left := c.quotaLeft(0); left != ledger.DailyQuota-4 {
		t.Errorf("two models in two sets of bins each left %d of the quota", left)
	}
	if out, code := c.run("audit", "--trust", "trust.json"); code != 0 {
		t.Errorf("the audit failed: %s", out)
	}
}
