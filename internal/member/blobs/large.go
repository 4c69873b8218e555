package blobs

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"io"
	"os"

	"github.com/edsrzf/mmap-go"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A model that is pulled (see [wire.Submission.IsPulled]) passes from the network to a scratch file, and from there
// into its pack, a piece at a time. Only its admission has all of it in memory.

// A Scratch is a whole model with the right hash, in a file that has no name and so does not outlast the process.
type Scratch struct {
	file *os.File
	ref  Ref
}

// Read returns the model.
func (s *Scratch) Read() ([]byte, error) {
	model := make([]byte, s.ref.pulledBytes)
	_, err := s.file.ReadAt(model, 0)
	return model, err
}

// Lend gives use the model, which it must not keep. One that is too large for the heap is read by the page, as use comes to it.
func (s *Scratch) Lend(use func(model []byte) error) error {
	if s.ref.pulledBytes <= form.UsualModelBytes {
		model, err := s.Read()
		if err != nil {
			return err
		}
		return use(model)
	}
	model, err := mmap.MapRegion(s.file, s.ref.pulledBytes, mmap.RDONLY, 0, 0)
	if err != nil {
		return err
	}
	defer model.Unmap()
	return use(model)
}

// ErrOtherModel is [Partial.Whole]'s refusal.
var ErrOtherModel = wire.Refuse(wire.Reason_REASON_MALFORMED, "the file is not the model that the submission names")

func (k *Keeper) withScratch(ref Ref, fill func(*os.File) error, use func(*Scratch) error) error {
	file, err := durable.Scratch(k.Dir)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := fill(file); err != nil {
		return err
	}
	return use(&Scratch{file, ref})
}

// A Partial is the start of a model that its team is sending, in such a file. It is for one goroutine at a time.
type Partial struct {
	scratch Scratch
	digest  hash.Hash
}

// NewPartial returns an empty one, for a submission that states its model's size.
func (k *Keeper) NewPartial(submission *wire.Submission) (*Partial, error) {
	file, err := durable.Scratch(k.Dir)
	ref := Model(submission.Model)
	ref.pulledBytes = int(submission.ModelBytes)
	return &Partial{Scratch{file, ref}, sha256.New()}, err
}

// Append adds the next bytes. After an error, the file is of no use.
func (p *Partial) Append(part []byte) error {
	_, err := io.MultiWriter(p.scratch.file, p.digest).Write(part)
	return err
}

// Whole returns the model, which is good until Close. All its bytes must have been added.
func (p *Partial) Whole() (*Scratch, error) {
	if !bytes.Equal(p.digest.Sum(nil), p.scratch.ref.hash[:]) {
		return nil, ErrOtherModel
	}
	return &p.scratch, nil
}

// Close frees its room on the disk.
func (p *Partial) Close() { p.scratch.file.Close() }

// PutScratch stores a large model, and returns once it is synced. Call [Keeper.PutDay] first if it is not saved yet.
func (k *Keeper) PutScratch(s *Scratch) error {
	defer steps.Time("store")()
	return k.failOn(k.models.PutFrom(s.ref.pack, s.ref.hash, io.NewSectionReader(s.file, 0, int64(s.ref.pulledBytes))))
}

// PutDay is [Keeper.PutOffered] without the model. It keeps the model's pack from being discarded before the submission's day is past.
func (k *Keeper) PutDay(submission *wire.Submission) error {
	k.dating.RLock()
	defer k.dating.RUnlock()
	return k.put(k.models, submission.Model, binary.BigEndian.AppendUint32(nil, submission.Day))
}

// keepPulled leaves such a model on the disk. The fetch goes on if its caller gives up, since it can take longer than any caller waits.
func (k *Keeper) keepPulled(ctx context.Context, ref Ref, holders []uint32) error {
	if k.Holds(ref) {
		return nil
	}
	_, err := wait.Shared(ctx, &k.fetching, "large "+string(ref.hash[:]), func() (struct{}, error) {
		return struct{}{}, k.Pull(k.life, ref, fair.Owner{""}, holders, func(model *Scratch) error {
			if k.Holds(ref) {
				return nil
			}
			return k.PutScratch(model)
		})
	})
	return err
}
