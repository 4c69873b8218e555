package blobs

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
)

// An arrival is the scratch file of a pull, which peers may read as it grows. Nothing in it has been checked: each checks its own copy.
type arrival struct {
	file *os.File
	// size is how many bytes have come, or over once the file is closed or has been begun again. Only the pull sets it.
	size wait.Latest[int]
}

const over = -1

// WriteAt implements [io.WriterAt].
func (a *arrival) WriteAt(p []byte, offset int64) (int, error) {
	if size, _ := a.size.Get(); int64(size) != offset {
		a.size.Set(over)
		return a.file.WriteAt(p, offset)
	}
	n, err := a.file.WriteAt(p, offset)
	a.size.Set(int(offset) + n)
	return n, err
}

// copyTo writes bytes as they come. It returns how far it got, which is short of the end if the arrival is over.
func (a *arrival) copyTo(ctx context.Context, w io.Writer, from, end int) (int, error) {
	buffer := make([]byte, packs.CopyBytes)
	for from < end {
		part := buffer[:min(len(buffer), end-from)]
		if !a.size.Await(ctx, func(size int) bool { return size == over || size >= from+len(part) }) {
			return from, context.Cause(ctx)
		}
		_, err := a.file.ReadAt(part, int64(from))
		if size, _ := a.size.Get(); size == over {
			return from, nil
		}
		if err == nil {
			_, err = w.Write(part)
		}
		if err != nil {
			return from, err
		}
		from += len(part)
	}
	return from, nil
}

// show lets peers read a pull's file, until the function that it returns is called. Its caller holds the pull's token.
func (all *pulls) show(ref Ref, a *arrival) (hide func()) {
	all.arrivals.Store(ref, a)
	all.shown.Set(struct{}{})
	return func() {
		all.arrivals.Delete(ref)
		a.size.Set(over)
	}
}

// Arriving returns a function that writes a model from some byte on, as that comes to this member. It returns nil if the member
// holds the model, or does not begin to pull it soon. The caller may have heard of the model a moment before this member does.
func (k *Keeper) Arriving(ctx context.Context, ref Ref, from int) func(io.Writer) error {
	soon, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	for {
		_, shown := k.pulls.shown.Get()
		if a, found := k.pulls.arrivals.Load(ref); found {
			return func(w io.Writer) error {
				reached, err := a.(*arrival).copyTo(ctx, w, from, ref.pulledBytes)
				if err != nil || reached >= ref.pulledBytes {
					return err
				}
				return k.CopyFrom(w, ref, reached)
			}
		}
		if k.Holds(ref) {
			return nil
		}
		select {
		case <-shown:
		case <-soon.Done():
			return nil
		}
	}
}

// CopyFrom is [Keeper.Copy] without so many bytes at the start.
func (k *Keeper) CopyFrom(w io.Writer, ref Ref, from int) error {
	return k.Copy(&skipper{w, from}, ref)
}

// A skipper drops the first bytes that are written to it.
type skipper struct {
	to   io.Writer
	left int
}

func (s *skipper) Write(p []byte) (int, error) {
	skipped := min(s.left, len(p))
	s.left -= skipped
	n, err := s.to.Write(p[skipped:])
	return skipped + n, err
}
