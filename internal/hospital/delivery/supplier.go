package delivery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

const (
	// hedgeDelay is how long one member has to send a model before the next is asked as well.
	hedgeDelay   = time.Second
	fetchTimeout = 2 * time.Minute
	// passOverFor is how long a member that did not send a model in time is not asked first.
	passOverFor = 30 * time.Second
)

// A Supplier fetches models, and chooses the member to ask first. It is safe for concurrent use.
type Supplier struct {
	site   *site.Site
	line   *link.Line
	routes *Broadcaster
	seed   maphash.Seed // of its order of liking

	mu         sync.Mutex
	passedOver map[*site.Member]time.Time
}

// NewSupplier returns a supplier that goes by the round trips which b measures while it runs.
func NewSupplier(s *site.Site, b *Broadcaster) *Supplier {
	return &Supplier{site: s, line: link.NewLine(), routes: b, seed: maphash.MakeSeed()}
}

// choice returns one of the members that answer pings soonest. Were it always the very quickest, all the hospitals of a region would
// fetch every model from one member. Each hospital keeps to its own, or it would need a link, and a handshake, with all of them.
// A liar can be quick and then hold models back, so one that has just done that is passed over.
func (s *Supplier) choice(members []*site.Member) *site.Member {
	measured := s.routes.present()
	const hardlyFurther = 20 * time.Millisecond
	s.mu.Lock()
	defer s.mu.Unlock()
	trips, shortest := map[*site.Member]time.Duration{}, time.Hour
	for i, m := range measured.members {
		if trip := measured.routes[i].roundTrip(); trip > 0 && time.Since(s.passedOver[m]) > passOverFor {
			trips[m], shortest = trip, min(shortest, trip)
		}
	}
	near := slices.DeleteFunc(slices.Clone(members), func(m *site.Member) bool { return trips[m] == 0 || trips[m] > shortest+hardlyFurther })
	if len(near) == 0 {
		return members[0]
	}
	return slices.MinFunc(near, func(a, b *site.Member) int {
		return cmp.Compare(maphash.Comparable(s.seed, a), maphash.Comparable(s.seed, b))
	})
}

// supplied records who sent a model, and who had been asked first.
func (s *Supplier) supplied(asked, sender *site.Member) {
	if asked == sender {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	lists.Put(&s.passedOver, asked, time.Now())
}

// FetchModel returns a tally's model, from whichever member gives it first.
func (s *Supplier) FetchModel(ctx context.Context, t *wire.Tally) ([]byte, error) {
	submission, err := form.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	members, _ := s.site.Members()
	first := s.choice(members)
	members = site.From(members, slices.Index(members, first))
	if submission.IsPulled() {
		return s.pullModel(ctx, t, submission, members)
	}
	file, err := link.Fetch(ctx, s.line, members, hedgeDelay, fetchTimeout, func(ctx context.Context, m *site.Member) ([]byte, error) {
		blob, err := getModel(ctx, m, t)
		if blob.GetCompressed() {
			blob.Data, err = compress.Expand(blob.Data)
		}
		if err == nil && !bytes.Equal(wire.Hash(blob.Data), submission.Model) {
			err = errors.New("it sent other bytes than the ledger names")
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", m.Card.Name, err)
		}
		s.supplied(first, m)
		return blob.Data, nil
	})
	if err != nil {
		return nil, fmt.Errorf("fetching the model: %w", err)
	}
	return file, nil
}

func getModel(ctx context.Context, m *site.Member, t *wire.Tally) (*wire.Blob, error) {
	if t.Number == 0 {
		return m.Hospital.GetAnnouncedModel(ctx, &wire.AnnouncedModelRequest{Submission: t.Id})
	}
	return m.Hospital.GetModel(ctx, &wire.Number{Tally: t.Number})
}

// pullModel is FetchModel for one that is worth resuming.
func (s *Supplier) pullModel(ctx context.Context, t *wire.Tally, submission *wire.Submission, members []*site.Member) (file []byte, _ error) {
	links := lists.Map(members, func(m *site.Member) *link.Link { return m.Link })
	pull := link.Pull{
		Line: s.line, Procedure: wireconnect.HospitalServiceGetModelProcedure, Request: &wire.Number{Tally: t.Number},
		Size: int(min(submission.ModelBytes, form.MaxModelBytes)), Hash: submission.Model, OneByOne: true,
		Members: func() []*link.Link { return links }, Faulty: identity.Faulty(len(links)),
	}
	if t.Number == 0 {
		pull.Procedure, pull.Request = wireconnect.HospitalServiceGetAnnouncedModelProcedure, &wire.AnnouncedModelRequest{Submission: t.Id}
	}
	err := s.line.InTurn(ctx, pull.Size, "", fair.Owner{submission.Challenge, t.Team}, func() error {
		file = make([]byte, pull.Size)
		return pull.Into(ctx, link.Buffer(file))
	})
	if err != nil {
		return nil, fmt.Errorf("fetching the model: %w", err)
	}
	return file, nil
}
