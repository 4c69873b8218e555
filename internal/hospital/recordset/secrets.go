package recordset

import (
	"bytes"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// secrets has the keys from which a set's noise follows, and the randomness of its enrolled counts. A [Copy] has none.
type secrets struct {
	consortium            []byte
	keyAlone, withRecords *identity.Key
}

// NoiseKey returns the key from which the noise on a tally follows. Reports before format 3 had it from the key alone, and an audit must count those again.
func (s *Set) NoiseKey(t *wire.Tally) *identity.Key {
	if t.ReportFormat < 3 {
		return s.secrets.keyAlone
	}
	return s.secrets.withRecords
}

func (s *Set) anchorSeed(key *identity.Key) [32]byte {
	return key.Derive("anchor seed", s.secrets.consortium, []byte(s.panel))
}

// openAnchors returns the openings of the enrolled counts. The ledger does not say under which version they were enrolled, so their ciphertexts decide.
func (s *Set) openAnchors(form *form.Form) []tally.Opening {
	ciphertexts, openings := tallyprover.EncryptApart(form.Key, s.statement.Context, s.classCounts, s.anchorSeed(s.secrets.withRecords))
	if bytes.HasPrefix(ciphertexts, form.Enrolment.Anchors) {
		return openings
	}
	return tallyprover.Openings(form.Key, s.statement, s.classCounts, s.anchorSeed(s.secrets.keyAlone))
}
