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

// under returns the key for a version of the rules. Before version 3, an older program must be able to get the same secrets.
func (s secrets) under(version uint32) *identity.Key {
	if version < 3 {
		return s.keyAlone
	}
	return s.withRecords
}

// NoiseKey returns the key from which the noise on a tally follows. It goes by the tally's own version, so no upgrade has noise drawn twice.
func (s *Set) NoiseKey(t *wire.Tally) *identity.Key { return s.secrets.under(t.ReportFormat) }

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
