package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type committing struct {
	withdrawing
	commitments int
}

func (c *committing) TossCoin(context.Context, []byte) (coin.Value, *wire.Coin, error) {
	c.commitments++
	return coin.Value{}, new(wire.Coin), nil
}

// F40, F45.
func TestNothingThatFollowsFromADamagedCopyLeaves(t *testing.T) {
	spec, b := riskOfX()
	entry, inMemory := lt.Must(prepare.InBins(spec, b.Model().Bytes(), binningtest.Fixed(spec.Targets))), new(atomic.Int64)
	inMemory.Store(1 << 40) // so the table goes to disk
	loader := recordset.NewLoader(ht.Key, ht.Consortium, 1, t.TempDir(), inMemory)
	w := lt.Must(New(t.Context(), new(settings.Config), slog.New(slog.DiscardHandler), Hooks{}))
	defer w.Close()
	for due, file := range map[*wire.ProofDue][]byte{entry.Due(): entry.File, nil: b.Model().Bytes()} {
		set := lt.Must(loader.Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n1,well\n1,ill\n0.5,ill\n"), form.TestPanel(spec.Name), spec))
		copied := lt.Must(os.OpenFile(fmt.Sprint("/proc/self/fd/", set.Features.File().Fd()), os.O_WRONLY, 0))
		lt.Must(copied.Write(make([]byte, 4)))
		copied.Close()

		f := form.Form{Consortium: ht.Consortium, Spec: spec, Enrolment: &wire.Enrolment{Key: ht.Key.Public(), Commitment: set.Commitment, Records: 3}, Key: tallytest.New(4, 3).Key}
		for _, anchor := range lt.Must(f.Key.CheckEnrolment(lt.Must(form.EnrolmentStatement(ht.Consortium, form.TestPanel(spec.Name), spec, f.Enrolment)), lt.Must(set.Enrolment(f.Key, 0)).ClassCounts)) {
			f.Enrolment.Anchors = append(f.Enrolment.Anchors, anchor.Ciphertext[:]...)
		}
		f.Tally = &wire.Tally{Id: wire.Hash(nil), Proof: due, Sampling: &wire.Sampling{Stride: 2, RareStride: 2}, NoiseWidth: 63, ReportFormat: 2}
		f.Tally.Submission = &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(file), Bins: entry.Bins})}
		c := &committing{withdrawing: withdrawing{file: file, form: &f}}
		k := w.newTask(Job{Coordinator: c, Form: f, Set: set})
		if err := k.score(t.Context(), k.queue()); !errors.Is(err, recordset.ErrDamaged) || c.commitments+len(c.reports) > 0 {
			t.Errorf("it sends %d commitments and %d reports, and gives %v", c.commitments, len(c.reports), err)
		}
	}
}
