package e2e

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// nearCopy returns another file that predicts exactly what m does: the attacker's best case.
func (m *model) nearCopy(t *testing.T, mark int) *model {
	graph := new(onnx.Model)
	ok(t, proto.Unmarshal(m.file, graph))
	graph.Graph.Node[0].Name = fmt.Sprint("copy ", mark)
	return &model{m.task, graph.Bytes(), m.predict}
}

func TestANearCopyCannotExposeADroppedHospital(t *testing.T) {
	const hospitals = 12
	k := newTask("sepsis", hospitals)
	c := start(t, setup{tasks: []*task{k}})
	m := k.linear(1)
	whole := c.score(c.submit(m)).Score
	if len(whole.Hospitals) != hospitals {
		t.Fatalf("the first score covers only %v", whole.Hospitals)
	}

	// The second to drop out is one that was in the cohort when the first did.
	scores, dropped := []*score.Score{whole}, 0
	for mark := range 2 {
		c.Hospitals[dropped].Kill()
		part := c.score(c.submit(m.nearCopy(t, mark))).Score
		cohort := c.cohort(part)
		out := slices.DeleteFunc(upTo(hospitals), func(h int) bool { return slices.Contains(cohort, h) })
		difference := subtract(whole.Histogram, part.Histogram)
		if reflect.DeepEqual(difference, m.histogram(dropped)) {
			t.Fatalf("subtraction gives the results of hospital %d", dropped)
		}
		if !slices.Contains(out, dropped) || len(out) < form.MinHospitals || !reflect.DeepEqual(difference, m.histogram(out...)) {
			t.Fatalf("without hospital %d, subtraction gives %v, which should be the sum over at least K: %v", dropped, difference, out)
		}
		c.restart(c.Hospitals[dropped])
		c.awaitPresent(k, dropped)
		scores, dropped = append(scores, part), cohort[0]
	}

	// No combination of these sums can tell apart hospitals that are in exactly the same ones.
	alike := map[string][]int{}
	for h := range hospitals {
		history := ""
		for _, s := range scores {
			history += fmt.Sprint(slices.Contains(c.cohort(s), h))
		}
		alike[history] = append(alike[history], h)
	}
	for _, group := range alike {
		if len(group) < form.MinHospitals {
			t.Errorf("the three sums set hospitals %v apart", group)
		}
	}
	c.audit()
}

func subtract(a, b [][]uint64) (difference [][]uint64) {
	for i := range a {
		difference = append(difference, slices.Clone(a[i]))
		for j := range a[i] {
			difference[i][j] -= b[i][j]
		}
	}
	return difference
}

// Five of six hospitals meet K, and their sum would still give the sixth away.
func TestANearCopyWaitsWhenEveryCohortWouldExpose(t *testing.T) {
	k := newTask("sepsis", 6)
	k.file.Silence = "2s"
	c := start(t, setup{tasks: []*task{k}})
	m := k.linear(1)
	c.scoreOver(6, c.submit(m))

	c.Hospitals[5].Kill()
	again := c.submit(m.nearCopy(t, 0))
	c.held(again, "5 of 6 hospitals")
	time.Sleep(watchFor)
	if status := c.held(again, "5 of 6 hospitals"); !strings.Contains(status.Held, "expose") {
		t.Errorf("the reason given is %q", status.Held)
	}
	c.restart(c.Hospitals[5])
	c.scoreOver(6, again)
}

func TestAnAbsentHospitalCostsOneWaitAndComesBack(t *testing.T) {
	// With so short a silence, nothing that members say can shorten the wait.
	t.Run("silent", func(t *testing.T) { checkAbsence(t, "4s", 4*time.Second, false) })
	t.Run("unreachable", func(t *testing.T) { checkAbsence(t, "25s", 10*time.Second, true) })
}

// checkAbsence pauses a hospital in a challenge with the given setting. The first score must wait for silence at least.
func checkAbsence(t *testing.T, setting string, silence time.Duration, unreachable bool) {
	const away = 3
	k := newTask("sepsis", 10)
	k.file.Silence = setting
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[away].Pause()

	first := c.score(c.submit(k.linear(1))).Score
	waited, absent := c.presence(k, away)
	if !absent || first.Published.Sub(first.Saved) < silence {
		t.Fatalf("the ledger waited %v of %v, and the hospital's absence is %t", first.Published.Sub(first.Saved), silence, absent)
	}
	if unreachable && (!waited.Unreachable || waited.SilentMs >= c.Challenges[0].SilenceMs) {
		t.Fatalf("the members' word did not shorten the wait: %v", waited)
	}
	// The ledger's own timer shows whether it waited, which a stopwatch on a busy machine cannot.
	for _, m := range k.linears(2, 3) {
		if cohort := c.cohort(c.score(c.submit(m)).Score); slices.Contains(cohort, away) {
			t.Fatalf("a paused hospital is in the cohort %v", cohort)
		}
		if now, absent := c.presence(k, away); !absent || now.SilentMs != waited.SilentMs || now.Duties[0].IdleMs != waited.Duties[0].IdleMs {
			t.Fatalf("the ledger waited again: the hospital's record went from %v to %v", waited, now)
		}
	}

	c.Hospitals[away].Resume()
	c.awaitPresent(k, away)
	c.scoreOver(10, c.submit(k.linear(5)))
}

// A hospital learns that a challenge has opened from its first job. This one misses that job
// altogether: its streams end before the job exists, and the seal releases it before it is back.
func TestAHospitalThatMissedItsFirstJobComesBack(t *testing.T) {
	const away = 3
	k := newTask("sepsis", 10)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	ok(t, c.StartHospitals(c.ctx))
	ok(t, c.Invite(c.ctx))
	c.awaitLog(c.Hospitals[away], "enrolled and ready")
	c.Hospitals[away].Pause()
	each(c.Members, (*local.Node).Kill)
	c.restart(c.Members...)
	ok(t, c.Open(c.ctx))
	c.score(c.submit(k.linear(1)))

	c.Hospitals[away].Resume()
	c.awaitPresent(k, away)
	c.scoreOver(10, c.submit(k.linear(2)))
}

func (c *cluster) awaitLog(n *local.Node, words string) {
	c.t.Helper()
	c.await(func() error { return atLeast(1, strings.Count(n.LogTail(), words), "lines of the log say "+words) })
}

func (c *cluster) presence(k *task, hospital int) (_ *wire.Hospital, absent bool) {
	c.t.Helper()
	name := c.Hospitals[hospital].Name
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: name}})
	ok(c.t, err)
	record, err := view.Hospital(name)
	ok(c.t, err)
	challenge, err := view.Challenge(k.file.Name)
	ok(c.t, err)
	duty := ledger.DutyOn(record, form.TestPanel(k.file.Name))
	return record, ledger.Absent(record, duty, challenge.Spec, identity.Faulty(len(c.Members)))
}

func (c *cluster) awaitPresent(k *task, hospital int) {
	c.t.Helper()
	c.await(func() error {
		if _, absent := c.presence(k, hospital); absent {
			return errors.New(c.Hospitals[hospital].Name + " is absent")
		}
		return nil
	})
}

func TestLatecomersJoinFiveAtATime(t *testing.T) {
	k := newTask("sepsis", 10)
	c := startWith(t, setup{tasks: []*task{k}}, 4)
	early := c.submit(k.linear(1))
	c.held(early, "4 of 5 hospitals")
	c.enrolUpTo(5)
	c.scoreOver(5, early)

	c.enrolUpTo(9)
	c.scoreOver(5, c.submit(k.linear(2)))
	c.enrolUpTo(10)
	c.scoreOver(10, c.submit(k.linear(3)))
	c.scoreOver(5, early)
	c.audit()
}

// F441. Nothing is sent after the score, so the members must wake the ledger themselves.
func TestAHospitalIsGoneOnALedgerThatIsOtherwiseAtRest(t *testing.T) {
	k := newTask("sepsis", 10)
	k.file.Silence, k.file.Stall, k.file.Patience = "4s", "4s", "20s"
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[3].Kill()
	c.submit(k.linear(1))
	c.await(func() error {
		_, panel, err := c.Client.Challenge(c.ctx, k.file.Name)
		return errors.Join(err, atLeast(1, len(panel.GetGone()), "hospitals are gone"))
	})
}
