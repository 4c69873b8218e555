package hospital

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A subject is the model that a report is about. It is either sandboxed or proved.
type subject struct {
	layout    counts.Layout // with the submission's bins
	sandboxed *model.Model
	// An integer model is data and no program, so it needs no sandbox.
	proved *proving.Model
}

// putOnScales readies the set for proofs of inference, and returns its features as other models see them.
// The records keep their own, by which an overlap with a set on other scales is found.
func (s *recordSet) putOnScales(key *identity.Key, consortium []byte) ([]float32, error) {
	integers, err := challenge.Integers(s.spec, s.records)
	if err != nil {
		return nil, err
	}
	e := &wire.Enrolment{Key: key.Public(), Commitment: s.commitment, Records: uint64(s.records.Len())}
	s.integers = proving.NewTestSet(consortium, s.spec, e, integers, s.kinds, key.Derive("column seed", consortium, []byte(s.panel)))
	return challenge.Values(s.spec, integers), nil
}

// admit repeats the members' admission, which the hospital does not take on trust.
func (s *recordSet) admit(t *wire.Tally, file []byte) (m subject, err error) {
	m.layout, err = ledger.LayoutOf(s.spec, t)
	if err != nil {
		return subject{}, err
	}
	if t.Proof != nil {
		m.proved, err = proving.ModelOf(s.spec, t, file)
	} else {
		m.sandboxed, err = model.Admit(file, model.TaskOf(s.spec))
	}
	if err != nil {
		return subject{}, fmt.Errorf("refusing a model that the members admitted; check that all run the same version: %w", err)
	}
	return m, nil
}

// computeProved is compute for a report with a proof of inference, which is nearly all of its cost.
func (t *task) computeProved(ctx context.Context, m *proving.Model) (blob []byte, kept auditRecord, err error) {
	work := time.Duration(m.Due.Cost) * time.Duration(t.set.records.Len())
	queued := steps.Time("queue")
	if long := t.scheduler.queueForLongProof(t.turn, work); long != nil {
		defer long.release()
		if _, err := long.wait(ctx); err != nil {
			return nil, kept, err
		}
	}
	permit := t.scheduler.queueToProveInference(t.turn, work)
	defer permit.release()
	cores, err := permit.wait(ctx)
	queued()
	if err != nil {
		return nil, kept, err
	}
	t.reach(running)
	defer steps.Time("prove_inference")()
	for _, option := range t.options {
		if option.model != nil {
			m = option.model(t.form.Tally.Number, m)
		}
	}
	counts, err := t.set.integers.Count(m)
	if err != nil {
		return nil, kept, err
	}
	proved, kept, err := t.set.encrypt(&t.form, t.key, counts)
	if err != nil {
		return nil, kept, err
	}
	proof, err := t.set.integers.Prove(ctx, &t.form, m, proved, kept.Counts, [seedSize]byte(kept.Seed), cores)
	if err != nil {
		return nil, kept, err
	}
	return t.form.Blob(t.key, proved, proof), kept, nil
}
