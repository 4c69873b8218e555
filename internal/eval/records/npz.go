package records

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// imagesArray is the array of an .npz file that holds every record's features. The label,
// the id and each grouping's column are arrays of their own, with one value for each record.
const imagesArray = "images"

func readNPZ(file *io.SectionReader, b *builder) error {
	archive, err := zip.NewReader(file, file.Size())
	if err != nil {
		return fmt.Errorf("not an .npz file: %w", err)
	}
	images, err := openArray(archive, imagesArray)
	if err != nil {
		return err
	}
	if err := checkImages(images.shape[1:], b.set.Schema); err != nil {
		return err
	}
	others, err := b.otherArrays(archive, images.shape[0])
	if err != nil {
		return err
	}
	values := images.shape[0] * len(b.set.Schema.Features)
	if 4*int64(values) > b.room {
		return errTooLarge
	}
	b.set.Features = make([]float32, 0, values)
	features := make([]column, len(b.set.Schema.Features))
	for i := range features {
		features[i] = b.featureColumn(i)
	}
	for row := 1; row <= images.shape[0]; row++ {
		for i := range features {
			x, err := images.nextNumber()
			if err != nil {
				return &RowError{Row: row, Column: imagesArray, Err: err}
			}
			if err := b.addNumber(&features[i], x); err != nil {
				if err := b.reject(&RowError{Row: row, Column: imagesArray, Err: err}); err != nil {
					return err
				}
			}
		}
		for _, other := range others {
			text, err := other.nextText()
			if err != nil {
				return &RowError{Row: row, Column: other.name, Err: err}
			}
			if err := b.addCell(&other.column, text); err != nil {
				if err := b.reject(&RowError{Row: row, Column: other.name, Err: err}); err != nil {
					return err
				}
			}
		}
	}
	for _, other := range others {
		err = errors.Join(err, other.end())
	}
	return errors.Join(err, images.end())
}

// checkImages refuses images with their channels last, which have the right number of values in the wrong order.
func checkImages(shape []int, schema Schema) error {
	long := func(sides []int) []int {
		return slices.DeleteFunc(slices.Clone(sides), func(side int) bool { return side == 1 })
	}
	flat := []int{len(schema.Features)}
	if schema.Shape != nil && slices.Equal(long(shape), long(schema.Shape)) || slices.Equal(long(shape), long(flat)) {
		return nil
	}
	if schema.Shape != nil {
		flat = schema.Shape
	}
	return fmt.Errorf("each of the %s has the shape %v, and must have %v; transpose or scale them", imagesArray, shape, flat)
}

type arrayColumn struct {
	column
	*array
}

// otherArrays opens the arrays for the wanted columns that are not features.
func (b *builder) otherArrays(archive *zip.Reader, records int) (others []arrayColumn, _ error) {
	var header []string
	for _, file := range archive.File {
		header = append(header, strings.TrimSuffix(file.Name, ".npy"))
	}
	columns, err := locate(b.textColumns(header), header)
	for _, c := range columns {
		a, err := openArray(archive, c.name)
		if err != nil {
			return nil, err
		}
		if a.shape[0] != records || slices.ContainsFunc(a.shape[1:], func(side int) bool { return side != 1 }) {
			return nil, fmt.Errorf("the array %q must hold one value for each of the %d %s", c.name, records, imagesArray)
		}
		others = append(others, arrayColumn{c, a})
	}
	return others, err
}
