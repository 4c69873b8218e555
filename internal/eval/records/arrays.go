package records

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
)

// fileSeparator parts the files in one cell, which are joined along an input's first side.
const fileSeparator = "|"

var (
	errNeedsConverting = errors.New("the file is not .npy, PNG or JPEG; convert DICOM, NIfTI and WFDB with tallyboard.patients, in the Python package")
	errGap             = errors.New("a value is NaN, and this input may have no gaps; fill it in")
	errNotInteger      = fmt.Errorf("a value is not a whole number within ±%d, as this input's must be", bundle.MaxInteger-1)
)

func isArrayFile(name string) bool { return strings.EqualFold(path.Ext(name), ".npy") }

func isImageFile(name string) bool {
	return slices.Contains([]string{".png", ".jpg", ".jpeg"}, strings.ToLower(path.Ext(name)))
}

// filesIn returns the paths that a cell names, with slashes where Windows has written backslashes.
func filesIn(cell string) (names []string) {
	for name := range strings.SplitSeq(cell, fileSeparator) {
		names = append(names, path.Clean(strings.ReplaceAll(strings.TrimSpace(name), `\`, "/")))
	}
	return names
}

// openRegular never names the file in an error, since its name may be a patient's.
func openRegular(folder fs.FS, name string) (fs.File, error) {
	if !fs.ValidPath(name) {
		return nil, errOutside
	}
	if info, err := fs.Stat(folder, name); err != nil || !info.Mode().IsRegular() {
		return nil, errNoFile
	}
	file, err := folder.Open(name)
	if errors.Is(err, fs.ErrPermission) {
		return nil, errNoFile
	}
	if err != nil {
		return nil, troubleError{errors.Join(errNoFile, errors.Unwrap(err))}
	}
	return file, nil
}

func readWhole(folder fs.FS, name string, limit int64) ([]byte, error) {
	file, err := openRegular(folder, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, limit))
	switch {
	case err != nil:
		return nil, troubleError{errors.Join(errNoFile, errors.Unwrap(err))}
	case int64(len(data)) == limit:
		return nil, fmt.Errorf("the file is too large: it must have under %d bytes", limit)
	}
	return data, nil
}

// readInput leaves one input's values in the patient, and returns their shape. A cell that is empty gives the least shape, all missing.
func (p *patient) readInput(folder fs.FS, cell string, in bundle.Input) (shape []int, _ error) {
	if cell == "" {
		p.values = append(p.values[:0], slices.Repeat([]float32{float32(math.NaN())}, bundle.Values(in.Least))...)
		return in.Least, nil
	}
	shape, err := p.readFiles(folder, filesIn(cell), in, nil)
	if err != nil {
		return nil, err
	}
	for _, v := range p.values {
		switch size := math.Float32frombits(math.Float32bits(v) & math.MaxInt32); {
		case size > math.MaxFloat32:
			return nil, errNotFinite
		case v != v && !in.Missing:
			return nil, errGap
		case in.Integers && (size >= bundle.MaxInteger || v != float32(int32(v))):
			return nil, errNotInteger
		}
	}
	return shape, nil
}

// readMask takes a picture's grey levels for its labels, or else its one bit. For takesPalettes, see [Schema.OnLedger].
func (p *patient) readMask(folder fs.FS, cell string, t bundle.Mask, sides []int, spacing []float64, takesPalettes bool) error {
	start, known, check := len(p.truths), false, refusePalette
	if takesPalettes {
		check = nil
	}
	_, err := p.readFiles(folder, filesIn(cell), bundle.Input{Least: sides, Most: sides}, check)
	if err == nil {
		p.truths, known = segment.AppendTruth(t, p.truths, sides, spacing, p.values)
	} else if !errors.Is(err, errColour) && !errors.Is(err, errClear) {
		return err
	}
	if known {
		return nil
	}
	if indices := indicesIn(folder, filesIn(cell), sides); indices != nil {
		p.truths, known = segment.AppendTruth(t, p.truths[:start], sides, spacing, indices)
	}
	if !known {
		return cmp.Or(err, fmt.Errorf("a voxel has none of the labels %v", t.Labels))
	}
	return nil
}

// readFiles joins some files along an input's first side. One that lacks that side is one item of it.
// Any check is given each PNG or JPEG file that has the right size.
// No error gives a file's shape along a side that may vary, since that can be a patient's length of stay.
func (p *patient) readFiles(folder fs.FS, names []string, in bundle.Input, check func(picture []byte) error) (shape []int, _ error) {
	p.values = p.values[:0]
	wrongShape := fmt.Errorf("the shape must be %s; transpose, crop or scale it", in.Sides())
	join := func(own []int) error {
		if len(own) == len(in.Most)-1 {
			own = append([]int{1}, own...)
		}
		switch {
		case len(own) != len(in.Most):
			return wrongShape
		case shape == nil:
			shape = slices.Clone(own)
		case !slices.Equal(own[1:], shape[1:]):
			return errors.New("its files differ in shape")
		default:
			shape[0] += own[0]
		}
		if !(bundle.Input{Least: append([]int{1}, in.Least[1:]...), Most: in.Most}).Fits(shape) {
			return wrongShape
		}
		p.read += bundle.Values(own)
		return nil
	}
	for _, name := range names {
		err := errNeedsConverting
		if channels := channelsByName(name); channels > 0 {
			err = p.appendPictures(folder, name, channels, in, len(names) == 1, join)
		} else if isArrayFile(name) {
			err = p.appendArray(folder, name, join)
		} else if isImageFile(name) {
			err = p.appendImage(folder, name, in, len(names) == 1, join, check)
		}
		if err != nil {
			return nil, err
		}
	}
	if !in.Fits(shape) {
		return nil, wrongShape
	}
	return shape, nil
}

func (p *patient) appendImage(folder fs.FS, name string, in bundle.Input, isAlone bool, join func(shape []int) error, check func(picture []byte) error) error {
	shape, least := pictureSides(in, isAlone)
	if len(shape) < 2 || len(shape) > 3 || !slices.Equal(shape, least) {
		return fmt.Errorf("a PNG or JPEG file cannot stand for an input of shape %s; give it as .npy", in.Sides())
	}
	if err := join(shape); err != nil {
		return err
	}
	data, err := readWhole(folder, name, imageFileBytes(bundle.Values(shape)))
	p.read += len(data)
	if err != nil {
		return err
	}
	im, err := decode(data, Schema{Shape: shape})
	if check != nil && (err == nil || errors.Is(err, errColour) || errors.Is(err, errClear)) {
		err = cmp.Or(check(data), err)
	}
	for _, pixel := range im.pixels {
		p.values = append(p.values, float32(pixel))
	}
	return err
}

// appendArray has join approve of an array's shape before it reads a value.
func (p *patient) appendArray(folder fs.FS, name string, join func(shape []int) error) error {
	file, err := openRegular(folder, name)
	if err != nil {
		return err
	}
	defer file.Close()
	a, err := readAnyHeader(bufio.NewReader(file), "in the file")
	if err == nil {
		err = join(a.shape)
	}
	if err != nil {
		return err
	}
	start, count := len(p.values), bundle.Values(a.shape)
	p.values = slices.Grow(p.values, count)[:start+count]
	if !a.fortran {
		return errors.Join(a.fill(p.values[start:]), a.end())
	}
	reversed := make([]float32, count)
	if err := errors.Join(a.fill(reversed), a.end()); err != nil {
		return err
	}
	transpose(p.values[start:], reversed, a.shape, 1)
	return nil
}

// transpose copies an array whose first side varies fastest, as nibabel's do, and has neighbours a stride apart.
func transpose(into, from []float32, shape []int, stride int) {
	for i, size := 0, len(into)/max(shape[0], 1); i < shape[0]; i++ {
		if len(shape) == 1 {
			into[i] = from[i*stride]
		} else {
			transpose(into[i*size:][:size], from[i*stride:], shape[1:], stride*shape[0])
		}
	}
}

// fill reads the next so many numbers.
func (a *array) fill(values []float32) error {
	if a.kind == 'U' || a.kind == 'S' {
		return errNotNumber
	}
	size := len(a.value)
	buffer := make([]byte, min(len(values), chunkValues)*size)
	for some := range slices.Chunk(values, chunkValues) {
		if _, err := io.ReadFull(a.r, buffer[:len(some)*size]); err != nil {
			return errDamagedArray
		}
		switch {
		case a.hasBytes():
			for i := range some {
				some[i] = float32(buffer[i])
			}
		case a.kind == 'i' && size == 2 && !a.bigEndian:
			for i := range some {
				some[i] = float32(int16(binary.LittleEndian.Uint16(buffer[2*i:])))
			}
		case a.kind == 'f' && size == 4 && !a.bigEndian:
			for i := range some {
				some[i] = math.Float32frombits(binary.LittleEndian.Uint32(buffer[4*i:]))
			}
		default:
			for i := range some {
				some[i] = float32(a.numberOf(a.bitsOf(buffer[size*i:][:size])))
			}
		}
	}
	return nil
}
