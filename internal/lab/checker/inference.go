package checker

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// provable follows "Proved models" in docs/reference/models.md. Its limits are only approximate, so near them nothing is certain.
func provable(m workload.Model) (yes, certain bool) {
	if m.PaddingMiB > 0 { // its team sends the ONNX file
		return false, true
	}
	switch m.Kind {
	case workload.Linear:
		return true, true
	case workload.MLP:
		return true, len(m.Hidden) <= 6 && slices.Max(append([]int{0}, m.Hidden...)) <= 256
	case workload.Trees:
		return true, m.Trees<<m.Depth <= 1000<<6
	}
	return false, false
}

// classTables returns how many classes of a challenge's first target, the one that a workload's forest predicts, have a risk against the rest.
func classTables(spec *wire.ChallengeSpec) int {
	if targets := spec.GetTargets(); len(targets) > 0 && len(targets[0].Classes) > 2 && targets[0].Bins > 0 {
		return len(targets[0].Classes)
	}
	return 0
}

// checkProofsDue wants a proof to be due exactly where the challenge and the model call for one, and every score to say which.
func (q *inquiry) checkProofsDue() {
	sent := map[string]Call{}
	for _, c := range q.Calls {
		if c.Model.Kind != "" {
			sent[c.Submission] = c
		}
	}
	for _, t := range q.Ledger.Tallies {
		c := sent[idOf(t)]
		due, certain := provable(c.Model)
		if classes := classTables(q.Ledger.Panels[t.Panel].Spec); classes > 0 && c.Nudged && c.Model.Kind == workload.Trees {
			// The forest's scores add up to 1 on some records only, so they could be probabilities or logits, and are not proved.
			// A nudge takes at least 1/(2·classes·trees) off a leaf, which only in a very large forest could pass for rounding.
			due, certain = false, classes*c.Model.Trees <= 4000
		}
		switch inference := q.Ledger.Panels[t.Panel].Spec.GetInference(); {
		case isRound(t) || inference == wire.Inference_INFERENCE_OFF:
			due, certain = false, true
		case inference == wire.Inference_INFERENCE_REQUIRED:
			due, certain = true, true
		}
		if certain && due != (t.Proof != nil) {
			q.broken(ProvedAsSaid, "tally %d asks for proofs of inference: %t; its challenge and model call for them: %t", t.Number, t.Proof != nil, due)
		}
	}
	for _, s := range q.Shown {
		if t := q.tallies[s.Submission]; t != nil && s.InferenceProved != (t.Proof != nil) {
			q.broken(ProvedAsSaid, "a client showed tally %d as proved: %t; proofs were due: %t", t.Number, s.InferenceProved, t.Proof != nil)
		}
	}
}

// checkCheats finds reports that were made and summed while their hospital sent only false ones.
// Where inference is proved, every other one of those has a good row proof, on counts that are possible.
func (q *inquiry) checkCheats() {
	for _, f := range q.Schedule.Faults {
		if f.Do != workload.Cheat && f.Do != workload.Copy && f.Do != workload.Favour {
			continue
		}
		lying := span{f.From.Add(f.Took + faultSlack), f.To.Add(-faultSlack)}
		for _, t := range q.Ledger.Tallies {
			if t.Seal == nil || !lying.holds(timeOf(t.Saved)) || !lying.holds(q.decided(t.Seal.At)) || !slices.Contains(q.Ledger.cohortOf(t), f.Node) {
				continue
			}
			promise := ValidProofs
			if t.Proof != nil {
				promise = TrueCounts
			} else if f.Do == workload.Favour {
				continue
			}
			q.broken(promise, "tally %d sums a report of %s, which sent only false ones from before the tally until after its seal", t.Number, f.Node)
		}
	}
}

// decided returns a time by which a block had been decided. Its own may be much earlier, but the next is timed by its votes.
func (q *inquiry) decided(m *wire.Moment) time.Time {
	if m.GetHeight() >= uint64(len(q.Ledger.Blocks)) {
		return q.End
	}
	return time.UnixMilli(q.Ledger.Blocks[m.GetHeight()].TimeMs)
}

// checkInference looks at the proofs of inference in a receipt that is otherwise good.
func (o *observer) checkInference(r *wire.Receipt, t *wire.Tally, panel *wire.Panel, data []byte) {
	without, err := checkCoinsIn(r, t, panel, o.members.known())
	if err != nil {
		o.found(Finding{OneCoin, fmt.Sprintf("%s gave a receipt of tally %d that verifies, and %v", o.member, t.Number, err)})
	}
	o.recordWithoutCoin(t, without)
	err = carriesProofs(r, t.Proof != nil)
	if err != nil {
		o.found(Finding{ProvedAsSaid, fmt.Sprintf("%s gave a receipt of tally %d that verifies, and %v", o.member, t.Number, err)})
	} else if t.Proof != nil {
		if proved, err := o.verifier.VerifyStream(bytes.NewReader(data), receipt.Options{FindModel: func(_ *wire.ChallengeSpec, hash []byte) []byte { return o.model(hash) }}); err != nil {
			o.found(Finding{TrueCounts, fmt.Sprintf("%s gave a receipt of tally %d that fails with its model: %v", o.member, t.Number, err)})
		} else if !proved.InferenceChecked {
			o.found(Finding{ProvedAsSaid, fmt.Sprintf("%s gave a receipt of tally %d whose proofs are not checked with its model", o.member, t.Number)})
		}
	}
}

func reportIn(blob []byte) (*wire.Report, error) {
	signed, report := new(wire.Signed), new(wire.Report)
	if err := proto.Unmarshal(blob, signed); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(signed.Payload, report); err != nil || report.Attachment == nil {
		return report, err
	}
	attached, attachment := protofield.First(blob, 13).Contents, new(wire.Attachment)
	if !bytes.Equal(hash(attached), report.Attachment) || proto.Unmarshal(attached, attachment) != nil {
		return nil, errors.New("a report lacks the attachment that it names")
	}
	report.Inference = attachment.Inference
	if report.Coin != nil {
		report.Coin.Proof = attachment.CoinProof
	}
	return report, nil
}

func carriesProofs(r *wire.Receipt, due bool) error {
	for i, blob := range r.Reports {
		report, err := reportIn(blob)
		if err != nil {
			return err
		}
		if has := len(report.Inference) > 0; has != due {
			return fmt.Errorf("report %d has a proof of inference: %t; one was due: %t", i, has, due)
		}
	}
	return nil
}

// model returns the file with a hash, if the checker's team or the workload's has sent it.
func (w *Watcher) model(hash []byte) []byte {
	if own, sent := w.sent.Load(string(hash)); sent {
		return own.([]byte)
	}
	return w.Model(hash)
}
