package api

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A named pipe stands for storage that does not answer. A stranger asks twice for a report of a closed challenge, and hangs up.
func TestAnOpenChallengeNeverWaitsForTheArchive(t *testing.T) {
	if bugtest.StillOpen(t, "L9") {
		return
	}
	c := lt.New(4)
	c.Launch(c.Spec("closed"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Launch(c.Spec("open"), slices.Repeat([]uint64{10}, 5), "ada")
	old := c.Tally(c.Score("ada", "closed", "model"))
	c.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "closed", Revision: 1, Withdraw: true}}})
	current := c.Save("ada", "open", "current")

	r, archive := rigOn(t, c), t.TempDir()
	keeper := lt.Must(blobs.Open(t.Context(), blobs.Config{
		Dir: t.TempDir(), Archive: archive, Replica: r.Replica, Peers: r.Member, Log: slog.New(slog.DiscardHandler), Replicated: func(error) {},
	}))
	t.Cleanup(keeper.Close)
	r.server.Blobs = keeper
	lt.Must(0, keeper.PutModel([]byte("current")))
	volume := filepath.Join(archive, "closed.000000000.volume")
	lt.Must(0, unix.Mkfifo(volume, 0o600))
	defer func() { lt.Must(os.OpenFile(volume, os.O_RDWR, 0)).Close() }()

	within := func(d time.Duration) context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		t.Cleanup(cancel)
		return ctx
	}
	l := r.dial(r.Key("h0"))
	hospital := wireconnect.NewHospitalServiceClient(l, l.URL)
	lt.Must(hospital.GetModel(t.Context(), &wire.Number{Tally: current}))
	for range 2 {
		_, _ = r.public().GetEvidence(within(time.Second), &wire.EvidenceRequest{TallyId: old.Id, Hash: old.Seal.Reports[0]})
	}
	if _, err := hospital.GetModel(within(10*time.Second), &wire.Number{Tally: current}); err != nil {
		t.Errorf("a hospital asks for the model of an open challenge, which is in the data folder: %v", err)
	}
}
