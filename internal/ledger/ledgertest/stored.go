package ledgertest

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

//go:embed testdata/*.json.gz
var stored embed.FS

// Stored returns a consortium as the released code of a version left it, in a scene of testdata/scenes_test.go. It has yet to be migrated.
func Stored(version int, scene string) *Consortium {
	var file struct {
		Genesis, At  []byte
		Parties      []string // whose keys follow from their names
		Store, Blobs [][2][]byte
	}
	packed := Must(stored.ReadFile(fmt.Sprintf("testdata/v%d-%s.json.gz", version, scene)))
	Must(0, json.NewDecoder(Must(gzip.NewReader(bytes.NewReader(packed)))).Decode(&file))
	c := &Consortium{
		Trust: Must(identity.NewTrust(Must(wire.Decode[wire.Genesis](file.Genesis)))), At: Must(wire.Decode[wire.Checkpoint](file.At)),
		Store: new(merkletree.Memory), Blobs: map[string][]byte{}, keys: map[string]*identity.Key{},
	}
	for _, name := range file.Parties {
		c.keys[name] = identity.KeyFromSeed(sha256.Sum256([]byte(name)))
	}
	for _, pair := range file.Store {
		c.Store.Apply([]merkle.Write{{Key: pair[0], Value: pair[1]}})
	}
	for _, pair := range file.Blobs {
		c.Blobs[string(pair[0])] = pair[1]
	}
	return c
}

// Migrate runs the block that brings the state of earlier rules up to date.
func (c *Consortium) Migrate() *Consortium {
	c.RecoveredAt = c.At.Height + 1
	c.Block()
	return c
}

// FoundedUnder is [New] for a trust file that names earlier rules. Its first block migrates.
func FoundedUnder(rules uint32, n int) *Consortium {
	return found(rules, n, identity.Quorum(n)).Migrate().withKey()
}

// StateMerits has a quorum state those of the scores that version 1 or 2 published.
func (c *Consortium) StateMerits(meritOf func(*wire.Tally) int64) {
	for word := Must(c.View().MeritsEntry(0, meritOf)); word != nil; word = Must(c.View().MeritsEntry(0, meritOf)) {
		c.Accept(Each(c.Quorum(), func(member uint32) []byte { return c.Entry(MemberName(member), word) })...)
	}
}
