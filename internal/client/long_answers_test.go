package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestLongAnswers(t *testing.T) {
	s := newScene(t)
	t.Run("wide receipts still come, one after another", func(t *testing.T) {
		cl := through(t, s.Consortium)
		cl.TakeAsWide(100)
		for range 3 * len(s.Members) {
			if r, err := cl.Receipt(s.ctx, s.second.ID); err != nil || !sameScore(r.Score, s.second.Score) {
				t.Fatalf("got %+v, %v", r, err)
			}
		}
	})
	t.Run("a row has no room for seats that the panel lacks", func(t *testing.T) {
		var later atomic.Int32
		liar := editing(func(p *wire.BoardPage) { p.Rows = [][]byte{make([]byte, 16<<10)} })
		liar.before = func(_ context.Context, request proto.Message) error {
			if page, ok := request.(*wire.BoardRequest); ok && page.From > 0 {
				later.Add(1)
			}
			return nil
		}
		must(hearingFirst(t, s.Consortium, liar).Leaderboard(s.ctx, challenge))
		if later.Load() > 0 {
			t.Error("the client kept a row of 16 KiB, and asked for the next")
		}
	})
}
