package e2e

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A stranger, a team and a hospital all flood every member, and heed no answer.
func TestFloodsAreToldToWaitAndStarveNobody(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	first := c.submit(k.linear(0))
	c.scoreOver(5, first)

	f := c.newFlood()
	for i, d := range c.doors(nil) {
		l, err := link.Dial(nil, c.Trust.Genesis.Members[i], link.Routes{})
		ok(t, err)
		f.add("uploads that never end", 8, func(ctx context.Context, _ int) error { return promise(ctx, l, link.MaxRequest) })
		f.add("reads", 8, func(ctx context.Context, _ int) error {
			_, err := d.GetReceipt(ctx, &wire.ReceiptRequest{Submission: first.id})
			return err
		})
	}
	// Each goes to one member, with a model that the others have not seen. Once the team's quota is used, its models are
	// refused outright, and on a starved machine that can come first. So the ledger stands still until one is told to wait.
	c.Members[2].Pause()
	c.Members[3].Pause()
	var models atomic.Int64
	teamDoors := c.doors(c.Teams[1].Key)
	f.add("models", 100, func(ctx context.Context, n int) error {
		_, err := teamDoors[n%len(teamDoors)].Submit(ctx, c.request(c.Teams[1].Key, k.linear(100+int(models.Add(1)))))
		return err
	})
	c.await(func() error { return atLeast(1, f.timesToldToWait("models"), "models were told to try again") })
	c.Members[2].Resume()
	c.Members[3].Resume()
	hospital := c.keyOf(c.Hospitals[0])
	for _, d := range c.doors(hospital) {
		f.add("bad reports", 4, func(ctx context.Context, _ int) error {
			err := d.deliver(ctx, wire.Encode(hospital.Sign(c.Trust.ID, &wire.Report{Tally: first.tally})))
			return err
		})
	}
	for _, kind := range []string{"uploads that never end", "bad reports"} {
		c.await(func() error { return atLeast(1, f.timesToldToWait(kind), kind+" were told to try again") })
	}
	f.stop("bad reports") // that hospital would otherwise be starving itself

	// This team is known by its key, though it shares the stranger's address.
	honest, err := client.New(c.Trust, c.Teams[0].Key, link.Routes{})
	ok(t, err)
	defer honest.Close()
	c.Client, honest = honest, c.Client
	c.scoreOver(5, c.submit(k.linear(1)), c.submit(k.linear(2)))
	if left := c.quotaLeft(1); left != 0 {
		t.Errorf("the flooding team was given less than its quota: %d are left", left)
	}
	c.Client = honest
}

type flood struct {
	c     *cluster
	work  sync.WaitGroup
	mu    sync.Mutex
	told  map[string]int
	stops map[string][]context.CancelFunc
}

func (c *cluster) newFlood() *flood {
	f := &flood{c: c, told: map[string]int{}, stops: map[string][]context.CancelFunc{}}
	c.t.Cleanup(func() {
		for kind := range f.stops {
			f.stop(kind)
		}
		f.work.Wait()
	})
	return f
}

// add keeps so many calls under way, until the flood is stopped or the test ends.
func (f *flood) add(kind string, callers int, call func(context.Context, int) error) {
	ctx, stop := context.WithCancel(f.c.ctx)
	f.stops[kind] = append(f.stops[kind], stop)
	for n := range callers {
		f.work.Go(func() {
			for ctx.Err() == nil {
				err := call(ctx, n)
				if err != nil && strings.Contains(err.Error(), "try again in") {
					f.mu.Lock()
					f.told[kind]++
					f.mu.Unlock()
				}
				// The flood runs on the members' own cores, and could starve them with no help from a bug.
				time.Sleep(time.Duration(callers) * 2 * time.Millisecond)
			}
		})
	}
}

func (f *flood) stop(kind string) {
	for _, stop := range f.stops[kind] {
		stop()
	}
}

func (f *flood) timesToldToWait(kind string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.told[kind]
}

// promise announces a submission of some size, and sends none of it.
func promise(ctx context.Context, l *link.Link, size int64) error { return sendPart(ctx, l, size, nil) }

// sendPart announces a submission of some size, and sends only a part of it.
func sendPart(ctx context.Context, l *link.Link, size int64, part []byte) error {
	nothing, never := io.Pipe()
	defer never.Close()
	defer context.AfterFunc(ctx, func() { never.Close() })()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.URL+wireconnect.PublicServiceSubmitProcedure, nothing)
	go never.Write(part)
	if err != nil {
		return err
	}
	request.ContentLength = size
	request.Header.Set("Content-Type", "application/proto")
	response, err := l.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	said, _ := io.ReadAll(response.Body)
	return errors.New(string(said))
}
