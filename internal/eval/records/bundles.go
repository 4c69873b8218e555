package records

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Patients who are bundles come in a folder, or a .zip file of one. Its table has a row for each patient, with the features, the labels,
// and any id and subgroups. It also has a column for each input and each mask, which names that patient's files.

const (
	archiveExtension = ".zip"
	// valuesAtOnce bounds the memory of reading: patients are decoded side by side only while they could have no more together.
	valuesAtOnce = 1 << 26
)

// HasBundles reports whether each record is a bundle of named inputs.
func (s Schema) HasBundles() bool { return len(s.Inputs) > 0 }

// arrays returns the inputs that are in files, which are all but the row.
func (s Schema) arrays() []bundle.Input {
	return slices.DeleteFunc(slices.Clone(s.Inputs), func(in bundle.Input) bool { return in.Name == bundle.RowName })
}

// cellsOfBundles are what the table says of each patient's files, by column and then by row.
type cellsOfBundles struct {
	files    map[string][]string
	spacings map[string][][]float64
}

// readBundles reads only the table if the schema has no inputs.
func readBundles(folder fs.FS, b *builder) error {
	schema := b.set.Schema
	table, err := openRegular(folder, labelsFile)
	if err != nil {
		return fmt.Errorf("a folder of patients needs a table, %s: %w", labelsFile, err)
	}
	defer table.Close()
	b.cells = cellsOfBundles{map[string][]string{}, map[string][][]float64{}}
	rows, err := readRows(table.(io.ReaderAt), b, schema.names(), b.columns) // as the files of a disk and of an archive are
	err = cmp.Or(err, b.bad.Err())
	if err == nil && rows > 0 && schema.HasBundles() {
		err = cmp.Or(b.storeBundles(folder, rows), b.bad.Err())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", labelsFile, err)
	}
	return nil
}

// filesColumn returns one that names each patient's files. If they may be missing, an empty cell names none.
func (b *builder) filesColumn(name string, missing bool) column {
	return column{name: name, verbatim: missing, addText: func(text string) error {
		if missing && meansMissing(text) {
			text = ""
		}
		b.cells.files[name] = append(b.cells.files[name], strings.Clone(text))
		return b.take(16 + len(text))
	}}
}

// A patient is one row's files, decoded.
type patient struct {
	inputs, truths []byte // as they are stored
	digest, whole  recordKey
	summary        []float32
	faults         []*RowError

	values []float32 // of one array at a time
	read   int       // how many there were in all
}

func (b *builder) storeBundles(folder fs.FS, rows int) (err error) {
	schema, most := b.set.Schema, 0
	stored := &Stored{summary: &Set{Schema: Schema{Features: slices.Clone(schema.Features)}}}
	for _, in := range schema.arrays() {
		most += bundle.Values(in.Most)
		for _, figure := range summaryFigures {
			stored.summary.Schema.Features = append(stored.summary.Schema.Features, figure+" of "+in.Name)
		}
	}
	var masks []bundle.Mask
	if b.labelled {
		masks = bundle.MasksIn(schema.Targets, schema.Inputs)
	}
	b.set.Stored = stored
	stored.File, err = durable.Scratch(schema.Scratch)
	if err == nil && masks != nil {
		stored.Masks, err = durable.Scratch(schema.Scratch)
	}
	if err != nil {
		return explainFull(err)
	}
	inputs, truths := bundlefile.NewWriter(stored.File, rows), bundlefile.NewWriter(stored.Masks, rows)
	patients := make([]patient, min(max(valuesAtOnce/most, 1), 2*decodersAtOnce))
	for from := 0; from < rows; from += len(patients) {
		some := patients[:min(len(patients), rows-from)]
		err = wait.Each(some, decodersAtOnce, func(i int, _ patient) error { return b.decodePatient(&some[i], folder, from+i, masks) })
		for i := 0; err == nil && i < len(some); i++ {
			err = b.storePatient(&some[i], inputs, truths)
		}
		if err != nil {
			return err
		}
	}
	if masks != nil {
		err = errors.Join(truths.Finish(), stored.Masks.Sync())
	}
	// A write that failed later would otherwise read back as zeros.
	return explainFull(errors.Join(err, inputs.Finish(), stored.File.Sync()))
}

// decodePatient changes only the patient. Its error is the machine's trouble.
func (b *builder) decodePatient(p *patient, folder fs.FS, record int, masks []bundle.Mask) error {
	*p = patient{inputs: p.inputs[:0], truths: p.truths[:0], values: p.values, summary: slices.Clone(b.set.Row(record))}
	var trouble error
	isSound := func(column string, err error) bool {
		if _, ok := errors.AsType[troubleError](err); ok {
			trouble = fmt.Errorf("reading the file of row %d, column %q: %w", record+1, column, err)
		} else if err != nil {
			p.faults = append(p.faults, &RowError{Row: record + 1, Column: column, Err: err})
		}
		return err == nil
	}
	shapes := make([][]int, len(b.set.Schema.Inputs))
	for i, in := range b.set.Schema.Inputs {
		if in.Name == bundle.RowName {
			p.inputs = bundlefile.AppendTensor(p.inputs, in.Most, b.set.Row(record))
		} else if shape, err := p.readInput(folder, b.cells.files[in.Name][record], in); isSound(in.Name, err) {
			shapes[i], p.inputs, p.summary = shape, bundlefile.AppendTensor(p.inputs, shape, p.values), appendSummary(p.summary, p.values)
		}
	}
	for _, t := range masks {
		var spacing []float64
		if all := b.cells.spacings[t.Name]; all != nil {
			spacing = all[record]
		}
		if shape := shapes[t.Input]; shape != nil {
			isSound(t.Name, p.readMask(folder, b.cells.files[t.Name][record], t, t.Sides(shape), spacing, b.set.Schema.OnLedger))
		}
	}
	p.digest = sha256.Sum256(p.inputs)
	p.whole = sha256.Sum256(slices.Concat(p.digest[:], p.truths))
	return trouble
}

// storePatient returns an error if reading must stop.
func (b *builder) storePatient(p *patient, inputs, truths *bundlefile.Writer) error {
	stored, size := b.set.Stored, len(p.inputs)+len(p.truths)
	if err := b.take(max(size, p.read)); err != nil {
		return err
	}
	for _, fault := range p.faults {
		if err := b.reject(fault); err != nil {
			return err
		}
	}
	if b.bad.Count > 0 {
		return nil
	}
	stored.digests, stored.enrolled = append(stored.digests, p.digest), append(stored.enrolled, p.whole)
	stored.summary.Features = append(stored.summary.Features, p.summary...)
	err := durable.CheckRoom(stored.File, int64(size))
	if err == nil && stored.Masks != nil {
		err = truths.Add(p.truths)
	}
	if err == nil {
		err = inputs.Add(p.inputs)
	}
	return explainFull(err)
}

// summaryFigures are all that [Distinguish] sees of an array.
var summaryFigures = []string{"mean value", "least value", "greatest value", "size", "share missing"}

func appendSummary(figures, values []float32) []float32 {
	var (
		sum, given  float64
		least, most float32
	)
	for _, v := range values {
		if v != v {
			continue
		}
		if v < least || given == 0 {
			least = v
		}
		if v > most || given == 0 {
			most = v
		}
		sum, given = sum+float64(v), given+1
	}
	return append(figures, float32(sum/given), least, most, float32(len(values)), float32(1-given/float64(len(values))))
}

// NewJudge returns one for a single model's masks, or nil if the set has no true ones.
func (s *Set) NewJudge() *segment.Judge {
	if s.Stored == nil || s.Stored.Masks == nil {
		return nil
	}
	return segment.NewJudge(s.Schema.Targets, s.Schema.Inputs, s.Stored.Masks, s.Len())
}

// WithoutMasks returns the same records as if no target were a mask. It is nil if s is.
func (s *Set) WithoutMasks() *Set {
	if s == nil {
		return nil
	}
	others := *s
	others.Schema.Targets, others.Labels = target.WithoutMasks(s.Schema.Targets), nil
	for labels := range slices.Chunk(s.Labels, len(s.Schema.Targets)) {
		others.Labels = append(others.Labels, labels[:len(others.Schema.Targets)]...)
	}
	return &others
}
