package challenge

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// SampleHashes is what a spec says of its sample data, with the hashes in hex.
type SampleHashes struct {
	Name   string   `toml:"name" json:"name"`
	Bytes  uint32   `toml:"bytes" json:"bytes"`
	SHA256 string   `toml:"sha256" json:"sha256"`
	Parts  []string `toml:"parts" json:"-"`
}

// LoadSample reads records to try a model on. They need no subgroups, and are unlabelled if they have no label column.
func LoadSample(path string, spec *wire.ChallengeSpec) (*records.Set, error) {
	return loadNamed(path, spec, false)
}

// LoadSampleInProcess is [LoadSample] for someone else's program, and its user's own file: see [records.Schema.InProcess].
func LoadSampleInProcess(path string, spec *wire.ChallengeSpec) (*records.Set, error) {
	return loadNamed(path, spec, true)
}

func loadNamed(path string, spec *wire.ChallengeSpec, inProcess bool) (*records.Set, error) {
	if err := form.CheckBundles(spec); err != nil { // a challenge's file reads its sample before it is checked
		return nil, err
	}
	schema := sampleSchema(spec)
	schema.InProcess, schema.OnLedger = inProcess, IsItsSample(path, spec)
	return loadSample(path, schema)
}

// IsItsSample reports whether a file is the very sample that a challenge's terms name.
func IsItsSample(path string, spec *wire.ChallengeSpec) bool {
	if info, err := os.Stat(path); err != nil || spec.Sample == nil || info.Size() != int64(spec.Sample.Bytes) {
		return false
	}
	data, err := os.ReadFile(path)
	return err == nil && bytes.Equal(wire.Hash(data), spec.Sample.Hash)
}

// sampleSchema is for all the readings of one sample.
func sampleSchema(spec *wire.ChallengeSpec) records.Schema {
	schema := Schema(spec)
	schema.SampleTime = new(time.Duration)
	return schema
}

func loadSample(path string, schema records.Schema) (*records.Set, error) {
	schema.Groupings = nil
	set, err := records.Load(path, schema)
	if _, absent := errors.AsType[*records.NoColumn](err); absent {
		return records.LoadUnlabelled(path, schema)
	}
	return set, err
}

// LoadPublicSample is [LoadSample] for the sample that an admitted challenge has, which nobody can mend. A hostile one can take a minute
// to refuse, so this returns as soon as ctx ends, and its reader then ends by itself. For inProcess, see [records.Schema.InProcess].
func LoadPublicSample(ctx context.Context, path string, spec *wire.ChallengeSpec, inProcess bool) (*records.Set, error) {
	var (
		set    *records.Set
		err    error
		loaded = make(chan struct{})
		schema = sampleSchema(spec)
	)
	schema.InProcess, schema.OnLedger = inProcess, true
	go func() {
		defer close(loaded)
		set, err = loadAsAdmitted(path, schema)
	}()
	wait.On(ctx, loaded)
	if ctx.Err() != nil {
		return nil, fmt.Errorf("reading the challenge's sample: %w", context.Cause(ctx))
	}
	return set, err
}

// Version 1 overlooked labels and ids under a header in another case, whatever they held.
// If it admitted a sample in that way, loadAsAdmitted reads that sample without them.
func loadAsAdmitted(path string, schema records.Schema) (*records.Set, error) {
	set, err := loadSample(path, schema)
	if err == nil || errors.Is(err, records.ErrTooSlow) || errors.Is(err, records.ErrReaderEnded) || schema.HasBundles() {
		return set, err
	}
	schema.Version1 = true
	if set, err := loadSample(path, schema); err == nil {
		return set, nil
	}
	return records.LoadUnlabelled(path, schema)
}

func (f *File) sample(spec *wire.ChallengeSpec) (*wire.Sample, error) {
	if f.Sample == "" {
		return f.SampleHashes.sample(), nil
	}
	if f.SampleHashes != nil {
		return nil, errors.New("give sample or sample_hashes, but not both")
	}
	file, err := os.ReadFile(f.Sample)
	if err != nil {
		return nil, fmt.Errorf("%w; keep it beside the challenge file", err)
	}
	if len(file) > form.MaxSampleBytes {
		return nil, fmt.Errorf("it may have %d MiB; use fewer records", form.MaxSampleBytes>>20)
	}
	set, err := LoadSample(f.Sample, spec)
	if err != nil {
		return nil, err
	}
	if spec.Inference != wire.Inference_INFERENCE_OFF {
		if _, err := Integers(spec, set); err != nil {
			return nil, fmt.Errorf("%w, or give the column a wider one under [scales]", err)
		}
	}
	extension := strings.NewReplacer(".tsv", ".csv", ".txt", ".csv").Replace(strings.ToLower(filepath.Ext(f.Sample))) // one reader takes all
	return ledger.SampleOf("sample"+extension, file), nil
}

// sample leaves a hash that is not hex short, for the ledger's check to refuse.
func (h *SampleHashes) sample() *wire.Sample {
	if h == nil {
		return nil
	}
	sample := &wire.Sample{Name: h.Name, Bytes: h.Bytes}
	sample.Hash, _ = hex.DecodeString(h.SHA256)
	for _, text := range h.Parts {
		part, _ := hex.DecodeString(text)
		sample.Parts = append(sample.Parts, part)
	}
	return sample
}

func hashesOf(sample *wire.Sample) *SampleHashes {
	if sample == nil {
		return nil
	}
	h := &SampleHashes{Name: sample.Name, Bytes: sample.Bytes, SHA256: hex.EncodeToString(sample.Hash)}
	for _, part := range sample.Parts {
		h.Parts = append(h.Parts, hex.EncodeToString(part))
	}
	return h
}
