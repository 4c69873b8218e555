package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Download is an answer that is mostly blobs: a receipt, a page of reports or a model. It is the encoding of
// a protobuf message, in which the blobs stay on disk until the caller reads them. So a receipt of 17 MB
// takes no more memory than its state proof, however slowly it is read.
type Download struct {
	keeper  *blobs.Keeper
	parts   []part
	size    int
	spooled int // of those bytes
	offset  int // how much the caller has of the next blob that is added
}

// A part is some encoded bytes, and then a blob or a scratch file if there is one.
type part struct {
	encoded      []byte
	spooled      *os.File // closed once it is sent, or else by the collector
	blob         *blobs.Ref
	skipped, end int // the offsets in that blob between which it is sent
}

// addFields adds the fields that are set in a message.
func (d *Download) addFields(m proto.Message) {
	encoded := wire.Encode(m)
	d.parts, d.size = append(d.parts, part{encoded: encoded}), d.size+len(encoded)
}

// spoolFields is addFields for a message that is too large to hold while the caller reads it.
func (d *Download) spoolFields(m proto.Message) error {
	file, err := durable.Scratch(d.keeper.Dir)
	if err != nil {
		return err
	}
	size, err := file.WriteAt(wire.Encode(m), 0)
	if err != nil {
		file.Close()
		return err
	}
	d.parts, d.size, d.spooled = append(d.parts, part{spooled: file}), d.size+size, d.spooled+size
	return nil
}

// A checkedBlob was intact a moment ago. It is sent as start, and then its own bytes between two offsets.
type checkedBlob struct {
	ref       blobs.Ref
	start     []byte
	from, end int
}

func (b checkedBlob) size() int { return len(b.start) + b.end - b.from }

// addBlobs adds blobs as the values of a field.
func (d *Download) addBlobs(field protowire.Number, checked []checkedBlob) {
	for _, b := range checked {
		skipped := min(d.offset, len(b.start))
		b.start, b.from = b.start[skipped:], min(b.from+d.offset-skipped, b.end)
		head := fieldHead(field, b.size())
		d.parts = append(d.parts, part{encoded: append(head, b.start...), blob: &b.ref, skipped: b.from, end: b.end})
		d.size, d.offset = d.size+len(head)+b.size(), 0
	}
}

// wrap makes all that has been added the value of one field.
func (d *Download) wrap(field protowire.Number) {
	head := fieldHead(field, d.size)
	d.parts, d.size = slices.Insert(d.parts, 0, part{encoded: head}), d.size+len(head)
}

func fieldHead(field protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(size))
}

// Size returns its length in bytes.
func (d *Download) Size() int { return d.size }

// mostCharged is the most that a receipt is charged. That of the widest panel is larger than a whole pool, and waits
// in a scratch file. At this price it takes most of the pages' pool, so they have few such files at a time.
const mostCharged = 60 << 20

// Memory returns what a page is charged for what the download holds while it is being written.
func (d *Download) Memory() int { return min(d.inMemory()+d.spooled, mostCharged) }

// inMemory is what a call is charged. Its scratch file has a pool of its own: see [account.holdScratch].
func (d *Download) inMemory() int {
	const eachPart = 256 // with its place in the index of an open pack
	return min(2*packs.CopyBytes+lists.SumOf(d.parts, func(p part) int { return eachPart + len(p.encoded) }), mostCharged)
}

// Send writes all of it. After an error, what was written must not pass for the whole.
func (d *Download) Send(w io.Writer) error {
	buffered := bufio.NewWriterSize(w, packs.CopyBytes)
	for _, p := range d.parts {
		_, err := buffered.Write(p.encoded)
		if err == nil && p.spooled != nil {
			_, err = io.Copy(buffered, p.spooled)
			p.spooled.Close()
		}
		if err == nil && p.blob != nil && p.skipped < p.end {
			err = d.keeper.Copy(&skipper{buffered, p.skipped}, *p.blob)
		}
		if err != nil {
			return err
		}
	}
	return buffered.Flush()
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

// deliver answers a call with a download. Connect can only send a message that is whole in memory. But in its
// own protocol an answer is nothing but the message's encoding, so the handler returns an empty message, and
// [Server.metered] writes the download after it. For gRPC, or an interceptor that must see the answer, the
// message is built in memory and charged in full.
func deliver[T any, P wire.Pointer[T]](ctx context.Context, d *Download) (P, error) {
	a := accountOf(ctx)
	if a != nil && a.canStream {
		if err := a.grow(d.inMemory()); err != nil {
			return nil, err
		}
		a.download = d
		return new(T), nil
	}
	if err := a.grow(d.size); err != nil {
		return nil, err
	}
	encoded := bytes.NewBuffer(make([]byte, 0, d.size))
	if err := d.Send(encoded); err != nil {
		return nil, err
	}
	answer := P(new(T))
	return answer, proto.Unmarshal(encoded.Bytes(), answer)
}

// A source says what to do about a blob that is missing from this member's disk.
type source bool

const (
	diskOnly    source = false // for a hash that the caller chose
	diskOrPeers source = true  // for one that a quorum has vouched for
)

// checkBlob reads a blob. With withoutInference it must be a report, which is in memory meanwhile.
func (s *Server) checkBlob(ref blobs.Ref, withoutInference bool) (checkedBlob, error) {
	if !withoutInference {
		size, err := s.Blobs.Check(ref)
		return checkedBlob{ref: ref, end: size}, err
	}
	report, err := s.Blobs.Held(ref)
	start, from := wire.WithoutInference(report)
	return checkedBlob{ref, start, from, len(report)}, err
}

// checkBlobs returns once it has read each blob and found it intact. It stops after the one that brings the total to limit.
func (s *Server) checkBlobs(ctx context.Context, refs []blobs.Ref, from source, limit int, withoutInference bool) (checked []checkedBlob, _ error) {
	if len(refs) == 0 {
		return nil, nil
	}
	check := func() (failure error) {
		checked = nil
		for total := 0; len(checked) < len(refs) && total < limit; {
			b, err := s.checkBlob(refs[len(checked)], withoutInference)
			if err != nil && !errors.Is(err, blobs.ErrMissing) {
				return err
			}
			// It goes on after a failure, so that one fetch can replace all that are damaged.
			checked, total, failure = append(checked, b), total+b.size(), cmp.Or(failure, err)
		}
		return failure
	}
	disk := s.diskFor(refs[0]) // they are all of one tally
	err := disk.Do(ctx, accountOf(ctx).ownerOrNil(), check)
	if !errors.Is(err, blobs.ErrMissing) || from == diskOnly {
		return checked, err
	}
	if err := s.Blobs.Keep(ctx, refs...); err != nil {
		return nil, err
	}
	err = disk.Do(ctx, accountOf(ctx).ownerOrNil(), check)
	return checked, err
}

// diskFor returns the turns in which a blob is read.
func (s *Server) diskFor(ref blobs.Ref) *fair.Turns {
	switch {
	case ref.IsLarge():
		return s.limits.bulk
	case s.Blobs.MayBeArchived(ref):
		return s.limits.cold
	default:
		return s.limits.disk
	}
}

// heldShares is the keeper's method, in the caller's turn: it reads whole blobs, for which nobody is charged yet.
func (s *Server) heldShares(ctx context.Context, t *wire.Tally) (set *wire.ShareSet, err error) {
	err = s.diskFor(blobs.Evidence(t.Id, t.Id)).Do(ctx, accountOf(ctx).ownerOrNil(), func() (err error) {
		set, err = s.Blobs.HeldShares(t)
		return err
	})
	return set, err
}

// deliverBlobs answers a call with one blob or the rest of it, or with a page of them, in which those that are missing are empty.
func (s *Server) deliverBlobs(ctx context.Context, from source, refs ...blobs.Ref) (*wire.Blob, error) {
	checked, err := s.checkBlobs(ctx, refs, from, maxPageBytes, false)
	if err != nil && (len(checked) < 2 || !errors.Is(err, blobs.ErrMissing)) {
		return nil, err
	}
	d := &Download{keeper: s.Blobs, offset: offsetOf(ctx)}
	d.addBlobs(wire.FieldOf(new(wire.Blob), "data"), checked[:1])
	d.addBlobs(wire.FieldOf(new(wire.Blob), "more"), checked[1:])
	return deliver[wire.Blob](ctx, d)
}

func offsetOf(ctx context.Context) int {
	if a := accountOf(ctx); a != nil {
		return a.offset
	}
	return 0
}
