package link

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A pull first looks at its progress after firstLook, and each turn to another member makes that a quarter longer.
	firstLook = time.Second
	// A member reads a model through before it sends any of it, at about this many bytes a second.
	checkRate = 64 << 20
	// A member's rate is measured over so many looks.
	trialLooks = 3
	// A pull gives a member up that has sent under slowestPull bytes a second for giveUpAfter.
	slowestPull, giveUpAfter = 8 << 10, 10 * time.Second
	// longestOutage is how long a pull that is under way waits for a member that it can reach.
	longestOutage = 30 * time.Second

	offsetHeader = "Tallyboard-Offset"
)

var (
	errTooSlow = errors.New("it sent too slowly")
	errLags    = errors.New("another member may be quicker")
)

// A Pull fetches a model from one member at a time. When that one stops or drips, the next goes on from the same byte.
type Pull struct {
	Line      *Line
	Procedure string // one that answers with a wire.Blob
	Request   proto.Message
	Size      int
	Hash      []byte
	// Members returns those that may be asked, the best first. It may return more of them later.
	Members func() []*Link
	// Faulty is how many members of the consortium may be.
	Faulty int
}

// Offset returns how many bytes of a model the caller has already.
func Offset(r *http.Request) int {
	offset, _ := strconv.ParseUint(r.Header.Get(offsetHeader), 10, 31) // a caller that does not say has none
	return int(offset)
}

// pulling is a Pull under way. It is the writer of the model's bytes.
type pulling struct {
	Pull
	to      io.WriterAt
	digest  hash.Hash
	written int
	look    time.Duration
	lags    map[*Link]int
	rates   map[*Link]float64 // at which each was sending when it last lagged
	failed  map[*Link]error
}

func (p *pulling) Write(b []byte) (int, error) {
	n, err := p.to.WriteAt(b, int64(p.written))
	p.digest.Write(b[:n])
	p.written += n
	return n, err
}

// Into writes the model to the start of a file, or of a [Buffer]. It fails once no member has the model, or none is fast enough.
// Call it in a turn: see [Line.InTurn].
func (pull Pull) Into(ctx context.Context, to io.WriterAt) error {
	p := &pulling{Pull: pull, to: to, digest: sha256.New(), look: firstLook, lags: map[*Link]int{}, rates: map[*Link]float64{}, failed: map[*Link]error{}}
	var (
		furthest   int
		progressed time.Time
		mayResume  = true
	)
	for ctx.Err() == nil {
		members := p.candidates()
		if len(members) == 0 {
			if time.Since(progressed) > longestOutage || !p.forgiveOutages() {
				return p.failure()
			}
			wait.For(ctx, time.Second)
			continue
		}
		if !mayResume {
			p.startAgain()
		}
		member, from := members[0], p.written
		err := p.from(ctx, member)
		if p.written > furthest {
			furthest, progressed = p.written+wire.PulledModelBytes, time.Now()
		}
		if err == nil && bytes.Equal(p.digest.Sum(nil), p.Hash) {
			return nil
		}
		switch {
		case err == nil && from > 0: // nothing shows which of its senders lied
			mayResume = false
		case err == nil || errors.Is(err, ErrOtherBytes):
			p.failed[member] = ErrOtherBytes
			if p.written > from {
				p.startAgain()
			}
		case errors.Is(err, errLags):
			p.lags[member]++
			p.look += p.look / 4
			p.Line.noteLag(member)
		default:
			p.failed[member] = err
		}
	}
	return context.Cause(ctx)
}

func (p *pulling) startAgain() {
	p.written = 0
	p.digest.Reset()
}

// candidates returns the members that have not failed: first those that this pull has not tried, and then the quickest.
func (p *pulling) candidates() []*Link {
	var fresh, doubtful, tried []*Link
	for _, m := range p.Members() {
		switch {
		case p.failed[m] != nil:
		case p.lags[m] > 0:
			tried = append(tried, m)
		case p.Line.hasLagged(m):
			doubtful = append(doubtful, m)
		default:
			fresh = append(fresh, m)
		}
	}
	slices.SortStableFunc(tried, func(a, b *Link) int { return cmp.Or(cmp.Compare(p.rates[b], p.rates[a]), p.lags[a]-p.lags[b]) })
	return slices.Concat(fresh, doubtful, tried)
}

// forgiveOutages has the members asked again that were busy or out of reach, and reports whether there are any.
func (p *pulling) forgiveOutages() bool {
	before := len(p.failed)
	for member, err := range p.failed {
		if Denials(err) == 0 && !errors.Is(err, errTooSlow) {
			delete(p.failed, member)
		}
	}
	return len(p.failed) < before
}

func (p *pulling) failure() error {
	errs := []error{errors.New("no member gave it")}
	for _, err := range p.failed {
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// from writes the rest of the model as one member sends it.
func (p *pulling) from(ctx context.Context, member *Link) error {
	p.Line.pulls.Add(1)
	defer p.Line.pulls.Add(-1)
	var received atomic.Int64
	ctx, cancel := context.WithCancelCause(WithProgress(WithProgress(ctx, &p.Line.received), &received))
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		cancel(p.watch(ctx, member, &received))
	}()
	err := p.copyFrom(ctx, member)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	<-watched
	return err
}

// watch returns when ctx ends, or with the reason to leave a member.
func (p *pulling) watch(ctx context.Context, member *Link, received *atomic.Int64) error {
	type reading struct {
		at          time.Time
		own, onLine int64
	}
	read := func() reading { return reading{time.Now(), received.Load(), p.Line.received.Load()} }
	rate := func(bytes int64, since reading) float64 { return float64(bytes) / time.Since(since.at).Seconds() }
	wait.For(ctx, time.Duration(p.Size)*time.Second/checkRate)
	last := read()
	for looks, trial, spell := 1, last, last; wait.For(ctx, p.look); looks++ {
		now := read()
		lags, own := now.onLine == last.onLine, 0.0
		if !lags && looks%trialLooks == 0 {
			own = rate(now.own-trial.own, trial)
			lags = p.Line.drips(member, own, rate(now.onLine-trial.onLine, trial), p.Faulty)
			trial = now
		}
		if lags && p.hasBetter(member, own) {
			p.rates[member] = own
			return errLags
		}
		if time.Since(spell.at) >= giveUpAfter {
			if rate(now.own-spell.own, spell)*float64(p.Line.pulls.Load()) < slowestPull {
				return errTooSlow
			}
			spell = now
		}
		last = now
	}
	return nil
}

// hasBetter reports whether any other member is worth turning to from one that sends at this rate.
func (p *pulling) hasBetter(member *Link, rate float64) bool {
	return slices.ContainsFunc(p.candidates(), func(m *Link) bool {
		return m != member && (p.lags[m] == 0 || p.rates[m] > 2*rate || (rate == 0 && p.lags[m] < 2))
	})
}

// copyFrom makes the call by hand, since Connect reads a whole answer into memory, and then copies it.
func (p *pulling) copyFrom(ctx context.Context, member *Link) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, member.URL+p.Procedure, bytes.NewReader(wire.Encode(p.Request)))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/proto")
	request.Header.Set(offsetHeader, strconv.Itoa(p.written))
	response, err := member.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return copyBlob(p, response.Body, p.Size-p.written)
	case http.StatusNotFound:
		return connect.NewError(connect.CodeNotFound, errors.New("it does not hold the model"))
	default:
		return fmt.Errorf("it answered with status %d", response.StatusCode)
	}
}

// copyBlob writes the size bytes that an encoded wire.Blob holds. Shorter data are compressed, which the Blob says only after them.
func copyBlob(to io.Writer, encoded io.Reader, size int) error {
	body := bufio.NewReaderSize(encoded, 64<<10)
	tag, err := body.ReadByte()
	if err != nil {
		return err
	}
	length, err := binary.ReadUvarint(body)
	if err != nil {
		return err
	}
	isCompressed := length < uint64(size)
	if uint64(tag) != protowire.EncodeTag(1, protowire.BytesType) || length > uint64(size) || (isCompressed && !compress.Suits(size)) {
		return ErrOtherBytes
	}
	if !isCompressed {
		_, err = io.CopyN(to, body, int64(size))
		return err
	}
	err = compress.ExpandTo(to, io.LimitReader(body, int64(length)), size)
	if errors.Is(err, compress.ErrDamaged) {
		return ErrOtherBytes
	}
	return err
}

// A Buffer takes a [Pull] in memory. Its length must be the blob's.
type Buffer []byte

// WriteAt implements [io.WriterAt].
func (b Buffer) WriteAt(p []byte, offset int64) (int, error) { return copy(b[offset:], p), nil }
