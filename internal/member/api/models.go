package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// shrunkBytes bounds the compressed models that a member keeps, for the hospitals that have yet to ask.
const shrunkBytes = 32 << 20

// shrunkModels holds the compressed forms of recent models, by hash. One that does not shrink has an empty form.
type shrunkModels struct {
	making singleflight.Group

	mu    sync.Mutex
	forms *simplelru.LRU[string, []byte]
	bytes int
}

func newShrunkModels() *shrunkModels {
	m := new(shrunkModels)
	m.forms, _ = simplelru.NewLRU(1024, func(_ string, form []byte) { m.bytes -= cap(form) }) // it refuses only a size below 1
	return m
}

// get returns the compressed form of a model, or nil. It reads the model only if it has not done so lately.
// Callers that read it in the same way share one reading.
func (m *shrunkModels) get(ctx context.Context, hash []byte, way string, read func() ([]byte, error)) ([]byte, error) {
	return wait.Shared(ctx, &m.making, string(hash)+way, func() ([]byte, error) {
		m.mu.Lock()
		form, known := m.forms.Get(string(hash))
		m.mu.Unlock()
		if known {
			return form, nil
		}
		file, err := read()
		if err != nil {
			return nil, err
		}
		form = compress.Shrink(file)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.forms.Add(string(hash), form)
		m.bytes += cap(form)
		for m.bytes > shrunkBytes {
			m.forms.RemoveOldest()
		}
		return form, nil
	})
}

// deliverModel answers a call with a model, compressed if that pays.
func (s *Server) deliverModel(ctx context.Context, submission *wire.Submission, from source) (*wire.Blob, error) {
	ref := blobs.ModelIn(submission)
	if !compress.Suits(int(submission.ModelBytes)) || offsetOf(ctx) > 0 {
		return s.deliverStored(ctx, ref, from)
	}
	if err := accountOf(ctx).grow(int(submission.ModelBytes)); err != nil {
		return nil, err
	}
	form, err := s.shrunk.get(ctx, submission.Model, fmt.Sprint(from, submission.ModelBytes), func() ([]byte, error) {
		if from == diskOrPeers {
			return s.Blobs.Get(s.Life, ref)
		}
		if size, err := s.Blobs.Check(ref); err != nil || size != int(submission.ModelBytes) { // the size is the caller's word
			return nil, cmp.Or(err, blobs.ErrMissing)
		}
		return s.Blobs.Held(ref)
	})
	if err == nil && form == nil {
		return s.deliverStored(ctx, ref, from)
	}
	return &wire.Blob{Data: form, Compressed: true}, err
}

// deliverStored answers a call with a model from the disk, or with the rest of it.
func (s *Server) deliverStored(ctx context.Context, ref blobs.Ref, from source) (*wire.Blob, error) {
	if !takesParts(ctx) {
		return s.deliverBlob(ctx, ref, from)
	}
	_, err := s.checkBlobs(ctx, []blobs.Ref{ref}, from, math.MaxInt)
	if err != nil {
		return nil, err
	}
	return deliver[wire.Blob](ctx, &Download{model: func(w io.Writer) error { return s.Blobs.CopyFrom(w, ref, offsetOf(ctx)) }})
}

// takesParts reports whether a caller is sent a model in parts. One whose line keeps breaking asks for too little at a time.
func takesParts(ctx context.Context) bool {
	a := accountOf(ctx)
	return a != nil && a.canStream && a.parts != nil && !a.parts.IsLimited()
}
