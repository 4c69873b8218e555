package inferenceprover

import (
	"errors"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
)

// A hospital reads no file again after a proof that has succeeded, so a proof must fail on whatever a disk can change.
func TestNoDamagedSetGivesACommitmentOrAProof(t *testing.T) {
	sampled := scene{records: 1100, strides: inference.Strides{Front: 50, Rest: 50}}
	for _, record := range []int{0, 63, 64, 1023, 1024, 1099} {
		f := newFixture(t, sampled)
		f.set.record(record)[len(f.schema.Features)-1] ^= 1
		if _, err := f.set.Commit(t.Context(), f.Subject, 2); !errors.Is(err, ErrWitness) {
			t.Errorf("with a feature of record %d changed, committing gives %v", record, err)
		}
	}
	for name, damage := range map[string]func(f *fixture){
		"nothing": func(*fixture) {},
		"a pack":  func(f *fixture) { f.set.packed[0][700][0] ^= 1 },
		"a kind":  func(f *fixture) { f.rows[700] ^= 1 },
		"the features, after the commitment": func(f *fixture) {
			for record := range sampled.records {
				f.set.record(record)[0] = f.schema.Features[0].Min
			}
		},
	} {
		f := newFixture(t, sampled)
		commitment := must(f.set.Commit(t.Context(), f.Subject, 2))
		damage(f)
		s, randomness := f.statement(f.count(commitment.Outcomes()), [32]byte{9})
		if _, err := Prove(t.Context(), s, commitment, randomness, 2); errors.Is(err, ErrWitness) == (name == "nothing") {
			t.Errorf("with damage to %s, proving gives %v", name, err)
		}
	}
}
