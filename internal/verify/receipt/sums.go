package receipt

import (
	"crypto/sha256"
	"hash"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// rememberedSums is how many scores a verifier can check again cheaply. A sum is the size of one report.
const rememberedSums = 64

// checkedSums remembers the sums of reports whose proofs have held.
//
// Those proofs are nearly all the cost of a wide cohort's receipt. Each member's receipt for a score has the
// same reports under its own checkpoint, so whoever holds several members to account would check them again and
// again. The verdict depends only on the ledger's records, which name each report by its hash, and on the model's
// file. So a sum is found by a digest of those, and a second receipt's reports need only have the right hashes.
type checkedSums struct {
	all *lru.Cache[[sha256.Size]byte, *checkedSum]
}

type checkedSum struct {
	mu  sync.Mutex // held while the proofs are checked, so that receipts which come together share the work
	sum *tally.Sum // nil until every proof has held
}

func newCheckedSums() checkedSums {
	all, _ := lru.New[[sha256.Size]byte, *checkedSum](rememberedSums) // it refuses only a size below 1
	return checkedSums{all}
}

// find returns the entry for a tally's records, and for a model's file, which may be nil.
func (s checkedSums) find(records *digestingReader, model []byte) *checkedSum {
	name := [sha256.Size]byte(wire.Digest("checked sum", records.digest.Sum(nil), model))
	fresh := new(checkedSum)
	if earlier, found, _ := s.all.PeekOrAdd(name, fresh); found {
		return earlier
	}
	return fresh
}

// digestingReader keeps a digest of every key that is read through it, with its value.
type digestingReader struct {
	merkle.Reader
	digest hash.Hash
}

func (r *digestingReader) Get(key []byte) ([]byte, error) {
	value, err := r.Reader.Get(key)
	r.digest.Write(protowire.AppendVarint(protowire.AppendBytes(nil, key), uint64(len(value))))
	r.digest.Write(value)
	return value, err
}
