package ledgertest

// make.sh compiles this file with the code of each released version, so it uses only what they all have.

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func keyOf(name string) *identity.Key { return identity.KeyFromSeed(sha256.Sum256([]byte(name))) }

func (c *Consortium) store(scene string) {
	path := fmt.Sprintf("%s/v%d-%s.json.gz", os.Getenv("OUT"), version.Rules, scene)
	if _, err := os.Stat(path); err == nil {
		return
	}
	pairs := func(m map[string][]byte) (all [][2][]byte) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			all = append(all, [2][]byte{[]byte(key), m[key]})
		}
		return all
	}
	file := Must(os.Create(path))
	packer := gzip.NewWriter(file)
	Must(0, json.NewEncoder(packer).Encode(map[string]any{
		"Genesis": wire.Encode(c.Trust.Genesis), "At": wire.Encode(c.At), "Parties": slices.Sorted(maps.Keys(c.keys)),
		"Store": pairs(c.Store.All()), "Blobs": pairs(c.Blobs),
	}))
	Must(0, packer.Close())
	Must(0, file.Close())
}

func sets(hospitals int, records uint64) []uint64 { return slices.Repeat([]uint64{records}, hospitals) }

// One submission is saved.
func TestSaved(t *testing.T) {
	c := New(4)
	c.Launch(c.Spec("sepsis"), sets(5, 20), "ada")
	c.Save("ada", "sepsis", "first")
	c.store("saved")
}
