package api

import (
	"context"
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
func (m *shrunkModels) get(ctx context.Context, hash []byte, read func() ([]byte, error)) ([]byte, error) {
	return wait.Shared(ctx, &m.making, string(hash), func() ([]byte, error) {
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

// deliverModel answers a hospital with a saved model, compressed if that pays.
func (s *Server) deliverModel(ctx context.Context, submission *wire.Submission) (*wire.Blob, error) {
	ref := blobs.ModelIn(submission)
	if !compress.Suits(int(submission.ModelBytes)) {
		return s.deliverBlob(ctx, ref, diskOrPeers)
	}
	if err := accountOf(ctx).grow(int(submission.ModelBytes)); err != nil {
		return nil, err
	}
	form, err := s.shrunk.get(ctx, submission.Model, func() ([]byte, error) { return s.Blobs.Get(s.Life, ref) })
	if err == nil && form == nil {
		return s.deliverBlob(ctx, ref, diskOrPeers)
	}
	return &wire.Blob{Data: form, Compressed: true}, err
}
