// Package stepmodel defines what a team submits where inference is proved: an integer model, with what its scores stand for.
//
// A file holds the model without bins, so that one file can be submitted in several. [Parse] reads one from anyone,
// [Model.Fits] checks it against a challenge, and [Model.In] gives it a submission's cuts. The result is the step model:
// it is what is proved, scored and ranked, and package steponnx exports it. docs/reference/protocol/integer-models.md has the format.
package stepmodel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// magic begins each file. No ONNX file begins so, since a zero byte is no tag of a field.
const magic = "\x00tallyboard integer model 2\n"

// A Model is an integer model with a head for each table that a challenge predicts. It is immutable once it is shared.
type Model struct {
	// Until it is in bins, a head with one score has one cut, at which the model's own label changes.
	Integer *intmodel.Model
	Links   []Link // of each head
	// Salt keeps a simple model from being guessed from its file's hash, which is public.
	Salt [wire.HashSize]byte

	reach  []intmodel.Interval // of each head's first score
	Tables []target.Table      // once it is in bins
	bins   []*binning.Bins     // of those
	Steps  [][]float32         // by head, the value of each bin, if the figures are of those
}

// New checks a model that is not in bins.
func New(integer *intmodel.Model, links []Link) (*Model, error) {
	bounds, err := integer.Bounds()
	if err != nil {
		return nil, err
	}
	if len(links) != len(integer.Heads) || slices.ContainsFunc(links, Link.isFlawed) {
		return nil, errors.New("each head needs a link with finite numbers, that does not fall")
	}
	m, scores := &Model{Integer: integer, Links: links}, bounds.Values[len(bounds.Values)-len(integer.Scores()):]
	for _, h := range integer.Heads {
		if h.Scores == 1 && (len(h.Cuts) != 1 || h.Negative != 1) {
			return nil, errors.New("a head with one score has one cut in the file, at which its class changes")
		}
		m.reach, scores = append(m.reach, scores[0]), scores[h.Scores:]
	}
	return m, nil
}

// Bytes returns the file of a model that is not in bins.
func (m *Model) Bytes() []byte {
	file, _ := binary.Append(append(append([]byte(magic), m.Salt[:]...), byte(len(m.Links))), binary.BigEndian, m.Links) // links have a fixed size
	return append(file, m.Integer.Pack()...)
}

// IsFile reports whether some bytes claim to be an integer model's file.
func IsFile(file []byte) bool { return bytes.HasPrefix(file, []byte(magic)) }

// split returns a file's parts. The packed model is nil if the file ends before it.
func split(file []byte) (salt [wire.HashSize]byte, links []Link, packed []byte) {
	rest, found := bytes.CutPrefix(file, []byte(magic))
	if !found || len(rest) <= len(salt) {
		return salt, nil, nil
	}
	copy(salt[:], rest)
	links, rest = make([]Link, rest[len(salt)]), rest[len(salt)+1:]
	read, err := binary.Decode(rest, binary.BigEndian, links)
	if err != nil {
		return salt, nil, nil
	}
	return salt, links, rest[read:]
}

// WithSalt returns a copy of a model's file that has another salt.
func WithSalt(file []byte, salt [wire.HashSize]byte) []byte {
	file = bytes.Clone(file)
	copy(file[len(magic):], salt[:])
	return file
}

// StatedSize is [intmodel.StatedSize] for a file.
func StatedSize(file []byte) int {
	_, _, packed := split(file)
	return intmodel.StatedSize(packed)
}

// Parse reads a file. One whose model has a greater [intmodel.Model.Size] than maxSize gives [intmodel.ErrTooLarge] at once.
func Parse(file []byte, maxSize int) (*Model, error) {
	salt, links, packed := split(file)
	integer, err := intmodel.Unpack(packed, maxSize)
	if err != nil {
		return nil, err
	}
	m, err := New(integer, links)
	if err != nil {
		return nil, err
	}
	m.Salt = salt
	return m, nil
}

// Fits refuses a model that is not for features on these scales, or does not predict these tables.
func (m *Model) Fits(scales []*wire.Scale, tables []target.Table) error {
	if !slices.Equal(m.Integer.Features, scale.Ranges(scales)) {
		return errors.New("its features do not have the challenge's scales")
	}
	if len(m.Integer.Heads) != len(tables) {
		return fmt.Errorf("it has %d heads, and the challenge needs %d", len(m.Integer.Heads), len(tables))
	}
	for i, t := range tables {
		scores := 1
		if t.Kind == target.Class && t.Rows > 2 {
			scores = t.Rows
		}
		if m.Integer.Heads[i].Scores != scores {
			return fmt.Errorf("it has %d scores for %s, which needs %d", m.Integer.Heads[i].Scores, t.Name(), scores)
		}
		if err := m.checkOnErrorScale(i, t); err != nil {
			return err
		}
	}
	return nil
}

// In returns the step model that some bins make of a model that fits the tables. A table without bins has nil.
func (m *Model) In(tables []target.Table, bins []*binning.Bins) (*Model, error) {
	integer, stepped := *m.Integer, *m
	integer.Heads = slices.Clone(integer.Heads)
	stepped.Integer, stepped.Tables, stepped.Steps = &integer, tables, make([][]float32, len(integer.Heads))
	stepped.bins = bins
	for i, b := range bins[:len(integer.Heads)] {
		if b == nil {
			continue
		}
		if len(b.Cuts) == 0 {
			return nil, errors.New("its bins have no cuts")
		}
		integer.Heads[i].Cuts, integer.Heads[i].Negative = b.Cuts, b.Negative
		if !b.Unfitted && tables[i].GetErrorScale() == nil {
			for _, value := range b.Risks {
				stepped.Steps[i] = append(stepped.Steps[i], target.Predicted(tables[i].Target, value))
			}
		}
	}
	return &stepped, nil
}

// Scores returns, for each head, its first score of each record. The features must be on their scales.
func (m *Model) Scores(features []int32) [][]int64 {
	byHead := make([][]int64, len(m.Links))
	m.Integer.Evaluator().Values(features, func(_ int, values []int64) {
		scores := values[len(values)-len(m.Integer.Scores()):]
		for i, h := range m.Integer.Heads {
			byHead[i], scores = append(byHead[i], scores[0]), scores[h.Scores:]
		}
	})
	return byHead
}

// Reach returns the bounds of a head's first score.
func (m *Model) Reach(head int) intmodel.Interval { return m.reach[head] }

// Outcomes returns each record's outcome for every head, one record after another.
func (m *Model) Outcomes(features []int32) []uint16 {
	outcomes := make([]uint16, len(features)/len(m.Integer.Features)*len(m.Integer.Heads))
	m.Integer.Evaluator().Outcomes(features, outcomes)
	return outcomes
}
