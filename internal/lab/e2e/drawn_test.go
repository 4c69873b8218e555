package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/draw"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Each seed meets other faults. The usual run has one, to be short. Give fresh ones after a change to reports, withdrawals or second scores.
// See journal/2027-01-08-pairs-and-masks-among-faults.md.
var drawnSeeds = flag.String("drawn-seeds", "1", "the seeds, with commas between them, for which pairs and masks meet drawn faults")

const drawnLength, drawnEntries, drawnWithdrawals = 40 * time.Second, 42, 3

// A drawnRun is version 1's stored consortium, with a worker, three newcomers and three new challenges.
type drawnRun struct {
	*cluster
	seed       int64
	began      time.Time
	worker     *local.Worker
	growth     *wire.Change
	challenges []*drawnChallenge
	firstDisk  sync.Mutex // is held while the first hospital withdraws a patient, or loses its data folder
}

type drawnChallenge struct {
	subject
	spec             *wire.ChallengeSpec
	asked, confirmed atomic.Int64 // withdrawals
}

// A drawnEntry is one model or a pair. Its scores must lack the first withdrawn patients, who had left before it was sent.
type drawnEntry struct {
	*drawnChallenge
	*prepare.Entry
	layout    counts.Layout
	models    []int
	tally     uint64
	withdrawn int
}

func TestPairsAndMasksAreExactAmongDrawnFaultsAfterAnUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole consortium")
	}
	t.Parallel()
	for seed := range strings.SplitSeq(*drawnSeeds, ",") {
		t.Run(seed, func(t *testing.T) {
			r := newDrawnRun(t, lt.Must(strconv.ParseInt(seed, 10, 64)))
			r.upgradeAndOpen()
			entries := r.play()
			r.checkBoards(entries)
			r.audit()
		})
	}
}

func newDrawnRun(t *testing.T, seed int64) *drawnRun {
	takeRoom(t)
	stored, dir := unpackConsortium(t, "../golden/testdata/consortium-v1"), lt.Must(os.MkdirTemp("", "tallyboard-e2e-"))
	stored.asOriginals()
	ok(t, errors.Join(os.Remove(dir), os.Rename(filepath.Join(stored.dir, "consortium"), dir)))
	r := &drawnRun{seed: seed, began: time.Now(), growth: &wire.Change{Threshold: 5}}
	r.cluster = clusterOf(t, lt.Must(local.Load(dir, lt.Must(plainBinary()))), setup{patience: 2 * patience})
	lt.Must(r.ServePages())
	for _, name := range local.Names("newcomer", 3) {
		n, card, err := r.Newcomer(name)
		ok(t, err)
		t.Cleanup(n.Stop) // UpOnce forgets it, and left running it would call on the next copy of this consortium
		r.growth.Add = append(r.growth.Add, card)
	}
	each(slices.Concat(r.Members, r.Hospitals[1:]), func(n *local.Node) { n.Wrapper = rogue.Command })

	random, hospitals := r.stream("terms"), len(r.Hospitals)
	exact, masks := newTask("exact", hospitals), newLesions(random, hospitals)
	if random.IntN(2) == 0 {
		exact.file.Inference = ""
	}
	if random.IntN(3) > 0 {
		masks.file.Noise = &challenge.Noise{Epsilon: 8, Teams: 100, ScoresPerTeam: 100, Withdrawals: drawnWithdrawals} // with enough to spare for second scores
	}
	noisy := newTask("noisy", hospitals).withDefaults().withWithdrawals()
	noisy.file.ProofSample = new(challenge.ProofSample(200))
	for _, s := range []subject{noisy, exact, masks} {
		file := s.plan().File
		file.Organiser = identityfile.CardPath(filepath.Dir(r.OrganiserKey()), "organiser")
		r.challenges = append(r.challenges, &drawnChallenge{subject: s, spec: lt.Must(file.Spec())})
	}
	return r
}

func (r *drawnRun) stream(name string, indexes ...int) *rand.Rand {
	return draw.Stream(r.seed, name, indexes...)
}

func (r *drawnRun) note(format string, args ...any) {
	r.t.Logf("%5.1f s: %s", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// upgradeAndOpen switches the rules and opens the new challenges, while nodes are killed and paused.
func (r *drawnRun) upgradeAndOpen() {
	r.worker = lt.Must(r.Hospitals[0].StartWorker(r.ctx, "annex", 2))
	r.t.Cleanup(r.worker.Stop)
	ok(r.t, r.worker.Join(r.ctx))
	r.Challenges, r.Teams = nil, nil
	for _, name := range local.Names("guest", 3) {
		r.Teams = append(r.Teams, local.Team{Name: name, Key: identity.NewKey()})
	}
	for _, c := range r.challenges {
		r.Challenges = append(r.Challenges, c.spec)
	}
	opening, opened := context.WithCancel(r.ctx)
	var faults errgroup.Group
	faults.Go(func() error { return r.stumble(opening) })
	defer func() { opened(); ok(r.t, faults.Wait()) }()
	ok(r.t, r.UpOnce(r.ctx, func(string) {}))
	ok(r.t, r.Admit(r.ctx))
	for h, n := range r.Hospitals {
		r.editSettings(n, func(cfg *hospital.Config) {
			cfg.AllowUnprovedModels, cfg.AllowLookAlikeRecords, cfg.OneRowPerPatient = true, true, true
			for _, c := range r.challenges {
				listed := hospital.Challenge{Name: c.spec.Name, Records: lt.Must(c.plan().Records(h, n.Folder))}
				listed.AllowExactCounts, listed.UnusualColumns = c.spec.Noise == nil, []string{settings.AnyColumn}
				cfg.Challenges = append(cfg.Challenges, listed)
			}
		})
	}
	for _, step := range []func(context.Context) error{r.StartHospitals, r.Invite, r.Open} {
		ok(r.t, step(r.ctx))
	}
	r.note("the challenges are open")
}

// play returns once the faults are over, and every entry has a checked receipt.
func (r *drawnRun) play() (entries []*drawnEntry) {
	random := r.stream("entries")
	for _, c := range r.challenges {
		c.spec = lt.Must(r.Client.Terms(r.ctx, c.spec.Name))
	}
	for i, number := range random.Perm(200)[:drawnEntries] {
		entries = append(entries, r.challenges[i%len(r.challenges)].entry([]int{number, number + 1 + random.IntN(50)}[:1+random.IntN(2)]))
	}
	teams := lt.Must(client.New(r.Trust, nil, r.behind([]float64{10, 1000}[random.IntN(2)])))
	defer teams.Close()

	work, ctx := errgroup.WithContext(r.ctx)
	for i, e := range entries {
		due := time.Duration(random.Int64N(int64(drawnLength)))
		work.Go(func() error {
			wait.For(ctx, due)
			return r.send(ctx, teams, r.Teams[i/len(r.challenges)%len(r.Teams)].Key, e)
		})
	}
	for i, c := range r.challenges {
		work.Go(func() error { return r.withdraw(ctx, c, r.stream("withdrawals", i)) })
	}
	r.startFaults(ctx, work)
	ok(r.t, work.Wait())
	return entries
}

func (c *drawnChallenge) entry(models []int) *drawnEntry {
	e := &drawnEntry{drawnChallenge: c, models: models}
	if len(models) == 1 {
		e.Entry = lt.Must(prepare.InBins(c.spec, c.modelFile(models[0]), nil))
	} else {
		both := lt.Must(prepare.ConvertPair(c.spec, c.modelFile(models[0]), c.modelFile(models[1])))
		e.Entry = lt.Must(prepare.Pair(c.spec, both, [2]*wire.Bins{lt.Must(both[0].Complete(binning.Waived())), lt.Must(both[1].Complete(binning.Waived()))}))
	}
	e.layout = lt.Must(form.LayoutWith(c.spec, e.Bins))
	return e
}

func (r *drawnRun) send(ctx context.Context, teams *client.Client, team *identity.Key, e *drawnEntry) error {
	e.withdrawn = int(e.confirmed.Load())
	last, err := teams.Send(ctx, team, e.spec.Name, e.File, e.Bins, "")
	if err != nil {
		return fmt.Errorf("sending %v to %s: %w", e.models, e.spec.Name, err)
	}
	e.tally = last.Tally
	receipt, err := teams.Wait(ctx, last.ID, func(status *client.Status) { last = status })
	if err != nil {
		return fmt.Errorf("%w; last seen: %+v", err, last)
	}
	return r.check(e, receipt.Score)
}

// check wants exactly the counts in the clear and their noise, for some number of the withdrawals that were under way.
func (r *drawnRun) check(e *drawnEntry, s *score.Score) error {
	got := shownIn(s)
	if len(s.Hospitals) < form.MinHospitals || s.InferenceProved != (e.spec.Inference != wire.Inference_INFERENCE_OFF) || s.Privacy.HasNoise() != (e.spec.Noise != nil) {
		return fmt.Errorf("tally %d covers %v, is %s, and is proved: %t", s.Tally, s.Hospitals, s.Privacy.Kind, s.InferenceProved)
	}
	var wanted [][]int64
	for withdrawn := e.withdrawn; withdrawn <= int(e.asked.Load()); withdrawn++ {
		want := r.sum(e, s, withdrawn)
		if unshown := len(want) - len(got); (unshown == 0 || unshown == 1) && slices.Equal(got, want[unshown:]) {
			return nil
		}
		wanted = append(wanted, want)
	}
	return fmt.Errorf("tally %d, of %v in %s, has %v, and the clear one of %v", s.Tally, e.models, e.spec.Name, got, wanted)
}

func (r *drawnRun) sum(e *drawnEntry, s *score.Score, withdrawn int) (sum []int64) {
	reportOf := func(h int) []uint64 {
		if h == 0 {
			return e.report(e.layout, e.models, h, withdrawn)
		}
		return e.report(e.layout, e.models, h, 0)
	}
	switch {
	case s.Privacy.HasNoise() && len(e.models) == 2:
		return r.withTheirNoise(s, reportOf, e.layout.NoiseWidths(s.Privacy.Noise())...)
	case s.Privacy.HasNoise():
		return r.withTheirNoise(s, reportOf, e.layout.SumWidths(s.Privacy.Noise())...)
	}
	sum = make([]int64, len(reportOf(0)))
	for _, h := range r.cohort(s) {
		for i, count := range reportOf(h) {
			sum[i] += int64(count)
		}
	}
	return sum
}

// stillStopped is what a withdrawal is told while the node is.
var stillStopped = regexp.MustCompile("the patients are withdrawn, but")

func (r *drawnRun) withdraw(ctx context.Context, c *drawnChallenge, random *rand.Rand) error {
	for record := range int(c.spec.Noise.GetWithdrawals()) {
		wait.For(ctx, time.Duration(random.Int64N(int64(drawnLength/drawnWithdrawals))))
		for c.asked.Add(1); c.confirmed.Load() < c.asked.Load(); {
			r.firstDisk.Lock()
			said, err := exec.CommandContext(ctx, r.Hospitals[0].Binary, "hospital", "withdraw", c.patient(record), "--config", r.Hospitals[0].Config(), "--timeout", "3s").CombinedOutput()
			r.firstDisk.Unlock()
			if err == nil || strings.Contains(string(said), notYetSaved) { // it must hold from then on, since no fault here loses a whole machine
				c.confirmed.Add(1)
			} else if !stillStopped.Match(said) {
				return fmt.Errorf("withdrawing %s: %w: %s", c.patient(record), err, said)
			}
		}
		r.note("%s has withdrawn", c.patient(record))
	}
	return nil
}

// checkBoards waits until nothing is left to score, version 1's submissions included. It then checks first and second scores alike.
func (r *drawnRun) checkBoards(entries []*drawnEntry) {
	r.note("every entry has its receipt")
	r.await(func() error {
		view, err := r.Client.Consortium(r.ctx)
		if err != nil {
			return err
		}
		agenda := lt.Must(view.Agenda())
		if len(agenda.Collecting)+len(agenda.Decrypting)+len(agenda.Turning) > 0 {
			return fmt.Errorf("the agenda is %v", agenda)
		}
		return nil
	})
	firsts, seconds := 0, 0
	for _, c := range r.challenges {
		for _, s := range lt.Must(r.Client.Leaderboard(r.ctx, c.spec.Name)).Scores {
			i := slices.IndexFunc(entries, func(e *drawnEntry) bool { return e.tally == cmp.Or(s.Rescores, s.Tally) })
			if i < 0 {
				r.t.Fatalf("nobody was told that tally %d was saved", s.Tally)
			}
			ok(r.t, r.check(entries[i], s))
			if s.Rescores == 0 {
				firsts++
			} else {
				seconds++
			}
		}
	}
	r.note("%d first and %d second scores are exact", firsts, seconds)
	if firsts != len(entries) {
		r.t.Errorf("the boards have %d of %d scores", firsts, len(entries))
	}
}
