package dkg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// A record is the config followed by every entry that changed the ceremony. It
// stores no conclusions, so a reader has nothing to take on trust.
const (
	entryDeal byte = iota + 1
	entryReview
	entryDeadline
)

func (c *Ceremony) appendMessage(kind byte, sender uint32, message []byte) {
	c.record = appendCounted(binary.LittleEndian.AppendUint32(append(c.record, kind), sender), message)
}

// MarshalBinary returns the record. It never fails.
func (c *Ceremony) MarshalBinary() ([]byte, error) { return bytes.Clone(c.record), nil }

// Parse replays a record, checking every deal and complaint in it again. It
// accepts only what [Ceremony.MarshalBinary] can return.
//
// A record holds no signatures. That its senders are who it says, and that its
// Config is the consortium's, rests on the ledger that committed it.
func Parse(record []byte) (*Ceremony, error) {
	r := &reader{rest: record}
	config, err := readConfig(r)
	if err != nil {
		return nil, fmt.Errorf("key generation: %w", err)
	}
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	for entry := 0; len(r.rest) > 0; entry++ {
		if err := c.replay(r); err != nil {
			// Not wrapped: in a record, a stale message is no harmless thing.
			return nil, fmt.Errorf("key generation: entry %d: %v", entry, err)
		}
	}
	return c, nil
}

// ConfigOf returns the terms at the head of a record, and checks none of the rest.
func ConfigOf(record []byte) (Config, error) { return readConfig(&reader{rest: record}) }

func (c *Ceremony) replay(r *reader) error {
	var add func(sender uint32, message []byte) error
	switch kind := r.fixed(1)[0]; kind {
	case entryDeal:
		add = c.AddDeal
	case entryReview:
		add = c.AddReview
	case entryDeadline:
		if !c.Deadline() {
			return fmt.Errorf("a deadline cannot end the round here, which is %v", c.round)
		}
		return nil
	default:
		return fmt.Errorf("unknown kind of entry %d", kind)
	}
	sender, message := r.uint32(), r.counted()
	if r.err != nil {
		return r.err
	}
	return add(sender, message)
}

// Verify checks the whole history of a key: the finished record of its
// generation, then that of each resharing in order. It returns the last
// ceremony, whose Key is the result and whose Config the caller must compare
// with the consortium's.
func Verify(records ...[]byte) (*Ceremony, error) {
	var last *Ceremony
	for i, record := range records {
		c, err := Parse(record)
		if err == nil {
			err = c.checkFollows(last)
		}
		if err != nil {
			return nil, fmt.Errorf("record %d of the key's history: %w", i, err)
		}
		last = c
	}
	if last == nil {
		return nil, errors.New("the key's history is empty")
	}
	return last, nil
}

func (c *Ceremony) checkFollows(last *Ceremony) error {
	previous := c.config.Previous
	switch {
	case c.round != Finished:
		return fmt.Errorf("the ceremony has not finished: it is %v", c.round)
	case last == nil && previous != nil:
		return errors.New("it is a resharing, and the key's generation is missing")
	case last != nil && (previous == nil || !previous.Equal(last.key)):
		return errors.New("it does not reshare the key before it")
	}
	return nil
}
