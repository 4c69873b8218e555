package sandbox

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Features holds a set's features in sealed memory, which every child maps and
// nobody can change, or else in a file from which a child reads one batch at a time. It is safe for concurrent use until it is closed.
type Features struct {
	file    *os.File
	mapping []byte
	space   []byte // holds mapping
	width   int

	// These are for a file, which has no mapping.
	records, valueBytes int
	areBundles          bool
	scales              []*wire.Scale // see [OpenIntegers]
}

// NewFeatures copies row-major values, width for each record, out of the heap.
// The caller can then drop its own copy, and read [Features.Values] instead.
func NewFeatures(values []float32, width int) (*Features, error) {
	if width <= 0 || len(values) == 0 || len(values)%width != 0 {
		return nil, fmt.Errorf("%d values do not make records of %d features", len(values), width)
	}
	content := unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), len(values)*featureBytes)
	file, err := sealedFile(content)
	if err != nil {
		return nil, fmt.Errorf("cannot put the features in shared memory: %w", err)
	}
	mapping, space, err := mapFeatures(int(file.Fd()), len(values))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// In huge pages, a child maps 60 MB in 30 steps and not 15,000. A kernel that declines is only slower.
	_ = unix.Madvise(mapping, unix.MADV_COLLAPSE)
	return &Features{file: file, mapping: mapping, space: space, width: width, records: len(values) / width}, nil
}

// OpenFeatures is NewFeatures for so many records in a file, whose values are bytes or float32. Nobody may change the file any more.
func OpenFeatures(stored *os.File, records, width, valueBytes int) (*Features, error) {
	// A child must get no descriptor through which it could write.
	file, err := os.Open(fmt.Sprint("/proc/self/fd/", stored.Fd()))
	if err != nil {
		return nil, fmt.Errorf("cannot open the features for reading: %w", err)
	}
	return &Features{file: file, width: width, records: records, valueBytes: valueBytes}, nil
}

// OpenBundles is OpenFeatures for so many patients in a file that package bundle wrote.
func OpenBundles(stored *os.File, patients int) (*Features, error) {
	f, err := OpenFeatures(stored, patients, 0, 0)
	if err == nil {
		f.areBundles = true
	}
	return f, err
}

// Len returns the number of records.
func (f *Features) Len() int { return f.records }

// Values returns the features that are in memory, without copying them. Writing to the slice, or
// reading it after Close, crashes the process.
func (f *Features) Values() []float32 { return asFloats(f.mapping) }

// Close frees the memory. No run may be using it.
func (f *Features) Close() error {
	if f.space == nil {
		return f.file.Close()
	}
	return errors.Join(unix.Munmap(f.space), f.file.Close())
}

const (
	featureBytes  = 4
	hugePageBytes = 2 << 20
	// widestInMemory is the most features that a table can have. Wider records are always in a file.
	widestInMemory = 8192
)

func sealedFile(content []byte) (*os.File, error) {
	const name = "tallyboard-features"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), name)
	_, err = file.Write(content)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// mapFeatures maps privately, since older kernels refuse any shared mapping of
// a sealed file. Pages that are only read are shared all the same.
//
// The mapping starts at a huge page's boundary. It lies within space, which is what to unmap.
func mapFeatures(fd, values int) (mapping, space []byte, err error) {
	size := values * featureBytes
	space, err = unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot map the features: %w", err)
	}
	mapping = space[-uintptr(unsafe.Pointer(&space[0]))%hugePageBytes:][:size]
	if _, err := unix.MmapPtr(fd, 0, unsafe.Pointer(&mapping[0]), uintptr(size), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_FIXED); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("cannot map the features: %w", err), unix.Munmap(space))
	}
	return mapping, space, nil
}

func asFloats(mapping []byte) []float32 {
	return unsafe.Slice((*float32)(unsafe.Pointer(&mapping[0])), len(mapping)/featureBytes)
}

// A source gives a child the values of some records, from the first of them on. It may use space to hold them.
// If records are bundles it is asked for one, which it leaves in space.patient.
type source func(space *workspace, first, records int) ([]float32, error)

func inMemory(features []float32, width int) source {
	return func(_ *workspace, first, records int) ([]float32, error) {
		return features[first*width:][:records*width], nil
	}
}

func inFile(fd, width, valueBytes int) source {
	return func(space *workspace, first, records int) ([]float32, error) {
		features := sized(&space.features, records*width)
		stored := unsafe.Slice((*byte)(unsafe.Pointer(&features[0])), len(features)*featureBytes)
		if valueBytes == 1 {
			stored = sized(&space.pixels, len(features))
		}
		if _, err := descriptor(fd).ReadAt(stored, int64(first*width*valueBytes)); err != nil {
			return nil, err
		}
		for i, pixel := range space.pixels[:min(len(space.pixels), len(features))] {
			features[i] = float32(pixel)
		}
		return features, nil
	}
}

func inBundles(fd int, inputs []bundle.Input) source {
	return func(space *workspace, patient, _ int) ([]float32, error) {
		return nil, bundlefile.Reader{File: descriptor(fd), Inputs: inputs}.Read(patient, &space.patient)
	}
}

// A descriptor is a file that a child reads, and does not map: a failing disk would then end the child by a signal, which counts as the model's doing.
type descriptor int

func (fd descriptor) ReadAt(into []byte, offset int64) (read int, _ error) {
	for read < len(into) {
		n, err := unix.Pread(int(fd), into[read:], offset+int64(read))
		if n == 0 || (err != nil && err != unix.EINTR) {
			return read, errors.Join(errors.New("cannot read the features"), err)
		}
		read += max(n, 0)
	}
	return read, nil
}
