package fleet

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	// A set's files are sent in parts of this size.
	partBytes = 1 << 20
	// resendAfter is how long a set that a worker could not keep, as on a full disk, is not sent again.
	resendAfter = time.Minute
)

// supply tells a worker at each beat which sets it is to have, and sends those that it lacks, one at a time.
func (f *Fleet) supply(m *machine, c call) error {
	var (
		sending = make(chan struct{}, 1)
		sent    sync.Map // by id, when each set's last sending ended
	)
	for {
		sets, _ := f.sets.Get()
		wanted, copies := new(ww.SetList), map[*recordset.Set]*recordset.Copy{}
		for _, set := range sets {
			copied, err := set.Copy()
			if err != nil {
				return err
			}
			wanted.Ids, copies[set] = append(wanted.Ids, copied.Id), copied
		}
		answer, err := c.askSoon(&ww.Message{Is: &ww.Message_Sets{Sets: wanted}})
		if err != nil {
			return err
		}
		var holds []*recordset.Set
		for set, copied := range copies {
			isIdle := len(sending) == 0
			when, _ := sent.LoadOrStore(copied.Id, time.Time{})
			if slices.Contains(answer.GetSets().GetIds(), copied.Id) {
				holds = append(holds, set)
			} else if isIdle && time.Since(when.(time.Time)) > resendAfter {
				sending <- struct{}{}
				go func() {
					f.send(m.session, set, copied)
					sent.Store(copied.Id, time.Now())
					<-sending
				}()
			}
		}
		f.change(func() { m.holds = holds })
		if !wait.For(m.ctx, beat) {
			return m.ctx.Err()
		}
	}
}

// send logs its outcome.
func (f *Fleet) send(s *session, set *recordset.Set, copied *recordset.Copy) {
	defer runtime.KeepAlive(set)
	if err := s.sendFiles(set, copied); err == nil {
		f.log.Info("a worker has a test set", "worker", s.address, "panel", copied.Panel)
	} else if s.ctx.Err() == nil {
		f.log.Warn("a worker could not take a test set", "worker", s.address, "panel", copied.Panel, "reason", err)
	}
}

func (s *session) sendFiles(set *recordset.Set, copied *recordset.Copy) error {
	ctx, end := context.WithCancel(s.ctx)
	defer end()
	c, err := s.dial(ctx)
	if err != nil {
		return err
	}
	if _, err := c.ask(&ww.Message{Is: &ww.Message_Set{Set: copied.Set}}); err != nil {
		return err
	}
	buffer := make([]byte, partBytes)
	for i, file := range copied.Data {
		for at, size := uint64(0), copied.Files[i].Bytes; at < size; at += partBytes {
			part := buffer[:min(partBytes, size-at)]
			if _, err := file.ReadAt(part, int64(at)); err != nil {
				return err
			}
			if err := c.Send(ww.Done(), part); err != nil {
				return err
			}
		}
	}
	if err := set.Verify(); err != nil {
		return err
	}
	_, err = c.ask(ww.Done())
	return err
}
