// Package recordset holds one set of a hospital's records, in memory or on disk, with the secrets that tie its reports to its enrolment.
package recordset

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/auditlog"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Set is this hospital's records on one panel, with the secrets that tie its reports
// to them. The secrets derive from the identity key. It is immutable.
type Set struct {
	panel string
	Spec  *wire.ChallengeSpec
	// The features live outside the heap, in memory or a file that is freed when the Set is collected.
	Records  *records.Set
	Features *sandbox.Features
	tables   []*tableFile // if the set is a table that is kept on disk, and what is made of it
	columns  []*tableFile // if it has many records: see mostColumnBytes
	kinds    []int
	// These two are set if the panel's reports can need a proof of inference.
	Integers           *proving.TestSet
	featureCommitments []byte

	Commitment  []byte
	Subgroups   []uint64 // their sizes, rounded, which are public
	classCounts []uint64
	anchorSeed  [32]byte
	statement   *tally.Statement // about the class counts
}

// A Loader has what it takes to read a hospital's records.
type Loader struct {
	key        *identity.Key
	consortium []byte
	cores      int
	scratch    string        // the folder for decoded copies of large images and tables
	inMemory   *atomic.Int64 // the bytes of the hospital's tables that are not there
}

// NewLoader returns a loader that keeps large sets in the scratch folder. All of one hospital's loaders share inMemory.
func NewLoader(key *identity.Key, consortium []byte, cores int, scratch string, inMemory *atomic.Int64) Loader {
	return Loader{key, consortium, cores, scratch, inMemory}
}

func (l Loader) Load(ctx context.Context, path, panel string, spec *wire.ChallengeSpec) (*Set, error) {
	key, consortium, schema := l.key, l.consortium, challenge.SchemaOn(panel, spec)
	if schema.IsStored() {
		if err := durable.MkdirAll(l.scratch, 0o700); err != nil {
			return nil, err
		}
	}
	schema.Scratch = l.scratch
	valueBytes := int64(4)
	if ledger.HasFeatureCommitments(panel, spec) {
		valueBytes *= 3 // as read, as integers, and as the values that those stand for
	}
	table := &tableFile{folder: l.scratch, heapValues: int((mostTableBytes - l.inMemory.Load()) / valueBytes), valueBytes: int(valueBytes)}
	loaded, err := records.LoadWith(path, schema, table)
	if err != nil {
		return nil, err
	}
	s := &Set{panel: panel, Spec: spec, Records: loaded, anchorSeed: key.Derive("anchor seed", consortium, []byte(panel))}
	if table.file != nil {
		s.tables = []*tableFile{table}
	}
	defer s.Read()()
	if err := loaded.CheckIDs(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	size := uint64(loaded.Len())
	if err := ledger.CheckSetSize(panel, spec, size); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	commitment := loaded.Commitment(key.Derive("commitment salt", consortium, []byte(panel)))
	s.Commitment, s.kinds = commitment[:], loaded.Kinds()
	if err := s.countClasses(key, consortium); err != nil {
		return nil, fmt.Errorf("%s: %w", path, explainThin(err, spec))
	}
	s.statement, err = ledger.EnrolmentStatement(consortium, panel, spec, &wire.Enrolment{Key: key.Public(), Commitment: s.Commitment, Records: size, Subgroups: s.Subgroups})
	if err != nil {
		return nil, err
	}
	if err := s.moveColumns(l.scratch); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	values := loaded.Features
	if ledger.HasFeatureCommitments(panel, spec) {
		values, err = s.putOnScales(ctx, key, consortium, l.cores)
		if err == nil {
			err = s.movePacks(l.scratch)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := s.share(values); err != nil {
		return nil, err
	}
	if s.tables == nil {
		held := int64(len(loaded.Features)) * valueBytes
		l.inMemory.Add(held)
		runtime.AddCleanup(s, func(inMemory *atomic.Int64) { inMemory.Add(-held) }, l.inMemory)
	}
	runtime.AddCleanup(s, func(features *sandbox.Features) { features.Close() }, s.Features)
	return s, nil
}

// share puts the values that models see where a sandbox can read them. If they are on disk, they are the last of the tables.
func (s *Set) share(values []float32) (err error) {
	loaded, width := s.Records, s.Records.Schema.Width()
	switch {
	case loaded.Stored != nil:
		s.Features, err = sandbox.OpenFeatures(loaded.Stored.File, loaded.Len(), width, loaded.Stored.ValueBytes)
	case s.tables != nil:
		s.Features, err = sandbox.OpenFeatures(s.tables[len(s.tables)-1].file, loaded.Len(), width, 4)
	default:
		s.Features, err = sandbox.NewFeatures(values, width)
		if err == nil && s.Integers == nil {
			loaded.Features = s.Features.Values()
		}
	}
	return err
}

// countClasses sets the counts of the enrolment, and the rounded sizes that it states. A subgroup's draw goes by its place
// among the challenge's, and not by its name, so that enrolling the same patients again shows no more.
func (s *Set) countClasses(key *identity.Key, consortium []byte) (err error) {
	layout := ledger.EnrolmentLayout(s.panel, s.Spec)
	s.Subgroups, err = layout.RoundSubgroups(s.kinds, func(subgroup int) uint64 {
		secret := key.Derive("subgroup rounding", consortium, fmt.Append(nil, subgroup))
		return binary.BigEndian.Uint64(secret[:])
	})
	if err != nil {
		return err
	}
	layout.Stated = s.Subgroups
	s.classCounts, err = layout.EnrolmentCounts(s.kinds)
	return err
}

// explainThin names the subgroup of which the hospital has too few records, and not how many it has.
func explainThin(err error, spec *wire.ChallengeSpec) error {
	thin, ok := errors.AsType[*counts.ThinError](err)
	if !ok {
		return err
	}
	return fmt.Errorf("every hospital must have %d records in which %s, so that no subgroup's score is a few hospitals' alone; add records, or ask the organiser for wider subgroups",
		spec.MinSubgroupRecords, ledger.SubgroupNames(spec)[thin.Subgroup])
}

// Matches reports whether these are the records that were enrolled. Either may be nil.
func (s *Set) Matches(e *wire.Enrolment) bool {
	return s != nil && e != nil && bytes.Equal(s.Commitment, e.Commitment) &&
		(s.Integers == nil || bytes.Equal(wire.Hash(s.featureCommitments), e.FeatureCommitments))
}

// Overlap returns how many of the records are also in other.
func (s *Set) Overlap(other *Set) int {
	defer s.Read()()
	defer other.Read()()
	return records.Overlap(other.Records, s.Records)
}

// LooksLike reports whether the two sets seem to share patients under different ids.
func (s *Set) LooksLike(other *Set) bool { return s.LookAlikes(other) > 0 }

func (s *Set) LookAlikes(other *Set) int {
	defer s.Read()()
	defer other.Read()()
	return records.LookAlikes(other.Records, s.Records)
}

// HasPatientsOf reports whether the two sets hold the same patients, whatever their columns.
func (s *Set) HasPatientsOf(other *Set) bool {
	defer s.Read()()
	defer other.Read()()
	return records.SamePatients(other.Records, s.Records)
}

func (s *Set) Enrolment(key *tally.Key, revision uint32) (*wire.Enrol, error) {
	classCounts, err := key.Enrol(s.statement, s.classCounts, s.anchorSeed)
	if err != nil {
		return nil, err
	}
	return &wire.Enrol{
		Panel:       s.panel,
		Revision:    revision,
		Commitment:  s.Commitment,
		Records:     uint64(s.Records.Len()),
		ClassCounts: classCounts,
		Subgroups:   s.Subgroups,

		FeatureCommitments: s.featureCommitments,
	}, nil
}

// Count runs m and returns the counts of a report. It is for an audit, whose time nobody outside sees.
func (s *Set) Count(ctx context.Context, pool *sandbox.Pool, m Subject, cores int) ([]uint64, error) {
	defer s.Read()()
	if m.Proved != nil {
		return s.Integers.Count(m.Proved)
	}
	predictions, err := pool.Run(ctx, m.Sandboxed, s.Features, cores)
	if err != nil {
		return nil, err
	}
	return s.CountPredictions(m.Layout, predictions)
}

// CountPredictions gives the default class to the records on which the model failed. Nobody is told,
// since a visible failure would be a message from the model.
func (s *Set) CountPredictions(layout counts.Layout, predictions *sandbox.Predictions) ([]uint64, error) {
	defer s.Read()()
	tables := layout.Predicted()
	return layout.CountFunc(s.kinds, s.Records.TruthsOf, func(i int) (int, float32) {
		if p := predictions.At(i); !p.Failed {
			return p.Class, float32(p.Risk)
		}
		return tables[i%len(tables)].Fallback()
	})
}

// Encrypt returns the ciphertexts and their row proof. counts ends with the noise, if the tally has any.
// The ciphertexts' seed is fresh and not derived, so a hospital on an old disk cannot use one twice.
func (s *Set) Encrypt(form *ledger.Form, counts []uint64) ([]byte, auditlog.Record, error) {
	statement, err := form.Statement()
	if err != nil {
		return nil, auditlog.Record{}, err
	}
	var seed [auditlog.SeedSize]byte
	rand.Read(seed[:])
	proved, err := form.Key.SeededReport(statement, counts, form.Key.Openings(s.statement, s.classCounts, s.anchorSeed), seed)
	return proved, auditlog.Record{Tally: form.Tally.Number, Seed: seed[:], Counts: counts}, err
}

// putOnScales commits to the features as integers, and returns them as models that are not proved see them.
// The records keep their own, by which an overlap with a set on other scales is found.
func (s *Set) putOnScales(ctx context.Context, key *identity.Key, consortium []byte, cores int) ([]float32, error) {
	integers, values, err := s.rounded()
	if err != nil {
		return nil, err
	}
	defer s.Read()()
	e := &wire.Enrolment{Key: key.Public(), Commitment: s.Commitment, Records: uint64(s.Records.Len())}
	s.Integers, err = proving.NewTestSet(ctx, consortium, s.Spec, e, integers, s.kinds, key.Derive("feature seed", consortium, []byte(s.panel)), cores)
	if err != nil {
		return nil, err
	}
	s.featureCommitments = s.Integers.FeatureCommitments()
	return values, nil
}
