package e2e

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// A journey is one use of a consortium that others use too. It has a team of its own.
type journey struct {
	*cluster
	task *task
	site string // the first member's pages
}

// TestJourneys is all that "make check" runs of this package. One consortium serves every journey, on the shipped defaults.
func TestJourneys(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults()
	c := layOut(t, setup{tasks: []*task{k}, patience: 2 * patience})
	c.Members[3].Wrapper = rogue.Command
	sites, err := c.ServePages()
	ok(t, err)
	ok(t, c.Up(c.ctx, nil))

	guests := 0
	prepare := func(take func(journey)) func(*testing.T) {
		guests++
		team := c.inviteTeam(guests)
		return func(t *testing.T) {
			take(journey{&cluster{Consortium: c.Consortium, t: t, ctx: c.ctx, team: &team}, k, sites[0]})
		}
	}
	var sideBySide sync.WaitGroup
	for name, test := range map[string]func(*testing.T){
		"a team submits and verifies by command": prepare(journey.submitByCommand),
		"models sent together are each counted":  prepare(journey.submitTogether),
		"a model sent twice counts once":         prepare(journey.submitTwice),
		"bad submissions take no quota":          prepare(journey.beRefused),
		"a changed receipt is refused":           prepare(journey.forgeAReceipt),
		"a hospital audits its own report":       prepare(journey.auditAReport),
		"a score is on the board and its page":   prepare(journey.readTheBoard),
	} {
		sideBySide.Go(func() { t.Run(name, test) })
	}
	sideBySide.Wait()

	// One of these that fails may leave a node down, which would only make the next one wait.
	_ = t.Run("a lying member changes no score", prepare(journey.outvoteALiar)) &&
		t.Run("a paused member stops no score", prepare(journey.pauseAMember)) &&
		t.Run("a hospital loses its disk", prepare(journey.wipeAHospital)) &&
		t.Run("every node is killed", prepare(journey.killEveryNode)) &&
		t.Run("a member is replaced", prepare(journey.replaceAMember)) &&
		t.Run("the record passes an audit", prepare(journey.audit))
}

func (j journey) submitByCommand() {
	m, sample := j.task.linear(0), j.t.TempDir()+"/sample.csv"
	ok(j.t, newTask("public", 30).sets[29].Save(sample))
	model := j.write("first.onnx", m.file)
	ok(j.t, identityfile.WriteWithCard(j.team.Key, j.Dir, j.team.Key.TeamCard(j.team.Name)))
	out, code := j.run("submit", model, "--challenge", "sepsis", "--sample", sample, "--key", identityfile.KeyPath(j.Dir, j.team.Name), "--trust", j.TrustFile(), "--json")
	var status client.Status
	if _, object, _ := strings.Cut(out, "{"); code != 0 || json.NewDecoder(strings.NewReader("{"+object)).Decode(&status) != nil {
		j.t.Fatalf("submit gave status %d and:\n%s", code, out)
	}
	id, err := hex.DecodeString(status.Submission)
	ok(j.t, err)
	published, err := j.Client.WaitPublished(j.ctx, id, nil)
	ok(j.t, err)

	// The command has fitted bins to the sample.
	s := published.Score
	want := j.withTheirNoise(s, func(hospital int) []uint64 {
		return slices.Concat(m.count([]int{hospital}, fewBins, func(_ int, risk float64) int {
			bin, _ := slices.BinarySearch(s.Bins.Edges, float32(risk))
			return bin
		})...)
	})
	if got := slices.Concat(s.Signed.Histogram...); !slices.Equal(got, want) {
		j.t.Errorf("the histogram is\n%v, and in the clear with its noise it is\n%v", got, want)
	}
	j.succeed("first.receipt", "receipt", fmt.Sprint(status.Tally), "--out", "first.receipt", "--trust", j.TrustFile())
	j.succeed("is valid", "verify", "first.receipt", "--model", model, "--trust", j.TrustFile())
}

func (j journey) submitTogether() {
	j.scoreOver(5, j.submitAll(j.task.linears(1, 6)...)...)
}

func (j journey) submitTwice() {
	first := j.submit(j.task.linear(7))
	j.scoreOver(5, first)
	if again := j.submit(j.task.linear(7)); again.tally != first.tally {
		j.t.Errorf("one model has the tallies %d and %d", first.tally, again.tally)
	}
	j.expectQuotaUsed(first, 1)
}

func (j journey) beRefused() {
	good := j.task.linear(8)
	for name, file := range map[string][]byte{"half a file": good.file[:len(good.file)/2], "a model that cannot be proved": unprovable(j.t, good).file} {
		if _, err := j.Client.Submit(j.ctx, j.team.Key, "sepsis", file, ""); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
			j.t.Errorf("%s gave %v", name, err)
		}
	}
	if _, err := j.Client.Submit(j.ctx, identity.NewKey(), "sepsis", good.file, ""); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
		j.t.Errorf("a team that nobody invited got %v", err)
	}
	saved := j.submit(good)
	j.scoreOver(5, saved)
	j.expectQuotaUsed(saved, 1)
}

func (j journey) expectQuotaUsed(s submission, used int) {
	j.t.Helper()
	status, err := j.Client.Status(j.ctx, s.id)
	ok(j.t, err)
	if status.QuotaLeft != ledger.DailyQuota-used || *status.ScoresLeft != int(j.task.file.Noise.ScoresPerTeam)-used {
		j.t.Errorf("after %d, the team has %d left today, and %d in all", used, status.QuotaLeft, *status.ScoresLeft)
	}
}

func (j journey) forgeAReceipt() {
	saved := j.submitAll(j.task.linears(9, 2)...)
	data, verifier := j.score(saved[0]).Data, receipt.NewVerifier(j.Trust)
	_, err := verifier.Verify(data)
	ok(j.t, err)
	for name, forged := range forge(j.t, data, j.score(saved[1]).Data) {
		if _, err := verifier.Verify(forged); err == nil {
			j.t.Errorf("%s passed", name)
		}
	}
}

func (j journey) auditAReport() {
	s := j.submit(j.task.linear(11))
	j.scoreOver(5, s)
	j.succeed("was true", "hospital", "audit", fmt.Sprint(s.tally), "--config", j.Hospitals[0].Config())
}

func (j journey) readTheBoard() {
	j.scoreOver(5, j.submit(j.task.linear(12)))
	j.succeed(j.team.Name, "leaderboard", "--challenge", "sepsis", "--trust", j.TrustFile())
	j.await(func() error {
		response, err := http.Get(j.site + "/challenges/sepsis")
		ok(j.t, err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		ok(j.t, err)
		return atLeast(1, strings.Count(string(page), j.team.Name), "rows of the page name the team")
	})
}

func (j journey) outvoteALiar() {
	j.tell(workload.Cheat, j.Members[3])
	j.scoreOver(5, j.submitAll(j.task.linears(13, 2)...)...)
	j.tell("", j.Members[3])
}

func (j journey) pauseAMember() {
	j.Members[3].Pause()
	defer j.Members[3].Resume()
	j.scoreOver(5, j.submit(j.task.linear(15)))
}

func (j journey) wipeAHospital() {
	j.Hospitals[0].Kill()
	pending := j.submit(j.task.linear(16))
	ok(j.t, os.RemoveAll(j.Hospitals[0].Data()))
	j.restart(j.Hospitals[0])
	j.scoreOver(5, pending)
}

func (j journey) killEveryNode() {
	saved := j.submitAll(j.task.linears(17, 3)...)
	each(j.nodes(), (*local.Node).Kill)
	j.restart(j.nodes()...)
	j.scoreOver(5, saved...)
}

func (j journey) replaceAMember() {
	before, leaver := j.submit(j.task.linear(20)), j.Members[3]
	newcomer, card, err := j.Newcomer("newcomer")
	ok(j.t, err)
	j.restart(newcomer)
	leaver.Dismiss()
	ok(j.t, j.Change(j.ctx, &wire.Change{Threshold: 3, Retire: leaver.Name, Admit: card}))
	j.Members[0].Kill() // so a score needs the newcomer
	j.scoreOver(5, before, j.submit(j.task.linear(21)))
}
