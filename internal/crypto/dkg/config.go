package dkg

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// MaxContextBytes bounds [Config.Context].
const MaxContextBytes = 1024

// A Member takes part in a ceremony and ends up with a key share.
type Member struct {
	// ID counts from 0, stays with the member and is never given to another.
	ID      uint32
	DealKey DealKey
}

// A Config fixes who takes part in a ceremony and on what terms.
type Config struct {
	// Context names the consortium. No two ceremonies may have the same
	// Context and Epoch, or a message of one could be replayed in the other.
	Context []byte
	// Epoch becomes the epoch of the resulting key.
	Epoch uint64
	// Threshold is t, the number of shares that decrypt a sum: from f+1 to Quorum.
	Threshold int
	// Quorum is the ledger's. The ceremony tolerates f = len(Members) - Quorum
	// members that are silent or lie.
	Quorum int
	// Members are in rising order of ID.
	Members []Member
	// Previous, if set, makes the ceremony a resharing: the members of
	// Previous deal their shares to Members, and the collective key stays.
	Previous *tally.Key
}

func (c *Config) check() error {
	n := len(c.Members)
	switch {
	case len(c.Context) > MaxContextBytes:
		return fmt.Errorf("the context has %d bytes, more than %d", len(c.Context), MaxContextBytes)
	case c.Quorum > n || 2*c.Quorum <= n:
		return fmt.Errorf("quorum %d is not a majority of %d members", c.Quorum, n)
	case c.Threshold <= n-c.Quorum || c.Threshold > c.Quorum:
		return fmt.Errorf("threshold %d is not from f+1 = %d to the quorum, %d", c.Threshold, n-c.Quorum+1, c.Quorum)
	case c.Previous != nil && c.Epoch <= c.Previous.Epoch():
		return fmt.Errorf("epoch %d does not follow the previous key's, %d", c.Epoch, c.Previous.Epoch())
	}
	if err := tally.CheckMembers(c.MemberIDs()); err != nil {
		return err
	}
	owners := make(map[DealKey]uint32, n)
	for _, m := range c.Members {
		if _, err := ParseDealKey(m.DealKey[:]); err != nil {
			return fmt.Errorf("member %d: %w", m.ID, err)
		}
		if other, taken := owners[m.DealKey]; taken {
			return fmt.Errorf("members %d and %d have the same deal key", other, m.ID)
		}
		owners[m.DealKey] = m.ID
	}
	return nil
}

func (c *Config) clone() Config {
	clone := *c
	clone.Context, clone.Members = slices.Clone(c.Context), slices.Clone(c.Members)
	return clone
}

func (c *Config) MemberIDs() []uint32 {
	return lists.Map(c.Members, func(m Member) uint32 { return m.ID })
}

// dealers returns the IDs of those who may deal.
func (c *Config) dealers() []uint32 {
	if c.Previous != nil {
		return c.Previous.Members()
	}
	return c.MemberIDs()
}

// dealsNeeded is how many good deals make a key. Every threshold
// is at least f+1, so one of them is honest.
func (c *Config) dealsNeeded() int {
	if c.Previous != nil {
		return c.Previous.Threshold()
	}
	return c.Threshold
}

// header begins every record, and carries the version of its format.
const header = "tallyboard/v1/dkg\n"

func (c *Config) Encode() []byte {
	b := appendCounted([]byte(header), c.Context)
	b = binary.LittleEndian.AppendUint64(b, c.Epoch)
	for _, n := range []int{c.Threshold, c.Quorum, len(c.Members)} {
		b = binary.LittleEndian.AppendUint32(b, uint32(n))
	}
	for _, m := range c.Members {
		b = append(binary.LittleEndian.AppendUint32(b, m.ID), m.DealKey[:]...)
	}
	if c.Previous == nil {
		return appendCounted(b, nil)
	}
	return appendCounted(b, c.Previous.Bytes())
}

func readConfig(r *reader) (Config, error) {
	if string(r.fixed(len(header))) != header {
		return Config{}, errors.New("not a record of key generation, version 1")
	}
	c := Config{Context: r.counted(), Epoch: r.uint64(), Threshold: int(r.uint32()), Quorum: int(r.uint32())}
	n := r.uint32()
	if n > tally.MaxMembers {
		return Config{}, fmt.Errorf("%d members are more than %d", n, tally.MaxMembers)
	}
	for range n {
		c.Members = append(c.Members, Member{r.uint32(), DealKey(r.fixed(group.PointSize))})
	}
	if previous := r.counted(); len(previous) > 0 {
		var err error
		c.Previous, err = tally.ParseKey(previous)
		if err != nil {
			return Config{}, fmt.Errorf("previous %w", err)
		}
	}
	return c, r.err
}
