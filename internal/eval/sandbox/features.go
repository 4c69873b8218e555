package sandbox

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Features holds a set's features in sealed memory, which every child maps and
// nobody can change. It is safe for concurrent use until it is closed.
type Features struct {
	file    *os.File
	mapping []byte
	space   []byte // holds mapping
	width   int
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
	return &Features{file: file, mapping: mapping, space: space, width: width}, nil
}

// Len returns the number of records.
func (f *Features) Len() int { return len(f.mapping) / featureBytes / f.width }

// Values returns the features, without copying them. Writing to the slice, or
// reading it after Close, crashes the process.
func (f *Features) Values() []float32 { return asFloats(f.mapping) }

// Close frees the memory. No run may be using it.
func (f *Features) Close() error {
	return errors.Join(unix.Munmap(f.space), f.file.Close())
}

const (
	featureBytes  = 4
	hugePageBytes = 2 << 20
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
