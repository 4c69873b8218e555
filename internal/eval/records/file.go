package records

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
)

// Load reads a labelled set from a .csv, .parquet or .npz file, or from a folder of images or signals.
// Bundles come in a folder or a .zip file.
//
// A label is a class's name, and never its index.
// Features are rounded to float32. One that is infinite is refused, and so is one that is
// empty or NaN unless its [Column] allows that. The error is then a [*BadCells], which lists them all.
//
// Whatever the file claims, the set takes at most 128 MiB or 32 times the file's
// size, and reading it a few times that.
func Load(path string, schema Schema) (*Set, error) { return LoadWith(path, schema, nil) }

// LoadWith is like [Load], but offers a table's features to an overflow as it reads them.
func LoadWith(path string, schema Schema, overflow Overflow) (*Set, error) {
	if err := schema.Validate(); err != nil {
		return nil, err
	}
	return load(path, schema, true, overflow)
}

// LoadUnlabelled is like [Load], but neither needs nor reads the label column.
// Of the schema, only Features must be set.
func LoadUnlabelled(path string, schema Schema) (*Set, error) {
	if schema.Width() == 0 && !schema.HasBundles() {
		return nil, errors.New("the schema names no features")
	}
	return load(path, schema, false, nil)
}

func load(path string, schema Schema, labelled bool, overflow Overflow) (*Set, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b := newBuilder(schema, labelled, info.Size())
	b.path, b.overflow = path, overflow
	read := readByName
	switch {
	case info.IsDir() && schema.HasBundles():
		b.room = math.MaxInt64 // nothing in a folder is compressed by a stranger
		read = func(*io.SectionReader, *builder) error { return readBundles(os.DirFS(path), b) }
	case info.IsDir():
		read = func(*io.SectionReader, *builder) error { return readFolder(path, b) }
	case b.needsChild():
		read = readInChild
	}
	err = cmp.Or(read(io.NewSectionReader(file, 0, info.Size()), b), b.bad.Err())
	if err == nil {
		err = b.gather()
	}
	if err == nil && b.set.Len() == 0 && !b.readsOnlyIDs() {
		err = errors.New("the table has no records")
	}
	if err != nil {
		if b.set.Stored != nil {
			b.set.Stored.File.Close()
			b.set.Stored.Masks.Close()
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	b.set.Schema.SampleTime = nil
	return b.set, nil
}

// readByName reads a file in the form that its name says.
func readByName(file *io.SectionReader, b *builder) error {
	schema := b.set.Schema
	switch isArchive := strings.EqualFold(filepath.Ext(b.path), archiveExtension); {
	case isArchive && (schema.HasBundles() || schema.Targets == nil): // without targets, some columns of a sample are wanted
		return readArchive(file, b)
	case schema.HasBundles():
		return fmt.Errorf("each patient has named inputs, so give a folder that has %s, or a .zip file of one", labelsFile)
	}
	codec, err := codecFor(b.path)
	if err != nil {
		return err
	}
	if schema.IsStored() && codec.write != nil {
		return fmt.Errorf("records of shape %v do not fit a table; give an .npz file, or a folder that has %s", schema.Shape, labelsFile)
	}
	return codec.read(file, b)
}

// Save writes the set to a .csv or .parquet file that only its owner can read.
func (s *Set) Save(path string) error {
	codec, err := codecFor(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if codec.write == nil {
		return fmt.Errorf("%s: records are saved as .csv or .parquet", path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(codec.write(file, s), file.Close())
}

// A codec reads and writes one format.
type codec struct {
	read  func(*io.SectionReader, *builder) error
	write func(io.Writer, *Set) error
}

// IsTable reports whether a file's name is of a kind that [Load] reads, other than .txt, which may as well hold notes.
func IsTable(path string) bool {
	_, err := codecFor(path)
	return err == nil && !strings.EqualFold(filepath.Ext(path), ".txt")
}

func codecFor(path string) (codec, error) {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".csv", ".tsv", ".txt":
		return codec{readCSV, writeCSV}, nil
	case ".parquet":
		return codec{readParquet, writeParquet}, nil
	case ".npz":
		return codec{readNPZ, nil}, nil
	}
	return codec{}, errors.New("the name of a table must end in .csv, .parquet or .npz, or for text in .tsv or .txt; save a spreadsheet as \"CSV UTF-8\"")
}
