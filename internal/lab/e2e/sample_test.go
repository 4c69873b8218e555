package e2e

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// sampledTask is [provingTask] with the smallest sample. Its hospitals are waited for through any restart.
func sampledTask(hospitals int) (exact, given *task) {
	exact, given = provingTask("sepsis", "", hospitals)
	given.file.ProofSample = new(challenge.ProofSample(ledger.MinProofSample))
	given.file.Silence, given.file.Stall = "2m", "2m"
	return exact, given
}

// scoreOnASample wants a checked proof on a sample from every hospital but one, if that is named.
func (c *cluster) scoreOnASample(pending submission, without string) *score.Score {
	c.t.Helper()
	r := c.score(pending)
	s := r.Score
	if s.Proof.Extent != score.Sampled || !r.InferenceChecked || slices.Contains(s.Hospitals, without) || (without == "" && len(s.Hospitals) != len(c.Hospitals)) {
		c.t.Errorf("tally %d covers %v, and was checked: %t. %s", s.Tally, s.Hospitals, r.InferenceChecked, s.Proof.Words)
	}
	return s
}

// onRecord returns the kinds of lie for which a node is on record.
func (c *cluster) onRecord(n *local.Node) (kinds []wire.Misconduct) {
	for number := uint64(1); ; number++ {
		lie, err := c.Client.Lie(c.ctx, number)
		if wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
			return kinds
		}
		ok(c.t, err)
		if lie.Liar.Name == n.Name {
			kinds = append(kinds, lie.Kind)
		}
	}
}

func TestASampleIsDrawnByOneCoin(t *testing.T) {
	k, given := sampledTask(10)
	c := layOut(t, setup{members: 7, tasks: []*task{given}})
	cheater, dead, liar := c.Members[0], c.Members[1], c.Hospitals[9]
	cheater.Wrapper, liar.Wrapper = rogue.Command, rogue.Command
	ok(t, c.Up(c.ctx, nil))

	r := c.score(c.submit(k.linear(1)))
	output, code := c.run("verify", c.write("first.receipt", r.Data), "--model", c.write("first.onnx", k.linear(1).file), "--trust", "trust.json")
	output = strings.Join(strings.Fields(output), " ")
	for _, words := range []string{"drawn by the members' coin", "proved on a sample, not exactly", "could be misreported", "IF MISREPORTED"} {
		if code != 0 || !strings.Contains(output, words) || strings.Contains(output, "proved exactly") {
			t.Errorf("verify gave %d, and should say %q:\n%s", code, words, output)
		}
	}

	// With one member dead and one lying, every coin needs all the others. The liar's share is then among
	// the first five to arrive unless it is the very last, so it is soon on record.
	dead.Kill()
	ok(t, rogue.Tell(cheater.Folder, workload.Cheat))
	for seed := 2; !slices.Contains(c.onRecord(cheater), wire.Misconduct_MISCONDUCT_FALSE_COIN_SHARE); seed++ {
		c.scoreOnASample(c.submit(k.linear(seed)), "")
	}
	ok(t, rogue.Tell(cheater.Folder, ""))
	c.restart(dead)

	ok(t, rogue.Tell(liar.Folder, workload.Recommit))
	if s := c.scoreOnASample(c.submit(k.linear(30)), liar.Name); s.Proof.Absent == 0 {
		t.Errorf("the bound allows for nobody's absence: %s", s.Proof.Words)
	}
	if kinds := c.onRecord(liar); !slices.Equal(kinds, []wire.Misconduct{wire.Misconduct_MISCONDUCT_TWO_COMMITMENTS}) {
		t.Errorf("a hospital that asked for two coins is on record for %v", kinds)
	}

	// It is not waited for, and comes back with a report that is likely to be late.
	ok(t, rogue.Tell(liar.Folder, ""))
	for seed := 31; len(c.score(c.submitAs(1, k.linear(seed))).Score.Hospitals) < len(c.Hospitals); seed++ {
	}
	ok(t, rogue.Tell(liar.Folder, rogue.Favour))
	c.scoreOnASample(c.submit(k.linear(60)), liar.Name)
	if kinds := c.onRecord(liar); !slices.Contains(kinds, wire.Misconduct_MISCONDUCT_FALSE_REPORT) {
		t.Errorf("a hospital that committed to false results is on record for %v", kinds)
	}
	if output, code := c.run("audit", "--trust", "trust.json", "--model", c.write("last.onnx", k.linear(60).file)); code != 0 {
		t.Errorf("the audit: %s", output)
	}
}

// With five hospitals no cohort can leave one out, so the score needs the one that has lost its coin.
func TestAHospitalThatGetsNoCoinProvesEveryRecord(t *testing.T) {
	k, given := sampledTask(5)
	c := layOut(t, setup{tasks: []*task{given}})
	liar := c.Hospitals[0]
	liar.Wrapper = rogue.Command
	ok(t, c.Up(c.ctx, nil))

	usual := c.scoreOnASample(c.submit(k.linear(0)), "").Proof
	ok(t, rogue.Tell(liar.Folder, rogue.Favour))
	pending := c.submit(k.linear(1))
	c.await(func() error { return atLeast(1, len(c.onRecord(liar)), "lies are on record") })
	ok(t, rogue.Tell(liar.Folder, ""))
	if proof := c.scoreOnASample(pending, "").Proof; proof.WithoutCoin != 1 || proof.Misreported <= usual.Misreported {
		t.Errorf("the bound does not allow for a hospital that saw its sample and then did without: %s", proof.Words)
	}
	c.audit()
}

// bytesIn returns the size of the files in a folder.
func bytesIn(folder string) (total int64) {
	_ = filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return nil
	})
	return total
}

func TestAHospitalThatRestartsGetsTheSameCoin(t *testing.T) {
	k, given := sampledTask(5)
	c := layOut(t, setup{tasks: []*task{given}})
	hospital := c.Hospitals[0]
	hospital.Wrapper = rogue.Command
	ok(t, c.Up(c.ctx, nil))

	// A hospital that stalls gets its coin and makes its report, and sends none. It writes its audit record just before.
	ok(t, rogue.Tell(hospital.Folder, workload.Stall))
	before := bytesIn(hospital.Data())
	pending := c.submit(k.linear(1))
	c.await(func() error {
		if bytesIn(hospital.Data()) == before {
			return os.ErrNotExist
		}
		return nil
	})
	each(slices.Concat(c.Members, c.Hospitals[:1]), (*local.Node).Kill)
	ok(t, os.RemoveAll(hospital.Data()))
	ok(t, rogue.Tell(hospital.Folder, ""))
	c.restart(slices.Concat(c.Members, c.Hospitals[:1])...)
	c.scoreOnASample(pending, "")
	if kinds := c.onRecord(hospital); len(kinds) > 0 {
		t.Errorf("a hospital that restarted is on record for %v", kinds)
	}
}

// A hospital keeps a tally pending until a member has fallen so far behind that it restores a snapshot.
// Were that to make it forget, a hospital could wait for as many coins as it liked.
func TestASnapshotGivesNoSecondCoin(t *testing.T) {
	k, given := sampledTask(5)
	c := start(t, setup{tasks: []*task{given}})
	key, member := c.keyOf(c.Hospitals[0]), c.Members[3]
	c.Hospitals[0].Kill()
	pending := c.submit(k.linear(1))
	askForCoin := func(results string) (verdict error) {
		commitment := key.Sign(c.Trust.ID, &wire.ResultCommitment{Tally: pending.tally, TallyId: pending.id, Digest: wire.Hash([]byte(results))})
		door := c.doors(key)[3]
		c.await(func() error {
			verdict = door.request(c.ctx, &wire.Request{Is: &wire.Request_Commitment{Commitment: commitment}})
			if link.Refusal(verdict).GetReason() == wire.Reason_REASON_CONFLICT {
				return nil
			}
			return verdict
		})
		return verdict
	}
	ok(t, askForCoin("first"))

	member.Kill()
	c.grow(140)
	c.restart(member)
	c.awaitLog(member, "the snapshot is restored")
	if askForCoin("second") == nil {
		t.Error("a member that kept its disk answered a second commitment")
	}
	ok(t, askForCoin("first"))
}

// A member sees exactly when each hospital asks for its coin, and when it reports. With a team's help, it
// guesses that the hospital with a trait is the slowest, or the quickest, in either step.
func TestTheCoinsRequestNamesNoHospital(t *testing.T) {
	if !*timed {
		t.Skip("run make test-timed")
	}
	k := traitTask(100_000)
	k.file.Inference, k.file.ProofSample = challenge.InferenceRequired, new(challenge.ProofSample(1000))
	k.file.DefaultScale = &challenge.Scale{Min: -1000, Max: 1000}
	c := startOnOneCoreEach(t, k)
	const tries = 6 * victims
	for team, build := range []func(trait modeltest.Trait, variant int) []byte{
		func(trait modeltest.Trait, variant int) []byte { return trait.Scattered(200+variant, 4) },
		func(trait modeltest.Trait, variant int) []byte { return trait.Scattered(16+variant, 10) },
	} {
		traits := map[uint64]int{}
		for try := range tries {
			s := c.submitAs((team+try)%len(c.Teams), &model{task: k, file: build(modeltest.Trait(try%victims), try/victims)})
			_, err := c.Client.WaitPublished(c.ctx, s.id, nil)
			ok(t, err)
			traits[s.tally] = try % victims
		}
		asked, reported := c.arrivals()
		right := map[string]int{}
		for tally, trait := range traits {
			var committing, proving []time.Duration
			for _, n := range c.Hospitals {
				from := arrival{tally, string(c.keyOf(n).Public())}
				committing, proving = append(committing, asked[from].Sub(time.Unix(0, 0))), append(proving, reported[from].Sub(asked[from]))
			}
			for guess, wins := range map[string]bool{
				"last to ask": committing[trait] == slices.Max(committing), "first to ask": committing[trait] == slices.Min(committing),
				"slowest to prove": proving[trait] == slices.Max(proving), "quickest to prove": proving[trait] == slices.Min(proving),
			} {
				if wins {
					right[guess]++
				}
			}
		}
		t.Logf("attack %d: of %d guesses, chance gives %d, and these were right: %v", team, tries, tries/victims, right)
		for guess, n := range right {
			if n >= 15 { // chance does so with one of the eight guesses in two runs of a thousand
				t.Errorf("in attack %d, the hospital with the trait is the %s", team, guess)
			}
		}
	}
}

type arrival struct {
	tally    uint64
	hospital string // its key
}

// arrivals returns when the first member got each commitment and each report.
func (c *cluster) arrivals() (asked, reported map[arrival]time.Time) {
	traffic, err := os.ReadFile(filepath.Join(c.Members[0].Folder, rogue.TapFile))
	ok(c.t, err)
	asked, reported = map[arrival]time.Time{}, map[arrival]time.Time{}
	for _, line := range slices.Backward(bytes.Split(traffic, []byte("\n"))) {
		var m rogue.Message
		if json.Unmarshal(line, &m) != nil || m.Procedure != link.RequestsStream || m.Answer {
			continue
		}
		request, err := wire.Decode[wire.Request](m.Data)
		ok(c.t, err)
		if commitment, err := identity.Verify[wire.ResultCommitment](c.Trust.ID, request.GetCommitment()); err == nil {
			asked[arrival{commitment.Tally, string(m.Caller)}] = m.Time
		}
		if report, _, err := identity.Parse[wire.Report](c.Trust.ID, request.GetReport()); err == nil {
			reported[arrival{report.Tally, string(m.Caller)}] = m.Time
		}
	}
	return asked, reported
}
