package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"math"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A model's hash says nothing until its last byte has come, so a liar's junk would pass for progress all that time.
// So a long pull asks for the digest of each chunk, believes those on which f+1 members agree, and keeps only what matches them.
const (
	chunkBytes = 1 << 20
	// DigestsOffset is the offset with which a caller asks for those in place of a model.
	DigestsOffset = math.MaxInt32
)

// A Digester makes the digests of the chunks of what is written to it. Its zero value is ready.
type Digester struct {
	whole   []byte    // those of the whole chunks
	last    hash.Hash // of the rest, or nil if there is none
	written int
}

// Write never fails.
func (d *Digester) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		if d.last == nil {
			d.last = sha256.New()
		}
		n, _ := d.last.Write(rest[:min(len(rest), chunkBytes-d.written%chunkBytes)])
		rest, d.written = rest[n:], d.written+n
		if d.written%chunkBytes == 0 {
			d.whole, d.last = d.last.Sum(d.whole), nil
		}
	}
	return len(b), nil
}

// Digests returns them all, one after another.
func (d *Digester) Digests() []byte {
	if d.last == nil {
		return d.whole
	}
	return d.last.Sum(bytes.Clone(d.whole))
}

// agreedDigests returns the digests that an honest member has given, or nil when ctx ends. A quick pull ends before it asks.
func (p Pull) agreedDigests(ctx context.Context) []byte {
	for pause := time.Second; wait.For(ctx, pause); pause = min(2*pause, longestOutage) {
		members := p.Members()
		if len(members) <= p.Faulty {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, longestOutage)
		agreed, err := Gather(asking, members, p.Faulty+1, func(digests []byte) string { return string(digests) }, p.digestsFrom)
		cancel()
		if err == nil {
			return agreed[0]
		}
	}
	return nil
}

func (p Pull) digestsFrom(ctx context.Context, member *Link) ([]byte, error) {
	const fieldHead = 16
	answer, size := new(wire.Blob), (p.Size+chunkBytes-1)/chunkBytes*sha256.Size
	err := member.Get(ctx, p.Procedure, p.Request, DigestsOffset, func(body *bufio.Reader) error {
		encoded, err := io.ReadAll(io.LimitReader(body, int64(size+fieldHead)))
		if err != nil {
			return err
		}
		return wire.Unmarshal(encoded, answer)
	})
	if err == nil && len(answer.ChunkDigests) != size {
		err = errors.New("it gave no digest for each chunk")
	}
	return answer.ChunkDigests, err
}
