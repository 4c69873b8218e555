package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// tallyNow returns a tally and the reports that count on it, by seat.
func (c *cluster) tallyNow(s submission) (*wire.Tally, map[uint32][]byte) {
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: s.tally}})
	ok(c.t, err)
	t, err := view.Tally(s.tally)
	ok(c.t, err)
	counted := map[uint32][]byte{}
	progress, _ := view.Progress(s.tally) // the proof leaves it out once the score is published
	for _, candidate := range progress.GetCandidates() {
		if candidate.Counted {
			counted[candidate.Seat] = candidate.Hash
		}
	}
	return t, counted
}

// awaitCounted waits until so many reports count on a tally whose noise has been widened so often.
func (c *cluster) awaitCounted(s submission, widenings uint32, reports int) (t *wire.Tally, counted map[uint32][]byte) {
	c.t.Helper()
	c.await(func() error {
		t, counted = c.tallyNow(s)
		if t.Widenings != widenings || len(counted) != reports {
			return fmt.Errorf("tally %d has %d reports, after %d widenings", s.tally, len(counted), t.Widenings)
		}
		return nil
	})
	return t, counted
}

// An oldReport is one that counted before its tally's noise was widened.
type oldReport struct {
	ref  *wire.ReportRef
	from *local.Node
	blob []byte
}

func (c *cluster) reportsOn(s submission, reports int) (old []oldReport) {
	t, counted := c.awaitCounted(s, 0, reports)
	if !form.IsSampled(t.Sampling) {
		c.t.Fatalf("tally %d needs no coin", s.tally)
	}
	_, panel, err := c.Client.Challenge(c.ctx, s.task.file.Name)
	ok(c.t, err)
	for seat, hash := range counted {
		blob, err := c.Client.Evidence(c.ctx, s.id, hash)
		ok(c.t, err)
		from := slices.IndexFunc(c.Hospitals, func(n *local.Node) bool { return n.Name == panel.Seats[seat].Hospital })
		old = append(old, oldReport{&wire.ReportRef{Tally: s.tally, Seat: seat, Hash: hash, NoiseWidth: t.NoiseWidth}, c.Hospitals[from], blob})
	}
	return old
}

// replay sends old reports to every member again, and has one member vouch for each and accuse it, under both widths.
func (c *cluster) replay(old []oldReport, liar *local.Node, width uint32) {
	vouch := new(wire.Vouch)
	for _, report := range old {
		for i, d := range c.doors(c.keyOf(report.from)) {
			c.await(func() error {
				err := d.deliver(c.ctx, report.blob)
				if link.Refusal(err) != nil {
					c.t.Fatalf("member %d blames an honest report: %v", i, err)
				}
				return err
			})
		}
		renamed := proto.CloneOf(report.ref)
		renamed.NoiseWidth = width
		vouch.Reports = append(vouch.Reports, report.ref, renamed)
	}
	vouch.FalseReports = vouch.Reports
	entry := c.keyOf(liar).SignEntry(c.Trust.ID, &wire.Entry{Step: &wire.Entry_Vouch{Vouch: vouch}})
	c.await(func() error {
		_, err := c.doors(nil)[0].Post(c.ctx, entry)
		return err
	})
}

// The budget is for so few scores that it can pay for no cohort of five. One hospital holds three tallies open until the other
// nine reports count, and then lies, so that they are widened. Another holds them open again while the old reports come back.
func TestWidenedNoiseIsSummedOnlyFromNewReportsWhileNodesFail(t *testing.T) {
	widenWhileNodesFail(t, false)
}

func TestAStudysNoiseIsWidenedWhileNodesFail(t *testing.T) { widenWhileNodesFail(t, true) }

func widenWhileNodesFail(t *testing.T, study bool) {
	const hospitals = 10
	k := newTask("sepsis", hospitals).withNoise(3, 4)
	k.file.Noise.Uniform = !study
	k.file.Inference, k.file.ProofSample = challenge.InferenceRequired, new(challenge.ProofSample(form.MinProofSample))
	k.file.Noise.Epsilon, k.file.Silence, k.file.Stall = 1, "30m", "1h"
	c := layOut(t, setup{tasks: []*task{k}})
	slow, paused, wiped, cheat := c.Hospitals[0], c.Hospitals[1], c.Hospitals[2], c.Hospitals[9]
	slow.Wrapper, cheat.Wrapper = rogue.Command, rogue.Command
	ok(t, rogue.Tell(cheat.Folder, workload.Stall))
	ok(t, c.Up(c.ctx, nil))
	saved := c.submitAll(k.linears(0, 3)...)
	var old []oldReport
	for _, s := range saved {
		old = append(old, c.reportsOn(s, hospitals-1)...)
	}

	// One member and one hospital sleep through the widening, and another hospital loses its disk.
	liar, sleeper := c.Members[1], c.Members[3]
	sleeper.Pause()
	paused.Pause()
	wiped.Kill()
	ok(t, errors.Join(os.RemoveAll(wiped.Data()), rogue.Tell(slow.Folder, workload.Stall), rogue.Tell(cheat.Folder, workload.Cheat)))
	for _, s := range saved {
		c.awaitCounted(s, 1, hospitals-4)
	}
	cheat.Kill()
	sleeper.Resume()
	paused.Resume()
	c.restart(wiped)
	var widened *wire.Tally
	for _, s := range saved {
		widened, _ = c.awaitCounted(s, 1, hospitals-2)
	}
	c.replay(old, liar, widened.NoiseWidth)

	// From here on no report counts and no sum is decrypted without the member that slept on a running sum.
	liar.Kill()
	ok(t, rogue.Tell(slow.Folder, ""))
	for _, s := range saved {
		score := c.score(s).Score
		sealed, _ := c.tallyNow(s)
		if score.Privacy.Width != widened.NoiseWidth || score.Privacy.Width <= old[0].ref.NoiseWidth || len(score.Hospitals) != form.MinHospitals {
			t.Errorf("tally %d has a width of %d over %v, and began with %d", s.tally, score.Privacy.Width, score.Hospitals, old[0].ref.NoiseWidth)
		}
		for _, report := range old {
			if slices.ContainsFunc(sealed.Seal.Reports, func(hash []byte) bool { return bytes.Equal(hash, report.ref.Hash) }) {
				t.Errorf("tally %d is sealed on the old report of %s", s.tally, report.from.Name)
			}
		}
	}
	c.restart(liar)
	c.expect("keep to the privacy budget", "audit") // which judges the cheat's false report by the width that it had
	for number := uint64(1); ; number++ {
		lie, err := c.Client.Lie(c.ctx, number)
		if number > 1 && wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
			break
		}
		ok(t, err)
		if lie.Liar.Name != cheat.Name {
			t.Errorf("%s is on record: %v", lie.Liar.Name, lie)
		}
	}
}
