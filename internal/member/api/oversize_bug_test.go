package api

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// announcer is a hospital that gives the length of a large report, and never sends the rest.
type announcer struct{ *flooder }

func (a announcer) Receive(any) error {
	<-a.ctx.Done()
	return io.EOF
}

func (a announcer) spool() (func(), error) { return nil, a.Receive(nil) }

// Eight hospitals of a thousand send 64 bytes a minute between them.
func TestReportsThatNeverComeHoldUpNoOtherHospital(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake()
		for h := range 1000 {
			flood(t.Context(), in, fmt.Sprint(h), 0, 0, nil)
		}
		synctest.Wait()
		for stream := range 16 {
			go func() {
				for t.Context().Err() == nil {
					ctx, hangUp := context.WithCancel(t.Context())
					a := announcer{&flooder{ctx: ctx, size: wire.MaxReportBytes}}
					a.left.Store(1)
					in.serve(ctx, fmt.Sprint(stream/2), messages{a, a.next, func() error { hangUp(); return nil }, time.Now, a.spool}, nil, nil)
				}
			}()
		}
		synctest.Wait()
		began, read := time.Now(), make(chan struct{}, 1)
		flood(t.Context(), in, "999", 1, 300<<10, func() { read <- struct{}{} })
		<-read
		if waited := time.Since(began); waited > 5*time.Second {
			t.Errorf("an honest report of 300 kB waited %v to be read", waited)
		}
	})
}
