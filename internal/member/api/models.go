package api

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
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
	if offsetOf(ctx) == link.DigestsOffset {
		return s.deliverDigests(ctx, string(submission.Model), ref)
	}
	if !compress.Suits(int(submission.ModelBytes)) || offsetOf(ctx) > 0 {
		return s.deliverBlobs(ctx, from, ref)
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
		return s.deliverBlobs(ctx, from, ref)
	}
	return &wire.Blob{Data: form, Compressed: true}, err
}

// rememberedDigests is for how many models a member keeps the digests of their chunks, which are 32 KiB for the largest.
const rememberedDigests = 256

// deliverDigests answers a call with the digests of a model's chunks, if this member holds the model.
func (s *Server) deliverDigests(ctx context.Context, hash string, ref blobs.Ref) (*wire.Blob, error) {
	digests, known := s.digests.Get(hash)
	if known {
		return &wire.Blob{ChunkDigests: digests}, nil
	}
	err := s.limits.digesting.Do(ctx, accountOf(ctx).ownerOrNil(), func() error {
		digests, known = s.digests.Get(hash) // an earlier turn may have made them
		if known {
			return nil
		}
		var chunks link.Digester
		if err := s.Blobs.Copy(&chunks, ref); err != nil {
			return err
		}
		digests = chunks.Digests()
		s.digests.Add(hash, digests)
		return nil
	})
	return &wire.Blob{ChunkDigests: digests}, err
}
