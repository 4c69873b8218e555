package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func answerOnlyPings(w http.ResponseWriter, r *http.Request) {
	stream, err := link.Accept(w, r, link.MaxRequest, nil)
	for err == nil {
		err = stream.Receive(new(wire.Request))
	}
}

// Exactly a quorum is in reach, so one share that is withheld leaves the assignment waiting, as it is here.
func TestAHospitalWhoseBareQuorumGivesNoCoinIsStuck(t *testing.T) {
	members, folder := lt.Found(4, 3), t.TempDir()
	cfg := &settings.Config{Name: "riverside", Key: filepath.Join(folder, "key"), Trust: filepath.Join(folder, "trust"), Data: folder}
	cfg.Routes.API = map[string]string{}
	for id := range uint32(4) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		cfg.Routes.API[lt.MemberName(id)] = listener.Addr().String()
		if id > 0 {
			go link.NewServer(members.Member(id), http.HandlerFunc(answerOnlyPings), slog.New(slog.DiscardHandler)).ServeTLS(listener, "", "")
		}
	}
	unwritten := errors.Join(ht.Key.Write(cfg.Key), members.Trust.Write(cfg.Trust))
	s, err := site.Open(cfg)
	if err != nil {
		t.Fatal(errors.Join(unwritten, err))
	}
	defer s.Close()
	c, a := &coordinator{Parts: Parts{Site: s, Broadcaster: delivery.NewBroadcaster(s, true, nil)}}, new(assignment)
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
	a.awaitsMembers.Store(true)
	form := &ledger.Form{Key: tallytest.New(4, 3).Key}
	for given, want := range []bool{false, false, true} { // without an honest member's share, it may only be that the ledger is slow
		shares := &coinCollector{form: form, tosses: map[string]*tossShares{"": {unchecked: make([]tally.SentShare, given)}}}
		a.lacksShares.Store(int32(shares.withheld()))
		if !within(5*time.Second, func() bool { return c.isStuck(1, a) == want }) {
			t.Errorf("with %d shares, it counts as stuck: %t", given, !want)
		}
	}
}
