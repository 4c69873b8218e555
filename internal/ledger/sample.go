package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A challenge's sample data is public, small and written once, so it lives in the state itself.
// That gives it to every member, restored ones included, with no vouching of its own.

// SampleParts returns the entries' steps that put a file on the ledger as a challenge's sample.
func SampleParts(challenge string, file []byte) (parts []*wire.SamplePart) {
	for data := range slices.Chunk(file, form.SamplePartBytes) {
		parts = append(parts, &wire.SamplePart{Challenge: challenge, Index: uint32(len(parts)), Data: data})
	}
	return parts
}

// SampleOf returns what a spec says of a file that is its sample.
func SampleOf(name string, file []byte) *wire.Sample {
	sample := &wire.Sample{Name: name, Bytes: uint32(len(file)), Hash: wire.Hash(file)}
	for data := range slices.Chunk(file, form.SamplePartBytes) {
		sample.Parts = append(sample.Parts, wire.Hash(data))
	}
	return sample
}

func samplePartID(challenge string, index uint32) string {
	return state.PairID(challenge, state.NumberID(index))
}

func (s *step) addSamplePart(author []byte, part *wire.SamplePart) error {
	challenge, err := s.Challenge(part.Challenge)
	if err != nil {
		return state.Rethrow(err)
	}
	sample, id := challenge.Spec.Sample, samplePartID(part.Challenge, part.Index)
	switch hashes := sample.GetParts(); {
	case identity.MemberByKey(s.roster, author) == nil && !bytes.Equal(author, challenge.Spec.Organiser):
		return errNotAMember()
	case uint64(part.Index) >= uint64(len(hashes)) || !bytes.Equal(wire.Hash(part.Data), hashes[part.Index]) ||
		len(part.Data) != min(form.SamplePartBytes, int(sample.Bytes)-int(part.Index)*form.SamplePartBytes):
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "this is not the sample that %s was admitted with; use that file", part.Challenge)
	case state.SampleParts.Get(s.View, id) != nil:
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "the ledger has this part of the sample already")
	}
	state.SampleParts.Put(s.View, id, part)
	return nil
}

// SamplePart returns a part of a challenge's sample, counted from 0.
func (v *View) SamplePart(challenge string, index uint32) (*wire.SamplePart, error) {
	return state.SampleParts.Find(v, samplePartID(challenge, index),
		"the sample of %.60s is not on the ledger yet; ask a member to run \"tallyboard member admit challenge\" again, with the sample beside the file", challenge)
}

// JoinSample returns a challenge's sample, given a way to its parts such as [View.SamplePart].
func JoinSample(spec *wire.ChallengeSpec, part func(challenge string, index uint32) (*wire.SamplePart, error)) (file []byte, _ error) {
	if spec.Sample == nil {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "%s has no sample data; its schema says what a record looks like", spec.Name)
	}
	for index := range uint32(len(spec.Sample.Parts)) {
		p, err := part(spec.Name, index)
		if err != nil {
			return nil, err
		}
		file = append(file, p.Data...)
	}
	if !bytes.Equal(wire.Hash(file), spec.Sample.Hash) {
		return nil, fmt.Errorf("the parts of the sample of %s do not make the file that it names; tell its organiser", spec.Name)
	}
	return file, nil
}
