package records

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A folder of images or signals has a table with a row for each, which holds its labels and any id and subgroups.
// The table's file column names each one's PNG, JPEG or .npy file. Without that column, one array holds them all, in order.
const (
	labelsFile = "labels.csv"
	fileColumn = "file"
	arrayFile  = imagesArray + ".npy"

	// decodersAtOnce bounds the cores and the memory that reading a folder takes.
	decodersAtOnce = 4
)

var (
	errOutside = errors.New("give the file's path from the folder, without .. or a leading /")
	errNoFile  = errors.New("there is no such file in the folder, or it cannot be read")
)

// troubleError is a failure of the machine while it read a file, and no fault of the file's.
type troubleError struct{ error }

// Files returns the paths of all that [Load] would read for a set, as far as that can be told.
func Files(path string) []string {
	table, err := os.Open(filepath.Join(path, labelsFile))
	if err != nil {
		return []string{path}
	}
	defer table.Close()
	paths := []string{table.Name(), filepath.Join(path, arrayFile)}
	r, header, err := openCSV(table, []string{fileColumn})
	for column := slices.Index(header, fileColumn); err == nil; {
		var cells []string
		cells, err = r.Read()
		if errors.Is(err, csv.ErrFieldCount) {
			err = nil
			continue
		}
		for i, cell := range cells {
			if i == column && !isBlank(cells) && !strings.Contains(cell, fileSeparator) {
				paths = append(paths, filepath.Join(path, localName(path, strings.TrimSpace(cell))))
				continue
			}
			for _, name := range filesIn(cell) { // of a bundle, in any column
				if isArrayFile(name) || isImageFile(name) {
					paths = append(paths, filepath.Join(path, name))
				}
			}
		}
	}
	return paths
}

// localName returns a file's path from the folder with slashes, where Windows has written backslashes that are no part of its name.
func localName(folder, name string) string {
	if strings.Contains(name, `\`) {
		if _, err := os.Lstat(filepath.Join(folder, name)); err != nil {
			return strings.ReplaceAll(name, `\`, "/")
		}
	}
	return name
}

func readFolder(folder string, b *builder) error {
	if b.set.Schema.Shape == nil {
		return errors.New("a folder is for images or signals, and this challenge has a table; give its file")
	}
	table, err := os.Open(filepath.Join(folder, labelsFile))
	if err != nil {
		return fmt.Errorf("a folder of images needs a table of their labels: %w", err)
	}
	defer table.Close()
	b.room = math.MaxInt64 // each record takes a row of the table, so nothing small can stand for many
	var names []string
	rows, err := readRows(table, b, append(b.set.Schema.names(), fileColumn), func(header []string) ([]column, error) {
		wanted := b.textColumns(header)
		if slices.Contains(header, fileColumn) {
			wanted = append(wanted, column{name: fileColumn, addText: func(name string) error {
				name = localName(folder, name)
				if !filepath.IsLocal(name) {
					return errOutside
				}
				names = append(names, filepath.Join(folder, name))
				return nil
			}})
		}
		return b.locate(wanted, header)
	})
	switch {
	case err == nil && b.bad.Count == 0 && names == nil:
		return readWholeArray(filepath.Join(folder, arrayFile), rows, b)
	case err == nil && b.bad.Count == 0:
		err = readFiles(names, b)
	}
	if err == nil {
		err = b.bad.Err()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", labelsFile, err)
	}
	return nil
}

func readWholeArray(path string, rows int, b *builder) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("%s needs a column %q with each record's file, or else the records must be in one array: %w", labelsFile, fileColumn, err)
	}
	defer file.Close()
	images, err := readHeader(bufio.NewReader(file), arrayFile)
	if err != nil {
		return err
	}
	if images.shape[0] != rows {
		return fmt.Errorf("%s has %d records, and %s has %d", arrayFile, images.shape[0], labelsFile, rows)
	}
	return b.addArray(images, func(int) error { return nil })
}

func readFiles(paths []string, b *builder) error {
	w, err := b.newImageWriter(fileColumn, len(paths), !slices.ContainsFunc(paths, isArrayFile))
	if err != nil {
		return err
	}
	const chunk = 2 * decodersAtOnce
	for from := 0; from < len(paths); from += chunk {
		var (
			images [chunk]image
			errs   [chunk]error
			some   = paths[from:min(from+chunk, len(paths))]
		)
		_ = wait.Each(some, decodersAtOnce, func(i int, path string) error { // each error is in errs
			images[i], errs[i] = readImage(path, b.set.Schema)
			return nil
		})
		for i := range some {
			switch row, err := from+i+1, errs[i]; err.(type) {
			case nil:
				errs[i] = w.add(row, images[i])
			case troubleError:
				return fmt.Errorf("reading the file of row %d: %w", row, err)
			default:
				errs[i] = b.reject(&RowError{Row: row, Column: fileColumn, Err: err})
			}
			if errs[i] != nil {
				return errs[i]
			}
		}
	}
	return w.finish()
}

// readImage never names the file in an error, since its name may be a patient's.
func readImage(path string, schema Schema) (image, error) {
	data, err := readBounded(path, 8*int64(schema.Width())+4<<20) // the widest values, and room for metadata
	if err != nil {
		return image{}, err
	}
	if !isArrayFile(path) {
		return decode(data, schema)
	}
	a, err := readHeader(bufio.NewReader(bytes.NewReader(data)), "in the file")
	if err == nil {
		err = checkImages(a.shape, schema)
	}
	if err != nil {
		return image{}, err
	}
	im, err := a.nextImage(schema.Width())
	return im, errors.Join(err, a.end())
}

func readBounded(path string, limit int64) (data []byte, _ error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
	case !info.Mode().IsRegular():
		return nil, errNoFile
	case info.Size() > limit:
		return nil, fmt.Errorf("the file is too large: a record of this challenge takes at most %d bytes; scale it down, or strip its metadata", limit)
	default:
		data, err = os.ReadFile(path)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil, errNoFile
	}
	if err != nil {
		return nil, troubleError{errors.Unwrap(err)}
	}
	return data, nil
}
