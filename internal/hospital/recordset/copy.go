package recordset

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/trouble"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A Copy is what another process needs of a set to run or prove a model on it, in files. It has the features and the outcomes, and the
// secrets that open the commitments to those. It has no patient's id, and nothing from which the identity key or any noise follows.
type Copy struct {
	*workerwire.Set
	// Data has the files that the description lists. The first has the features as a run reads them, and the last any true masks.
	Data []*os.File
}

// A lazyCopy is a set's copy, once that has been asked for.
type lazyCopy struct {
	sync.Mutex
	made *Copy
}

// An array is one of a set's slices, seen as bytes.
type array struct {
	bytes   []byte
	replace func([]byte)
}

// arrayOf is for values without pointers.
func arrayOf[T any](values *[]T) array {
	size := int(unsafe.Sizeof(*new(T)))
	return array{
		bytes:   unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*values))), len(*values)*size),
		replace: func(b []byte) { *values = unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/size) },
	}
}

// arrays lists all that a run or a proof reads, but the features' file.
func (s *Set) arrays(p *inferenceprover.Parts) []array {
	all := []array{arrayOf(&s.kinds), arrayOf(&s.Records.Truths),
		arrayOf(&p.Seed), arrayOf(&p.Enrolment), arrayOf(&p.Blinders), arrayOf(&p.Features), arrayOf(&p.RecordAt), arrayOf(&p.Checksums), arrayOf(&p.Rows)}
	for i := range p.Packed {
		all = append(all, arrayOf(&p.Packed[i]))
	}
	return all
}

// Copy returns the same copy each time. What the set keeps on disk is shared with it, and the rest is written once to a file in memory.
// None of its files can be written, and they last as long as the set.
func (s *Set) Copy() (*Copy, error) {
	s.copied.Lock()
	defer s.copied.Unlock()
	if s.copied.made != nil {
		return s.copied.made, nil
	}
	defer s.Read()()
	c, parts := &Copy{Set: &workerwire.Set{Id: rand.Text(), Panel: s.panel, Spec: s.Spec, Records: uint64(s.Records.Len())}}, inferenceprover.Parts{}
	if s.Integers != nil {
		parts = s.Integers.Parts()
		c.IsProvable, c.Packs = true, uint32(len(parts.Packed))
	}
	if s.Records.Stored != nil {
		c.ValueBytes = uint32(s.Records.Stored.ValueBytes)
	} else if s.IsOnDisk() {
		c.ValueBytes = 4
	}
	rest, err := MemoryFile()
	if err != nil {
		return nil, err
	}
	defer rest.Close()
	files, out, written := []*os.File{s.Features.File(), rest}, bufio.NewWriter(rest), 0
	for _, a := range s.arrays(&parts) {
		file, offset := s.findOnDisk(a.bytes)
		if file == nil {
			file, offset = rest, written
			padding := make([]byte, 8-len(a.bytes)%8)
			_, _ = out.Write(a.bytes) // Flush has the error
			_, _ = out.Write(padding)
			written += len(a.bytes) + len(padding)
		}
		if !slices.Contains(files, file) {
			files = append(files, file)
		}
		c.Arrays = append(c.Arrays, &workerwire.Array{File: uint32(slices.Index(files, file)), Offset: uint64(offset), Bytes: uint64(len(a.bytes))})
	}
	if err := out.Flush(); err != nil {
		return nil, err
	}
	if stored := s.Records.Stored; stored != nil && stored.Masks != nil {
		files = append(files, stored.Masks)
	}
	for i, file := range files {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		c.Files = append(c.Files, &workerwire.File{Bytes: uint64(info.Size()), IsOnDisk: i > 1 || (i == 0 && (c.ValueBytes != 0 || s.Records.Stored != nil))})
		if err := c.Add(file); err != nil {
			return nil, err
		}
	}
	s.copied.made = c
	return c, nil
}

// leaveHeap has what only provers read lie in the copy that they share, and so in memory once. It ends the set's loading.
func (s *Set) leaveHeap() error {
	if s.Integers == nil {
		return nil
	}
	copied, err := s.Copy()
	if err == nil {
		s.mapped, err = copied.OpenToProve()
	}
	if err == nil {
		s.Integers = s.mapped.Integers
	}
	return err
}

// Add gives the copy its next file, through a descriptor of its own that can only read.
func (c *Copy) Add(file *os.File) error {
	readOnly, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	c.Data = append(c.Data, readOnly)
	return err
}

// MemoryFile returns an empty file that has no name, and is on no disk.
func MemoryFile() (*os.File, error) {
	const name = "tallyboard-records"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("cannot put the records in shared memory: %w", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// findOnDisk returns the set's own file that has these very bytes, or nil.
func (s *Set) findOnDisk(b []byte) (file *os.File, offset int) {
	for _, f := range slices.Concat(s.tables, s.columns) {
		at := uintptr(unsafe.Pointer(unsafe.SliceData(b))) - uintptr(unsafe.Pointer(unsafe.SliceData(f.mapping)))
		if len(b) > 0 && at < uintptr(len(f.mapping)) {
			return f.file, int(at)
		}
	}
	return nil, 0
}

var errBadCopy = errors.New("the copy of the records does not fit its description")

// OpenToProve returns a set on which models can only be proved. It keeps the copy's files.
func (c *Copy) OpenToProve() (*Set, error) {
	if len(c.Data) != len(c.Files) || len(c.Data) == 0 || c.Spec == nil || int(c.Packs) > len(c.Arrays) {
		return nil, errBadCopy
	}
	s := &Set{panel: c.Panel, Spec: c.Spec, Records: &records.Set{Schema: challenge.SchemaOn(c.Panel, c.Spec)}, copied: &lazyCopy{made: c}}
	var mappings [][]byte
	for i, file := range c.Data {
		// A confined process may map only privately. Pages that are only read are shared all the same.
		mapping, err := unix.Mmap(int(file.Fd()), 0, int(c.Files[i].Bytes), unix.PROT_READ, unix.MAP_PRIVATE)
		if err != nil {
			return nil, fmt.Errorf("mapping the records: %w", err)
		}
		runtime.AddCleanup(s, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
		mappings = append(mappings, mapping)
		if c.Files[i].IsOnDisk {
			s.columns = append(s.columns, &tableFile{file: file, mapping: mapping})
		}
	}
	parts := inferenceprover.Parts{Packed: make([][]scalars.Limbs, c.Packs)}
	arrays := s.arrays(&parts)
	if len(arrays) != len(c.Arrays) {
		return nil, errBadCopy
	}
	for i, a := range c.Arrays {
		if int(a.File) >= len(mappings) || a.Offset%4 != 0 || a.Offset > c.Files[a.File].Bytes || a.Bytes > c.Files[a.File].Bytes-a.Offset {
			return nil, errBadCopy
		}
		arrays[i].replace(mappings[a.File][a.Offset:][:a.Bytes])
	}
	if s.Records.Schema.IsStored() {
		s.Records.Stored = records.StoredIn(c.Data[0], int(c.ValueBytes), int(c.Records))
		if len(target.WithoutMasks(c.Spec.Targets)) < len(c.Spec.Targets) {
			s.Records.Stored.Masks = c.Data[len(c.Data)-1]
		}
	} else {
		arrayOf(&s.Records.Features).replace(mappings[0])
	}
	if s.Records.Len() != int(c.Records) {
		return nil, errBadCopy
	}
	if !c.IsProvable {
		return s, nil
	}
	integers, err := modelprover.Reopen(c.Spec, parts, s.kinds)
	if err != nil {
		return nil, err
	}
	s.Integers = integers
	return s, nil
}

// Open returns a set on which models can be run too. It cannot be enrolled or compared, nor its counts encrypted.
func (c *Copy) Open() (*Set, error) {
	trouble.StopOnUnreadablePages()
	s, err := c.OpenToProve()
	if err != nil {
		return nil, err
	}
	if c.ValueBytes != 0 && s.Records.Stored == nil {
		s.tables, s.columns = s.columns[:1], s.columns[1:]
	}
	if err := s.share(s.Records.Features); err != nil {
		return nil, err
	}
	runtime.AddCleanup(s, func(features *sandbox.Features) { features.Close() }, s.Features)
	return s, s.takeChecksums()
}
