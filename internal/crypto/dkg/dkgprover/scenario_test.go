package dkgprover

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
)

// TestScenarios plays each file in testdata/scenarios. A line that starts with
// "> " is a command, and the indented lines after it are what it must print.
//
//	start MEMBERS T, reshare MEMBERS T   begin a ceremony
//	send MEMBERS                         each sends what an honest member would
//	cheat DEALER VICTIMS                 a deal with bad shares for the victims
//	hold MEMBER, release MEMBER          make a message now, deliver it later
//	outcome                              who dealt, and who holds a share
func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("../testdata/scenarios/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenarios", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got := play(t, string(want))
			if *update {
				err = os.WriteFile(path, []byte(got), 0o644)
			} else if got != string(want) {
				err = fmt.Errorf("the scenario now runs as follows (-update accepts it):\n%s", got)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

type scenario struct {
	*stage
	held map[uint32]*Message
	out  strings.Builder
}

func play(t *testing.T, text string) string {
	s := &scenario{stage: &stage{t: t}, held: map[uint32]*Message{}}
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, "  ") {
			s.out.WriteString(line)
		}
		if command, ok := strings.CutPrefix(line, "> "); ok {
			fields := strings.Fields(command)
			var args [][]uint32
			for _, field := range fields[1:] {
				args = append(args, s.parseIDs(field))
			}
			s.run(fields[0], args)
			s.reload()
		}
	}
	return s.out.String()
}

func (s *scenario) print(format string, args ...any) { fmt.Fprintf(&s.out, "  "+format+"\n", args...) }

func (s *scenario) run(verb string, args [][]uint32) {
	switch verb {
	case "start":
		s.stage = start(s.t, configFor(args[0], int(args[1][0])))
	case "reshare":
		s.stage = s.reshare(args[0], int(args[1][0]))
	case "send":
		for _, member := range args[0] {
			s.deliver(member, s.next(member))
		}
	case "cheat":
		s.deliver(args[0][0], s.badDeal(args[0][0], args[1]...))
	case "hold":
		s.held[args[0][0]] = s.next(args[0][0])
	case "release":
		s.deliver(args[0][0], s.held[args[0][0]])
	case "outcome":
		s.outcome()
	default:
		s.t.Fatalf("unknown command %q", verb)
	}
	s.print("%v", s.Round())
}

func (s *scenario) deliver(member uint32, m *Message) {
	if m == nil {
		s.print("member %d has nothing to send", member)
	} else if err := s.add(m); errors.Is(err, dkg.ErrStale) {
		s.print("stale: %v", strings.TrimSuffix(err.Error(), ": "+dkg.ErrStale.Error()))
	} else if err != nil {
		s.print("refused: %v", err)
	}
}

func (s *scenario) outcome() {
	s.print("dealt: %v", s.Dealt())
	if s.Key() == nil {
		return
	}
	if previous := s.config().Previous; previous != nil {
		s.print("same collective key: %v", previous.Collective() == s.Key().Collective())
	}
	shares := s.shares()
	holders, t := slices.Sorted(maps.Keys(shares)), s.Key().Threshold()
	s.print("shares: %v; the last %d hold the key: %v; the last %d: %v",
		holders, t, holdKey(shares, holders[len(holders)-t:]), t-1, holdKey(shares, holders[len(holders)-t+1:]))
}

// parseIDs reads lists such as 0-3,7.
func (s *scenario) parseIDs(list string) (ids []uint32) {
	for span := range strings.SplitSeq(list, ",") {
		ends := strings.Split(span, "-")
		first, err1 := strconv.ParseUint(ends[0], 10, 32)
		last, err2 := strconv.ParseUint(ends[len(ends)-1], 10, 32)
		s.must(errors.Join(err1, err2))
		for id := first; id <= last; id++ {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}
