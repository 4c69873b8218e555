package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// answering is a member that answers pings, and each request with the same share. If that is nil, it withholds it.
func answering(share *wire.Answer, asked *atomic.Int32) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != link.RequestsStream {
			http.NotFound(w, r)
			return
		}
		stream, err := link.Accept(w, r, link.MaxRequest, nil)
		for number := uint64(0); err == nil; number++ {
			err = stream.Receive(new(wire.Request))
			if err == nil {
				asked.Add(1)
			}
			if err == nil && share != nil {
				err = stream.Send(&wire.Answers{Answers: []*wire.Answer{{Request: number, CoinAnswer: share.CoinAnswer, CoinPath: share.CoinPath}}})
			}
		}
	}
}

// S285. Exactly a quorum is in reach, and one of those withholds its share.
func TestAHospitalWhoseBareQuorumGivesNoCoinIsStuck(t *testing.T) {
	t.Parallel()
	members, folder, digest := lt.New(4), t.TempDir(), wire.Hash(nil)
	form := committedTo(members, digest)
	shares := map[uint32]*wire.Answer{1: members.BlockAnswer(1, 0, 1), 2: members.BlockAnswer(1, 0, 2)}
	cfg := &settings.Config{Name: "riverside", Key: filepath.Join(folder, "key"), Trust: filepath.Join(folder, "trust"), Data: folder}
	cfg.Routes.API = map[string]string{}
	var asked atomic.Int32
	for id := range uint32(4) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		cfg.Routes.API[lt.MemberName(id)] = listener.Addr().String()
		if id > 0 {
			go link.NewServer(members.Member(id), answering(shares[id], &asked), slog.New(slog.DiscardHandler)).ServeTLS(listener, "", "")
		}
	}
	unwritten := errors.Join(identityfile.WriteKey(ht.Key, cfg.Key), identityfile.WriteTrust(members.Trust, cfg.Trust))
	s, err := site.Open(cfg)
	if err != nil {
		t.Fatal(errors.Join(unwritten, err))
	}
	defer s.Close()
	c := &coordinator{Parts: Parts{Log: slog.New(slog.DiscardHandler), Site: s, Broadcaster: delivery.NewBroadcaster(s, new(true), nil), Seats: new(wait.Latest[enrolment.Seats]), ConfirmConsent: func() {}}}
	c.Log = slog.New(slog.DiscardHandler)
	c.Seats.Set(enrolment.Seats{form.Tally.Panel: {Frozen: true}})
	a := &assignment{coordinator: c, form: *form}
	go c.Broadcaster.Run(t.Context())
	within := func(limit time.Duration, holds func() bool) bool {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		for !holds() && wait.For(ctx, lookEvery) {
			c.Broadcaster.Beat()
		}
		return ctx.Err() == nil
	}
	if !within(time.Minute, c.Broadcaster.ReachesQuorum) {
		t.Fatal("it reaches no quorum")
	}
	go a.TossCoin(t.Context(), digest)
	if !within(time.Minute+2*longestCoinPatience, func() bool { return a.withheldShares() == 1 && c.isStuck(1, a) }) {
		t.Error("it does not count as stuck, so scores wait for it")
	}
	if asked.Load() != 3 {
		t.Errorf("three members have had %d requests by then", asked.Load())
	}
}

// Among the answers of a quorum there are those of f+1 honest members. Until so many have come, the ledger may only be slow.
func TestNoShareCountsAsWithheldBeforeAnHonestMemberHasGivenOne(t *testing.T) {
	form := &form.Form{Key: tallytest.New(4, 3).Key}
	for given, want := range []int{0, 0, 1} {
		shares := &coinCollector{form: form, tosses: map[string]*tossShares{"": {unchecked: make([]tally.SentShare, given)}}}
		if got := shares.withheld(); got != want {
			t.Errorf("with %d shares, %d count as withheld", given, got)
		}
	}
}

// committedTo returns the first hospital's form for a submission, once a block holds its commitment to a digest.
func committedTo(c *lt.Consortium, digest []byte) *form.Form {
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 1, 100
	c.Launch(spec, slices.Repeat([]uint64{100}, 5), "ada")
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "a", ledger.Day(c.At.TimeMs)), Proof: &wire.ProofDue{IntegerModel: digest, Cost: 1, MostRecords: 100}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	c.Commit(1, 0, digest)
	return lt.Must(c.View().Form(c.Tally(1), "h0"))
}
