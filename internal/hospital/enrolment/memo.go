package enrolment

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A memo is what a hospital keeps on the ledger, sealed, so that a machine which is restored from an old backup finds out what it has forgotten.
// It always has the same size, and each sealing is unlike any other. The zero memo stands for none.
type memo struct {
	Patients uint32   // how many have withdrawn
	Digest   [32]byte // the exclusive or of their marks
	Retired  dutySet  // those whose challenge report = false has retired
	Followed uint64   // a height past the last recovery of its time, which a data folder with no doubt has seen, or 0
	// Those on which the hospital has chosen the pixels of its large images, and those on which it chose version 1's.
	HasPixels, HasFirstPixels dutySet
}

// A dutySet has a bit for each of the hospital's first duties.
type dutySet [mostDuties / 8]byte

const mostDuties = 256

func (s dutySet) has(duty int) bool { return duty < mostDuties && s[duty/8]&(1<<(duty%8)) != 0 }
func (s *dutySet) add(duty int)     { s[duty/8] |= 1 << (duty % 8) }

func memoCipher(s *site.Site) cipher.AEAD {
	return recordset.Cipher(s.Key.Derive("memo key", s.Trust.ID))
}

func (m memo) seal(s *site.Site) []byte {
	plain, _ := binary.Append(nil, binary.BigEndian, m) // it has a fixed size
	return memoCipher(s).Seal(nil, nil, plain, nil)
}

func openMemo(s *site.Site, record *wire.Hospital) (m memo, _ error) {
	if len(record.GetMemo()) == 0 {
		return m, nil
	}
	plain, err := memoCipher(s).Open(nil, nil, record.Memo, nil)
	if err == nil {
		_, err = binary.Decode(plain, binary.BigEndian, &m)
	}
	if err != nil {
		return m, errors.New("this hospital's memo on the ledger cannot be read, so its key may be in other hands")
	}
	return m, nil
}

// marksOf returns a secret hash of each patient who has one of these ids, in their order.
func marksOf(s *site.Site, ids []string) (marks []*big.Int) {
	for _, hash := range settings.Distinct((&records.Set{IDs: ids}).AppendIDHashes(nil, 0, len(ids))) {
		mark := s.Key.Derive("withdrawn patient", s.Trust.ID, hash[:])
		marks = append(marks, new(big.Int).SetBytes(mark[:]))
	}
	return marks
}

func exclusiveOr(marks []*big.Int) *big.Int {
	all := new(big.Int)
	for _, mark := range marks {
		all.Xor(all, mark)
	}
	return all
}

// with returns the memo with these patients in place of its own.
func (m memo) with(marks []*big.Int) memo {
	m.Patients = uint32(len(marks))
	exclusiveOr(marks).FillBytes(m.Digest[:])
	return m
}

// isAmong reports whether all the memo's patients are on a list, which may have grown since. That is so if some of the marks
// give the digest, which Gaussian elimination finds. It chooses among 192 at most, or 256 bits could be met by chance.
// So in a longer list, the patients who came later must be at its end, or together.
func (m memo) isAmong(marks []*big.Int) bool {
	const step, mostChosen = 96, 192
	sure := min(max(int(m.Patients)-step, 0), len(marks))
	if m.isOf(marks[:sure], marks[sure:min(sure+mostChosen, len(marks))]) {
		return true
	}
	for first := 0; first < len(marks); first += step {
		end := min(first+mostChosen, len(marks))
		if m.isOf(slices.Concat(marks[:first], marks[end:]), marks[first:end]) {
			return true
		}
	}
	return false
}

// isOf reports whether the memo's patients are all those who are sure, and some of the others.
func (m memo) isOf(sure, others []*big.Int) bool {
	basis := map[int]*big.Int{} // by length in bits
	reduce := func(x *big.Int) *big.Int {
		for x.Sign() != 0 && basis[x.BitLen()] != nil {
			x = new(big.Int).Xor(x, basis[x.BitLen()])
		}
		return x
	}
	for _, mark := range others {
		left := reduce(mark)
		basis[left.BitLen()] = left
	}
	return reduce(exclusiveOr(append(slices.Clone(sure), new(big.Int).SetBytes(m.Digest[:])))).Sign() == 0
}

// checkList refuses a list that lacks one of the memo's patients, unless the operator has said that it replaces this very memo's.
func (m memo) checkList(s *site.Site, ids []string, replaces string) error {
	name := fmt.Sprintf("%x", m.Digest[:4])
	if m.Patients == 0 || replaces == name || m.isAmong(marksOf(s, ids)) {
		return nil
	}
	return fmt.Errorf(`%d patients had withdrawn from this hospital, and its list lacks some of them, as after a restore from an old backup; `+
		`restore a later %s.withdrawn.txt, or run "tallyboard hospital withdraw" for each again; only if none who is missing is in any listed set, write withdrawn_replaces = %q at the top of the settings`,
		m.Patients, s.Name, name)
}

func (m memo) isRetired(duty int) bool { return m.Retired.has(duty) }
