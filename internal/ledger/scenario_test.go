package ledger_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This saves rewriting the scenarios by hand. It is off because it accepts any output, so give it only after a change that was meant, and read the
// difference. The gain was not measured. See journal/2027-01-04-versions.md.
var update = flag.Bool("update", false, "accept what the scenarios print")

// TestScenarios plays each file in testdata/scenarios. A line that starts with "> " is a command,
// and the indented lines after it are what it must print: the verdicts on its entries, and then
// whatever changed. commands_test.go has the commands. A list is written as 0-3,7.
func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/scenarios/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenarios", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			want := string(ledgertest.Must(os.ReadFile(path)))
			s := new(scenario)
			for line := range strings.Lines(want) {
				if !strings.HasPrefix(line, "  ") {
					s.out.WriteString(line)
				}
				if text, ok := strings.CutPrefix(line, "> "); ok {
					s.run(text)
				}
			}
			if got := s.out.String(); *update {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if got != want {
				t.Fatalf("the scenario now runs as follows (-update accepts it):\n%s", got)
			}
		})
	}
}

type scenario struct {
	*ledgertest.Consortium
	out strings.Builder

	last, held [][]byte
	skipMs     int64             // added to the next block's time
	known      map[string]string // what has been printed about each subject
}

func (s *scenario) print(format string, args ...any) { fmt.Fprintf(&s.out, "  "+format+"\n", args...) }

// block runs entries, and prints each run of like verdicts once.
func (s *scenario) block(entries [][]byte) {
	s.last = entries
	verdicts := s.step(ledgertest.StepMs, s.NextProposer(), entries).Verdicts
	for len(verdicts) > 0 {
		n := 1
		for n < len(verdicts) && wire.ReasonOf(verdicts[n]) == wire.ReasonOf(verdicts[0]) {
			n++
		}
		s.print("%d %s", n, describe(verdicts[0]))
		verdicts = verdicts[n:]
	}
	s.printChanges("")
}

func (s *scenario) step(ms int64, proposer uint32, entries [][]byte) *ledger.Outcome {
	ms, s.skipMs = ms+s.skipMs, 0
	return s.BlockAt(s.At.TimeMs+ms, proposer, entries...)
}

func describe(verdict error) string {
	if verdict == nil {
		return "ok"
	}
	return fmt.Sprintf("%s: %v", strings.TrimPrefix(wire.ReasonOf(verdict).String(), "REASON_"), verdict)
}

// printChanges puts together neighbours of one kind that changed in the same way.
func (s *scenario) printChanges(lead string) {
	type change struct {
		kind, now string
		which     []uint32
	}
	var changes []*change
	s.facts(func(kind string, n uint32, now string) {
		subject := fmt.Sprint(kind, n)
		if before := s.known[subject]; before == now || before == "" && now == "present" {
			return
		}
		s.known[subject] = now
		if last := len(changes) - 1; last < 0 || changes[last].kind != kind || changes[last].now != now {
			changes = append(changes, &change{kind: kind, now: now})
		}
		last := changes[len(changes)-1]
		last.which = append(last.which, n)
	})
	for _, c := range changes {
		s.print("%s%s %s %s", lead, c.kind, formatList(c.which), c.now)
	}
}

func (s *scenario) facts(fact func(kind string, n uint32, now string)) {
	v := s.View()
	agenda, directory := ledgertest.Must(v.Agenda()), ledgertest.Must(v.Directory())
	for n := range uint32(directory.Lies) {
		lie := ledgertest.Must(v.Lie(uint64(n + 1)))
		fact("lie", n+1, fmt.Sprintf("by %s: %s", lie.Liar.Name, ledger.DescribeLie(lie)))
	}
	if reconfiguration := ledgertest.Must(v.Reconfiguration()); reconfiguration.GetReady() {
		fact("roster", s.At.Roster, "is handing over")
	}
	if s.At.Roster > 0 {
		fact("members of roster", s.At.Roster, "are "+formatList(s.Everyone()))
	}
	if agenda.Ceremony != 0 {
		fact("key generation", agenda.Ceremony, "is "+ledgertest.Must(v.Ceremony(agenda.Ceremony)).Round().String())
	} else {
		fact("key", ledgertest.Must(v.Roster()).KeyEpoch, "is ready")
	}
	for _, name := range directory.Hospitals {
		n, _ := strconv.Atoi(name[1:])
		fact("hospital", uint32(n), "is admitted")
	}
	for _, name := range directory.Challenges {
		spec, panel := ledgertest.Must(v.Challenge(name)).Spec, ledgertest.Must(v.Panel(form.TestPanel(name)))
		if spec.OpensMs+spec.ClosesMs > 0 {
			fact(name+" is "+string(ledger.PhaseOf(ledgertest.Must(v.Challenge(name))))+" with", uint32(len(panel.Seats)), "hospitals")
		}
		cells := map[uint32]string{}
		for _, cell := range panel.Cells {
			cells[cell.Seats[0]] = formatList(cell.Seats)
		}
		var lists []string
		for _, first := range slices.Sorted(maps.Keys(cells)) {
			lists = append(lists, cells[first])
		}
		fact(name+" has", uint32(len(lists)), "cells: ["+strings.Join(lists, " ")+"]")
		for i, patch := range panel.Patches {
			fact(name+" patch", uint32(i+1), "is "+formatList(patch.Seats))
		}
		for seat, sits := range panel.Seats {
			hospital, now := ledgertest.Must(v.Hospital(sits.Hospital)), "present"
			if duty := ledger.DutyOn(hospital, form.TestPanel(name)); ledger.Stalled(duty, spec, s.Faulty()) {
				now = "stalled"
			} else if ledger.Absent(hospital, duty, spec, s.Faulty()) {
				now = "silent"
			}
			fact(name+" seat", uint32(seat), now)
		}
	}
	for n := range uint32(agenda.Tallies) {
		switch t := ledgertest.Must(v.Tally(uint64(n + 1))); {
		case t.Result != nil:
			fact("tally", n+1, fmt.Sprint("published ", t.Result.Counts))
		case t.Seal != nil:
			fact("tally", n+1, "sealed on "+formatList(t.Seal.Cohort))
		case t.Rescores != 0:
			fact("tally", n+1, fmt.Sprintf("scores tally %d again", t.Rescores))
		case t.Entered != 0:
			fact("tally", n+1, fmt.Sprintf("is the finalist of %s, from tally %d", t.Team, t.Entered))
		default:
			fact("tally", n+1, fmt.Sprintf("saved for %s on %s", t.Team, time.UnixMilli(t.Saved.TimeMs).UTC().Format("Jan 2")))
		}
	}
}

// command is a command's words, and its options such as day=1.
type command struct {
	words   []string
	options map[string]string
}

func parseCommand(text string) command {
	c := command{options: map[string]string{}}
	for _, word := range strings.Fields(text) {
		if name, value, ok := strings.Cut(word, "="); ok {
			c.options[name] = value
		} else {
			c.words = append(c.words, word)
		}
	}
	return c
}

func (c command) option(name, otherwise string) string {
	if value, ok := c.options[name]; ok {
		return value
	}
	return otherwise
}

func number(word string) uint64 { return uint64(ledgertest.Must(strconv.ParseInt(word, 10, 64))) }

func millis(word string) int64 { return ledgertest.Must(time.ParseDuration(word)).Milliseconds() }

func list(word string) (items []uint32) {
	for part := range strings.FieldsFuncSeq(word, func(r rune) bool { return r == ',' }) {
		ends := strings.Split(part, "-")
		for n := number(ends[0]); n <= number(ends[len(ends)-1]); n++ {
			items = append(items, uint32(n))
		}
	}
	return items
}

func formatList(items []uint32) string {
	var parts []string
	for from := 0; from < len(items); {
		to := from
		for to+1 < len(items) && items[to+1] == items[to]+1 {
			to++
		}
		part := fmt.Sprint(items[from])
		if to > from {
			part += fmt.Sprint("-", items[to])
		}
		parts, from = append(parts, part), to+1
	}
	return strings.Join(parts, ",")
}
