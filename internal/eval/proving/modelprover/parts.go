package modelprover

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Parts is [inferenceprover.TestSet.Parts].
func (t *TestSet) Parts() inferenceprover.Parts { return t.enrolled.Parts() }

// Reopen returns the set that has these parts and kinds, and keeps both.
func Reopen(spec *wire.ChallengeSpec, parts inferenceprover.Parts, kinds []int) (*TestSet, error) {
	enrolled, err := inferenceprover.Reopen(form.Schema(spec), parts)
	if err != nil {
		return nil, err
	}
	return &TestSet{enrolled: enrolled, features: parts.Features, kinds: kinds}, nil
}
