package proving

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Parts is [inference.TestSet.Parts].
func (t *TestSet) Parts() inference.Parts { return t.enrolled.Parts() }

// Reopen returns the set that has these parts and kinds, and keeps both.
func Reopen(spec *wire.ChallengeSpec, parts inference.Parts, kinds []int) (*TestSet, error) {
	enrolled, err := inference.Reopen(ledger.Schema(spec), parts)
	if err != nil {
		return nil, err
	}
	return &TestSet{enrolled: enrolled, features: parts.Features, kinds: kinds}, nil
}
