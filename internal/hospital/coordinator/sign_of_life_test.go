package coordinator

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// Every member accepts, and the hospital's record never changes. Of any two that get the same entry, one is honest.
func TestASignOfLifeThatIsAcceptedAndDroppedReachesAnHonestMember(t *testing.T) {
	t.Parallel()
	members, folder := lt.New(4), t.TempDir()
	cfg := &settings.Config{Name: "riverside", Key: filepath.Join(folder, "key"), Trust: filepath.Join(folder, "trust"), Data: folder}
	cfg.Routes.API = map[string]string{}
	var firstTo sync.Map
	spread := make(chan struct{}, 1)
	for id := range uint32(4) {
		listener := lt.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		cfg.Routes.API[lt.MemberName(id)] = listener.Addr().String()
		go link.NewServer(members.Member(id), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != wireconnect.PublicServicePostProcedure {
				http.NotFound(w, r)
				return
			}
			entry, _ := io.ReadAll(r.Body)
			if first, _ := firstTo.LoadOrStore(string(entry), id); first != id {
				wait.Nudge(spread)
			}
			w.Header().Set("Content-Type", "application/proto")
		}), slog.New(slog.DiscardHandler)).ServeTLS(listener, "", "")
	}
	lt.Must(0, errors.Join(identityfile.WriteKey(ht.Key, cfg.Key), identityfile.WriteTrust(members.Trust, cfg.Trust)))
	s := lt.Must(site.Open(cfg))
	defer s.Close()
	c := &coordinator{Parts: Parts{Site: s, Duties: new(wait.Latest[*duties.State]), Seats: new(wait.Latest[enrolment.Seats]), Log: slog.New(slog.DiscardHandler)}}
	c.Duties.Set(&duties.State{Height: 1, Record: &wire.Hospital{SilentMs: 3000}})
	c.Seats.Set(enrolment.Seats{"sepsis/test": {Frozen: true, Form: form.Form{Spec: &wire.ChallengeSpec{SilenceMs: 10_000}}}})
	go c.stayPresent(t.Context())
	select {
	case <-spread:
	case <-time.After(time.Minute):
		t.Error("each sign of life went to one member only")
	}
}
