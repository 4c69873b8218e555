package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	ww "github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

const (
	// forgetAfter is how long a worker keeps its sets without a word from its node.
	forgetAfter = 5 * time.Minute
	// mostHandshakes bounds the connections whose caller is not yet known. Each has longestSilence.
	mostHandshakes = 512
)

// A Service is what a worker needs to serve its hospital.
type Service struct {
	Worker   *worker.Worker
	Key      *identity.Key // the worker's own
	Hospital []byte        // the public key of the only party that it answers
	Scratch  string        // the folder for sets that do not fit in memory, in files without names
	Log      *slog.Logger
}

type server struct {
	Service
	refusals rate.Sometimes
	forget   *time.Timer

	mu         sync.Mutex // guards these
	sets       map[string]*recordset.Set
	session    context.Context // the node's latest, with which its jobs end
	endSession context.CancelFunc
}

// Serve is a worker, until ctx ends. It closes the listener.
func Serve(ctx context.Context, listener net.Listener, service Service) {
	s := &server{Service: service, refusals: rate.Sometimes{Interval: time.Minute}, sets: map[string]*recordset.Set{}, session: ctx, endSession: func() {}}
	s.forget = time.AfterFunc(forgetAfter, func() { s.keepOnly(nil) })
	defer s.forget.Stop()
	var conversations sync.WaitGroup
	defer conversations.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	config, handshakes := link.Pair(s.Key, s.Hospital), make(chan struct{}, mostHandshakes)
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			wait.For(ctx, beat) // as when there are too many open files
			continue
		}
		handshakes <- struct{}{}
		conversations.Go(func() {
			stream := tls.Server(raw, config)
			c := callOn(stream)
			defer c.Close()
			defer context.AfterFunc(ctx, c.Close)()
			err := errors.Join(raw.SetDeadline(time.Now().Add(longestSilence)), stream.Handshake())
			<-handshakes
			if errors.Is(err, link.ErrOtherKey) {
				s.refusals.Do(func() {
					s.Log.Warn("refused a caller that lacks the key on the hospital's card", "from", raw.RemoteAddr())
				})
			}
			if err == nil {
				s.converse(ctx, c)
			}
		})
	}
}

func (s *server) converse(ctx context.Context, c call) {
	first, _, err := c.Receive(0)
	if err != nil {
		return
	}
	if first.GetHello() != nil {
		s.follow(ctx, c)
		return
	}
	s.mu.Lock()
	ctx, set := s.session, s.sets[first.GetTask().GetSet()]
	s.mu.Unlock()
	defer context.AfterFunc(ctx, c.Close)()
	_ = c.raw.SetDeadline(time.Time{}) // the session has one
	switch is := first.Is.(type) {
	case *ww.Message_Task:
		s.borrow(ctx, c, is.Task, set)
	case *ww.Message_Set:
		if err := s.receive(c, is.Set); err != nil && ctx.Err() == nil {
			s.Log.Warn("could not take a test set", "panel", is.Set.Panel, "reason", err)
			_ = c.Send(ww.Failed(err), nil)
		}
	}
}

// follow answers a greeting, and then each list of sets. The first of those begins a session, and ends any other.
func (s *server) follow(ctx context.Context, c call) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	m, err := c.askSoon(hello(s.Worker.Cores()))
	if err != nil {
		return
	}
	s.mu.Lock()
	s.endSession()
	s.session, s.endSession = ctx, end
	s.mu.Unlock()
	s.Log.Info("working for the node", "at", c.raw.RemoteAddr())
	for err == nil && ctx.Err() == nil {
		s.forget.Reset(forgetAfter)
		m, err = c.askSoon(&ww.Message{Is: &ww.Message_Sets{Sets: &ww.SetList{Ids: s.keepOnly(m.GetSets().GetIds())}}})
	}
	s.Log.Info("the node has gone")
}

// keepOnly drops all other sets, and returns the ids of those that are left.
func (s *server) keepOnly(ids []string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.sets)
	maps.DeleteFunc(s.sets, func(id string, set *recordset.Set) bool { return !slices.Contains(ids, id) || set.IsDamaged() })
	if len(s.sets) < before {
		s.Log.Info("dropped test sets that the node no longer lists, or that this machine's disk has damaged", "sets", before-len(s.sets))
		go debug.FreeOSMemory() // a set's files go when it is collected
	}
	return slices.Collect(maps.Keys(s.sets))
}

// receive takes a set, once it has made sure of the room.
func (s *server) receive(c call, described *ww.Set) (err error) {
	files, onDisk := make([]*os.File, len(described.Files)), int64(0)
	for i, f := range described.Files {
		if f.IsOnDisk {
			files[i], err = durable.Scratch(s.Scratch)
		} else {
			files[i], err = recordset.MemoryFile()
		}
		if err != nil {
			return err
		}
		defer files[i].Close()
		if f.IsOnDisk {
			onDisk += int64(f.Bytes)
			if err := durable.CheckRoom(files[i], onDisk); err != nil {
				return fmt.Errorf("keeping a copy of the records in the worker's data folder; make room on that disk: %w", err)
			}
		}
	}
	if err := c.Send(ww.Done(), nil); err != nil {
		return err
	}
	copied := &recordset.Copy{Set: described}
	for i, f := range described.Files {
		if err := errors.Join(fill(files[i], c, f.Bytes), copied.Add(files[i])); err != nil {
			return err
		}
	}
	if _, _, err := c.Receive(0); err != nil {
		return err
	}
	set, err := copied.Open()
	if err != nil {
		return err
	}
	s.Worker.Expect(set)
	s.mu.Lock()
	s.sets[described.Id] = set
	s.mu.Unlock()
	return c.Send(ww.Done(), nil)
}

func fill(file *os.File, c call, bytes uint64) error {
	for bytes > 0 {
		_, part, err := c.Receive(int(min(bytes, partBytes)))
		if err != nil {
			return err
		}
		if _, err := file.Write(part); err != nil {
			return err
		}
		bytes -= uint64(len(part))
	}
	return file.Sync() // a write that failed later would otherwise read back as zeros
}
