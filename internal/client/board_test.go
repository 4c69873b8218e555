package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/verify/board"
)

func TestReadsOfABoardThatPileUpShareLaterAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &boardCache{turns: make(chan struct{}, mostBoardReads)}
		var height, reads atomic.Uint64
		slowRead := func() (*board.Board, error) {
			reads.Add(1)
			defer time.Sleep(time.Second)
			return &board.Board{Height: height.Load()}, nil
		}
		var callers sync.WaitGroup
		for range 1000 {
			saved := height.Add(1)
			callers.Go(func() {
				began := time.Now()
				got, err := cache.inTurn(t.Context(), slowRead)
				if err != nil || got.Height < saved || time.Since(began) > 3*time.Second {
					t.Errorf("a call at height %d got %v, %v after %v", saved, got, err, time.Since(began))
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		ended, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := cache.inTurn(ended, slowRead); !errors.Is(err, ErrNoAnswer) {
			t.Errorf("a call that ran out of time got %v", err)
		}
		callers.Wait()
		if n := reads.Load(); n > 12*mostBoardReads {
			t.Errorf("ten seconds of calls made %d reads", n)
		}
	})
}
