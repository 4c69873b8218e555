package duties

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// maxFeeds caps the f+1 feeds that would make sure of an honest one.
	maxFeeds = 4
	// turnLimit is how long one feed stays with a member, if the feeds are too few to make sure of an honest one.
	turnLimit = 5 * time.Second
	// A member sends something every five seconds.
	quietLimit = 7 * time.Second
	// lagLimit is how long a member may take to reach a height that another has shown.
	lagLimit = 2 * time.Second
)

var (
	errQuiet    = errors.New("it has gone quiet")
	errLagging  = errors.New("it lags behind the others")
	errTurnOver = errors.New("it is another's turn")
)

// Feeds is what a follower needs of a [delivery.Broadcaster].
type Feeds interface {
	Follow(ctx context.Context, m *site.Member, seen link.Seen, take func(*wire.Assignment) error) error
}

// A Follower listens to several members, and keeps the newest duties that any of them has proved.
type Follower struct {
	site   *site.Site
	feeds  Feeds
	log    *slog.Logger
	Duties wait.Latest[*State]
	Window Window
	// Announced has each submission that a quorum has said it will save. Those that find it full are dropped.
	Announced chan Announcement
	heard     *lru.Cache[string, struct{}] // their ids, and those of the tallies that have been owed
	lapsed    sync.Map                     // by *site.Member, the time.Time at which one that it brought last did

	accepting sync.Mutex // held from reading duties to replacing them
	keptEpoch uint32     // under accepting
}

// NewFollower returns a follower that knows of no duty until it runs.
func NewFollower(s *site.Site, feeds Feeds, log *slog.Logger) *Follower {
	f := &Follower{site: s, feeds: feeds, log: log, keptEpoch: s.Trust.Epoch()}
	f.Duties.Set(new(State))
	f.Announced = make(chan Announcement, waitingAnnouncements)
	f.heard, _ = lru.New[string, struct{}](rememberedAnnouncements) // it refuses only a size below 1
	return f
}

// Run listens until ctx ends, and begins again with each new roster.
func (f *Follower) Run(ctx context.Context) {
	for ctx.Err() == nil {
		members, changed := f.site.Members()
		listening, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			select {
			case <-changed:
				f.accepting.Lock() // the state that brought the handover is taken in first
				defer f.accepting.Unlock()
			case <-ctx.Done():
			}
		}()
		f.listenAmong(listening, members)
	}
}

func (f *Follower) listenAmong(ctx context.Context, members []*site.Member) {
	faulty := identity.Faulty(len(members))
	// A member that is given up goes to the back, so no two feeds share one.
	unused := make(chan *site.Member, len(members))
	// Those after the first feeds' come in a random order, since liars may be neighbours.
	spare := members[min(maxFeeds, len(members)):]
	rand.Shuffle(len(spare), func(i, j int) { spare[i], spare[j] = spare[j], spare[i] })
	for _, m := range members {
		unused <- m
	}
	var feeds sync.WaitGroup
	for feed := range min(faulty+1, maxFeeds) {
		feeds.Go(func() {
			for failures := 0; ; failures++ {
				m, start := <-unused, time.Now()
				// Liars can hold every feed open and send no news, which looks like a ledger at rest. So one feed goes round.
				err := f.listen(ctx, m, feed == 0 && faulty >= maxFeeds)
				if err != errQuiet && err != errLagging { // which show a busy member: one that has gone back to a snapshot ends its stream
					f.site.NoticeRefusal(err)
				}
				unused <- m
				if errors.Is(err, errTurnOver) {
					failures = -1
					continue
				}
				if time.Since(start) > 2*quietLimit {
					failures = 0
				}
				if !wait.For(ctx, max(wait.Backoff(failures, 50*time.Millisecond, 2*time.Second), min(link.RetryAfter(err), lagLimit))) {
					return
				}
				// One member's failure is routine. Say something once a feed has tried them all.
				level := slog.LevelDebug
				if failures+1 == len(members) {
					level = slog.LevelWarn
				}
				f.log.Log(ctx, level, "cannot follow a member; trying the next", "member", m.Card.Name, "reason", err)
			}
		})
	}
	feeds.Wait()
}

// listen returns the reason for which it gave a member up.
func (f *Follower) listen(ctx context.Context, m *site.Member, oneTurn bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	if oneTurn {
		defer time.AfterFunc(turnLimit, func() { cancel(errTurnOver) }).Stop()
	}
	quiet := time.AfterFunc(quietLimit, func() { cancel(errQuiet) })
	defer quiet.Stop()
	defer cancel(nil)
	defer f.Window.forget(m)

	var target uint64 // the best height known, at the time below
	var since time.Time
	return f.feeds.Follow(ctx, m, f.site.Client.Seen(), func(news *wire.Assignment) error {
		if len(news.Announced) > 0 {
			return f.hear(m, news.Announced)
		}
		quiet.Reset(quietLimit)
		f.Window.advise(m, news.Window)
		height := news.StateProof.GetCertificate().GetCheckpoint().GetHeight()
		best, err := f.accept(ctx, news.StateProof, height)
		switch {
		case err != nil:
			return err
		case height >= target:
			target, since = best, time.Now()
		case time.Since(since) > lagLimit:
			return errLagging
		}
		return nil
	})
}

// accept takes in a state proof that claims a height, and returns the best height known.
//
// One that is not the newest is dropped unread. It has nothing to add: a tally that it
// carries, and that is still owed, came with the newest too.
func (f *Follower) accept(ctx context.Context, stateProof *wire.StateProof, height uint64) (uint64, error) {
	f.accepting.Lock()
	defer f.accepting.Unlock()
	known, _ := f.Duties.Get()
	if height <= known.Height {
		return known.Height, nil
	}
	at, state, err := f.site.Verifier.Fresh(stateProof)
	if err != nil {
		return 0, err
	}
	next, err := known.next(ledger.NewView(at, state), f.site.Name)
	if err != nil {
		return 0, err
	}
	if err := f.site.Client.Follow(ctx, at); err != nil {
		return 0, err
	}
	f.site.Certificate.Store(stateProof.Certificate)
	for number, t := range next.Owed {
		if known.Owed[number] == nil {
			f.heard.Add(string(t.Id), struct{}{})
		}
	}
	f.Duties.Set(next)
	if trust := f.site.Verifier.Trust(); trust.Epoch() > f.keptEpoch {
		f.keptEpoch = trust.Epoch()
		f.log.Info("the members have changed", "roster", f.keptEpoch)
		if err := identityfile.WriteTrust(trust, f.site.KeptTrust); err != nil {
			f.log.Warn("the next start will have to learn of that again", "error", err)
		}
	}
	return next.Height, nil
}
