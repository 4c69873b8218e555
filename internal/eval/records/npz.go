package records

import (
	"archive/zip"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// imagesArray is the array of an .npz file that holds every record's features. The label,
// the id and each grouping's column are arrays of their own, with one value for each record.
const imagesArray = "images"

func readNPZ(file *io.SectionReader, b *builder) error {
	archive, err := openZip(file, file.Size(), "an .npz", b.set.Schema)
	if err != nil {
		return err
	}
	// Arrays that share their bytes would have them unpacked again for each.
	left := uint64(file.Size())
	for _, entry := range archive.File {
		if entry.CompressedSize64 > left {
			return errDamagedArray
		}
		left -= entry.CompressedSize64
	}
	header := lists.Map(archive.File, func(file *zip.File) string { return strings.TrimSuffix(file.Name, ".npy") })
	header = respell(header, append(b.set.Schema.names(), imagesArray))
	place := slices.Index(header, imagesArray)
	if place < 0 || slices.Contains(header[place+1:], imagesArray) {
		return fmt.Errorf("there must be one array named %q; name each array, as in numpy.savez(file, %[1]s=x, ...)", imagesArray)
	}
	images, err := openArray(archive.File[place], imagesArray)
	if err != nil {
		return err
	}
	// Without targets, some columns of a sample are wanted, and not its images.
	isForColumns := b.set.Schema.Targets == nil && len(b.set.Schema.Features) > 0 && slices.Contains(header, b.set.Schema.Features[0])
	others, err := b.otherArrays(archive, header, images.shape[0], isForColumns)
	if err != nil {
		return cmp.Or(checkImages(images.shape[1:], b.set.Schema), err)
	}
	addOthers := func(row int) error {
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
		return nil
	}
	if !isForColumns {
		err = b.addArray(images, addOthers)
	}
	for row := 1; isForColumns && err == nil && row <= images.shape[0]; row++ {
		err = addOthers(row)
	}
	for _, other := range others {
		if err == nil {
			err = other.end()
		}
	}
	return err
}

// addArray adds the records of an array, and calls after with the row of each.
func (b *builder) addArray(images *array, after func(row int) error) error {
	if b.readsOnlyIDs() {
		var err error
		for row := 1; row <= images.shape[0] && err == nil; row++ {
			err = after(row)
		}
		return err
	}
	if err := checkImages(images.shape[1:], b.set.Schema); err != nil {
		return err
	}
	w, err := b.newImageWriter(imagesArray, images.shape[0], images.hasBytes())
	if err != nil {
		return err
	}
	for row := 1; row <= images.shape[0]; row++ {
		im, err := images.nextImage(b.set.Schema.Width())
		if err != nil {
			return &RowError{Row: row, Column: imagesArray, Err: err}
		}
		if err := w.add(row, im); err != nil {
			return err
		}
		if err := after(row); err != nil {
			return err
		}
	}
	return cmp.Or(images.end(), w.finish())
}

// checkImages refuses images with their channels last, which have the right number of values in the wrong order.
func checkImages(shape []int, schema Schema) error {
	long := func(sides []int) []int {
		return slices.DeleteFunc(slices.Clone(sides), func(side int) bool { return side == 1 })
	}
	flat := []int{schema.Width()}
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

// otherArrays opens the arrays for the wanted columns that are not in the images.
func (b *builder) otherArrays(archive *zip.Reader, header []string, records int, withFeatures bool) (others []arrayColumn, _ error) {
	locate := b.columns
	if !withFeatures {
		locate = func(header []string) ([]column, error) { return b.locate(b.textColumns(header), header) }
	}
	columns, err := locate(header)
	for _, c := range columns {
		a, err := openArray(archive.File[c.index], c.name)
		if err == nil && (a.shape[0] != records || slices.ContainsFunc(a.shape[1:], func(side int) bool { return side != 1 })) {
			err = fmt.Errorf("the array %q must hold one value for each of the %d %s", c.name, records, imagesArray)
		}
		if err == nil {
			others = append(others, arrayColumn{c, a})
		} else if !c.verbatim {
			return nil, err
		}
	}
	return others, err
}
