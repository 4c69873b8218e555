package e2e

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
)

// A centredFinal has eight entries on six hospitals, and has yet to close.
type centredFinal struct {
	*cluster
	closes time.Time
	models map[string]*model // by team
	site   string            // the first member's pages
}

func startCentredFinal(t *testing.T, patience string, changes ...func(*task)) *centredFinal {
	const finalists = 8
	closes, k := time.Now().Add(time.Hour), newTask("sepsis", 6).withDefaults()
	seal(k.file, finalists, closes)
	k.file.CentredRound, k.file.Noise.Withdrawals = true, 2
	k.file.Silence, k.file.Stall, k.file.FinalPatience = "2s", "4s", patience
	for _, change := range changes {
		change(k)
	}
	c := &centredFinal{cluster: layOut(t, setup{tasks: []*task{k}}), closes: closes, models: map[string]*model{}}
	c.site = lt.Must(c.ServePages())[0]
	each(c.nodes(), func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.Up(c.ctx, nil))
	teams := slices.Clone(c.Teams)
	for len(teams) < finalists {
		teams = append(teams, c.inviteTeam(len(teams)))
	}
	for i, team := range teams {
		c.models[team.Name] = k.linear(i)
		lt.Must(c.Client.SubmitWithBins(c.ctx, team.Key, "sepsis", k.linear(i).file, c.fixedBins("sepsis"), ""))
	}
	return c
}

// exactBrier is that of a finalist's bins, on all the patients.
func (c *centredFinal) exactBrier(r board.Ranked) (brier float64) {
	for truth, row := range c.models[r.Team].count([]int{0, 1, 2, 3, 4, 5}, r.Bins.Len(), standardBin(r.Bins.Len())) {
		for bin, count := range row {
			brier += float64(count) * math.Pow(float64(r.Bins.Risks[bin])-float64(truth), 2) / float64(r.Records)
		}
	}
	return brier
}

// ranking checks every receipt. Each figure must be as near to the truth as it says, apart from their common level.
func (c *centredFinal) ranking(with string, steps int) (rows []string) {
	c.t.Helper()
	checked := 0
	b, err := c.newClient().WaitFinal(c.ctx, "sepsis", func(words string) { c.t.Log(words) }, func(*client.Receipt) error { checked++; return nil })
	ok(c.t, err)
	if b.Centred.RankedWith != with || checked != len(c.models)+steps || len(b.Groups) != 1 || b.Privacy.ShareSpent < 0.94 || b.Privacy.ShareSpent > 1 {
		c.t.Fatalf("the round is %+v, with %d receipts and %s", b.Centred, checked, b.Privacy)
	}
	errs, deviation := []float64{}, 0.0
	for i, r := range b.Groups[0].Scores {
		if r.Centred == nil || r.Rank != i+1 {
			c.t.Fatalf("%s has the rank %d, by %+v", r.Team, r.Rank, r.Centred)
		}
		errs, deviation = append(errs, r.Centred.Brier-c.exactBrier(r)), r.Centred.Deviation
		rows = append(rows, fmt.Sprint(r.Team, r.Centred.Brier, r.Tied, r.TiedIfFair))
	}
	// Lost weight can shrink the differences, which span about 0.1, by a twentieth or so.
	if spread := slices.Max(errs) - slices.Min(errs); spread > 10*deviation+0.01 {
		c.t.Errorf("the figures are off by %v, with a deviation of %v", errs, deviation)
	}
	return rows
}

func (c *centredFinal) awaitStep(kind wire.Step_Kind) {
	c.awaitFinal(func(f *client.Final) bool {
		return f.Round != nil && slices.ContainsFunc(f.Round.Steps, func(t *wire.Tally) bool { return t.Step.Kind == kind })
	})
}

func TestACentredRound(t *testing.T) {
	c := startCentredFinal(t, "10m")
	c.expect("a centred round then sharpens the order", "challenge", "show", "sepsis")
	c.skipToward(c.closes)
	c.ranking("sums", 2)
	c.expect("8 finalists were kept for the centred round", "final", "wait", "--challenge", "sepsis", "--receipts", "all")
	c.expect("each step of any centred round, was checked here", "final", "wait", "--challenge", "sepsis")
	c.expect("the ranking is final. 8 finalists were kept for the centred round", "final", "show", "--challenge", "sepsis")
	c.expect("which the receipt of step 18 proves", "final", "show", "--challenge", "sepsis")
	c.expect("those are the proved ones", "verify", filepath.Join("all", "sepsis-17.receipt"))
	c.expect("TEAM RANKED AS DEVIATION", "verify", filepath.Join("all", "sepsis-18.receipt"))
	c.expect("since a centred round can follow this score", "status", "9")
	c.expect("18 is a step of a centred round, and no submission", "status", "18", "--timeout", "10s")
	c.expect("there is no submission 99", "status", "99", "--timeout", "10s")
	c.expect("TEAM RANKED AS DEVIATION", "receipt", "18", "--timeout", "20s")
	c.audit()
}

// The page is open from before the close, and follows the round by itself.
func TestACentredRoundInABrowser(t *testing.T) {
	browser, c := webtest.Start(t), startCentredFinal(t, "10m")
	v := &visitor{c.cluster, browser, c.site}
	v.open("/challenges/sepsis")
	c.skipToward(c.closes)
	v.Await("#centred", "8 finalists were kept")
	v.want(`[...document.querySelectorAll("td.rank")].map(cell => cell.innerText).join("") === "12345678"`)
	v.Resize(1100, 800)
	v.want(`document.querySelector(".board tbody th").offsetWidth >= 200 && document.querySelector(".board").offsetWidth <= document.querySelector(".table").offsetWidth`)
	best := lt.Must(c.Client.FinalBoard(c.ctx, "sepsis")).Groups[0].Scores[0]
	v.Await("tbody tr", fmt.Sprintf("%.4f", best.Centred.Brier))
	v.Await("tbody tr", best.Team)
	sums, _ := v.get(webtest.Eval[string](browser, `document.querySelector("#centred a:last-child").pathname`))
	v.open("/verify")
	v.Choose("receipt", v.write("sums.receipt", sums))
	v.check("The receipt is valid")
	v.Await(".proved", fmt.Sprintf("ranked as %.5f", best.Centred.Brier))
	for _, path := range []string{"/teams/" + best.Team, "/submissions/9", "/consortium", "/teams"} {
		v.open(path)
		v.want(`!document.querySelector(".problem")`)
	}
}

// At each stage all nodes are killed, and one loses its disk.
func TestKillsChangeNoRankInACentredRoundAndGiveNoSecondDraw(t *testing.T) {
	c := startCentredFinal(t, "10m")
	killAll := func(wiped *local.Node) {
		each(c.nodes(), (*local.Node).Kill)
		ok(t, os.RemoveAll(wiped.Data()))
		c.restart(c.nodes()...)
	}
	c.skipToward(c.closes)
	c.awaitFinal(func(f *client.Final) bool { return f.Sealed != nil })
	killAll(c.Members[0])
	c.awaitStep(wire.Step_KIND_LENGTHS)
	killAll(c.Hospitals[0])
	c.awaitStep(wire.Step_KIND_SUMS)
	killAll(c.Hospitals[1])
	first := c.ranking("sums", 2)
	killAll(c.Members[1])
	if again := c.ranking("sums", 2); !slices.Equal(first, again) {
		t.Errorf("the ranking was %q, and is now %q", first, again)
	}
	c.audit()
}

func TestTheSpareRanksAllIfAHospitalStopsAfterTheFirstRound(t *testing.T) {
	c := startCentredFinal(t, "20s")
	c.skipToward(c.closes)
	c.awaitFinal(func(f *client.Final) bool { return f.Sealed != nil })
	c.Hospitals[5].Kill()
	round := func() []*wire.Tally { return lt.Must(c.Client.Final(c.ctx, "sepsis")).Round.Steps }
	c.awaitStep(wire.Step_KIND_SPARE)
	first := c.ranking("spare", len(round())-1)
	c.restart(c.Hospitals[5])
	if again := c.ranking("spare", len(round())-1); !slices.Equal(first, again) {
		t.Errorf("the ranking was %q, and is now %q", first, again)
	}
	steps := round()
	if dropped := steps[len(steps)-2]; dropped.Seal != nil || dropped.Dropped == nil || !form.IsSpare(steps[len(steps)-1]) {
		t.Errorf("the steps are %v", steps)
	}
	c.audit()
}
