package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Whichever member is the first to be asked for an early receipt sits on that call, as one that is short of cores would.
func (s *scene) testLaggingMember(t *testing.T) {
	var (
		lagging    atomic.Int32 // counted from 1
		askedAgain atomic.Bool
		fronts     []front
	)
	for i := range int32(len(s.Members)) {
		fronts = append(fronts, front{
			before: func(ctx context.Context, request proto.Message) error {
				if _, isEarly := request.(*wire.EarlyRequest); isEarly && lagging.CompareAndSwap(0, i+1) {
					<-ctx.Done()
				}
				return ctx.Err()
			},
			asked: func(procedure string) {
				if lagging.Load() == i+1 && strings.HasSuffix(procedure, "/GetEarlyReceipt") {
					askedAgain.Store(true)
				}
			},
		})
	}
	cl := through(t, s.Consortium, fronts...)
	cl.FindNear(s.ctx)
	r := must(cl.Wait(s.ctx, must(cl.Submit(s.ctx, s.team, challenge, s.model(11), "")).ID, nil))
	if r.Score == nil || askedAgain.Load() || (lagging.Load() != 0 && cl.IsNearest(int(lagging.Load()-1))) {
		t.Errorf("member %d lags, and is still turned to first", lagging.Load())
	}
}
