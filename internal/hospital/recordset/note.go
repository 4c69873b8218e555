package recordset

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// A Note is what an audit needs of one report, beyond the hospital's key, its records and the public record. The report carries it, sealed,
// so no disk need keep it. Its key follows from the identity key, the records and the tally, and its size from the terms and the set's size.
type Note struct {
	// Seed is that of the ciphertexts' randomness. It is drawn anew for each report that members may have seen, so no disk's age can have one used twice.
	Seed [32]byte
	// Withdrawn has the places of the records that the report leaves out.
	Withdrawn []int
}

// Cipher returns the one with which a hospital seals things for itself. It draws its own nonces.
func Cipher(key [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // neither fails with a key of this size
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (s *Set) noteCipher(form *form.Form) cipher.AEAD {
	return Cipher(s.secrets.withRecords.Derive("note key", form.Consortium, form.Tally.Id))
}

// SealNote returns bytes that are unlike those of any other sealing.
func (s *Set) SealNote(form *form.Form, n Note) []byte {
	plain := append(n.Seed[:], make([]byte, 4*max(s.MostWithdrawn(), len(n.Withdrawn)))...)
	for i, place := range n.Withdrawn {
		binary.BigEndian.PutUint32(plain[len(n.Seed)+4*i:], uint32(place)+1)
	}
	return s.noteCipher(form).Seal(nil, nil, plain, nil)
}

// OpenNote undoes [Set.SealNote].
func (s *Set) OpenNote(form *form.Form, sealed []byte) (n Note, _ error) {
	plain, err := s.noteCipher(form).Open(nil, nil, sealed, nil)
	if err != nil || len(plain) < len(n.Seed) {
		return n, errors.New("its note was not sealed with this key and these records")
	}
	for rest := plain[copy(n.Seed[:], plain):]; len(rest) >= 4 && binary.BigEndian.Uint32(rest) != 0; rest = rest[4:] {
		n.Withdrawn = append(n.Withdrawn, int(binary.BigEndian.Uint32(rest))-1)
	}
	return n, nil
}
