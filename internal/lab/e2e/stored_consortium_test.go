package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/golden"
)

// TestAStoredConsortiumCarriesOn starts today's programs on the stopped consortium of each released version,
// by the command line alone. The README beside each says what it holds.
func TestAStoredConsortiumCarriesOn(t *testing.T) { carryOn(t, (*storedConsortium).asOriginals) }

// Every data folder is a copy, so "tallyboard up" has to recover the ledger first.
func TestACopyOfAStoredConsortiumCarriesOn(t *testing.T) { carryOn(t, func(*storedConsortium) {}) }

func carryOn(t *testing.T, prepare func(*storedConsortium)) {
	if testing.Short() {
		t.Skip("it runs a whole consortium")
	}
	t.Parallel()
	folders, _ := filepath.Glob("../golden/testdata/consortium-v*")
	if len(folders) == 0 {
		t.Fatal("there is no stored consortium")
	}
	for _, folder := range folders {
		t.Run(filepath.Base(folder), func(t *testing.T) {
			takeRoom(t)
			s := unpackConsortium(t, folder)
			prepare(s)
			s.holdTo(s.Offline)
			s.up()
			for _, pin := range s.Pending {
				s.scoreNear(pin)
			}
			s.holdTo(s.Online)
			for _, pin := range s.New {
				s.scoreNear(pin)
			}
			said, err := s.try(asStoredTeam + "submit models/linear.onnx --key teams/team-4.key")
			if err == nil || !strings.Contains(said, "approval") {
				t.Errorf("a team that is not on hospital-01's list was told:\n%s", said)
			}
			s.holdTo([]pinnedCommand{{`audit $(find models -name '*.onnx' -o -name '*.model' | sed 's/^/--model /')`, []byte(`{"passed": true}`)}})
		})
	}
}

// asStoredTeam begins a command that has the stored profile, and the stored memory of the ledger.
const asStoredTeam = "cd consortium; TALLYBOARD_PROFILES=home/profiles.toml TALLYBOARD_STATE=home/state tallyboard "

// storedConsortium is an unpacked consortium, with its pins.json.
type storedConsortium struct {
	*party
	Offline, Online []pinnedCommand
	// These were run after the folder had been stored.
	Pending, New []pinnedCommand

	scoredSince []any // the numbers of tallies that no pinned board has
}

// pinnedCommand is a command, and what the version that made the consortium printed for it.
type pinnedCommand struct {
	Command string
	Printed json.RawMessage
}

func unpackConsortium(t *testing.T, folder string) *storedConsortium {
	s := &storedConsortium{party: readGuides(t).parties("user")[0]}
	parts, _ := filepath.Glob(filepath.Join(folder, "consortium.tar.zst.*"))
	var packed bytes.Buffer
	for _, path := range parts {
		part, err := os.ReadFile(path)
		ok(t, err)
		packed.Write(part)
	}
	archive, err := zstd.NewReader(&packed)
	ok(t, err)
	defer archive.Close()
	tar := s.command("tar -x --no-same-owner")
	tar.Stdin = archive
	runtime.LockOSThread() // as in start
	defer runtime.UnlockOSThread()
	if said, err := tar.CombinedOutput(); err != nil {
		t.Fatalf("unpacking %s: %v\n%s", folder, err, said)
	}
	pins, err := os.ReadFile(filepath.Join(s.dir, "pins.json"))
	ok(t, err)
	ok(t, json.Unmarshal(pins, s))
	if len(s.Offline) == 0 || len(s.Online) == 0 || len(s.Pending) == 0 || len(s.New) == 0 {
		t.Fatal("pins.json lacks a list of commands")
	}
	return s
}

// asOriginals stamps the data folders as version 1 does, so that this is an upgrade in place, and no restore from backups.
func (s *storedConsortium) asOriginals() {
	s.shell(`for stamp in consortium/*/*/data/original; do
		if [ "$(stat -c %W $stamp)" = 0 ]; then format='inode %i'; else format='born %.9W'; fi
		stat -c "$format" $stamp >$stamp
	done`)
}

func (s *storedConsortium) up() {
	ok(s.t, s.start("tallyboard up --dir consortium >up.json"))
	for printed := []byte(nil); !json.Valid(printed); s.pause() {
		if wait.Closed(s.node.done) {
			s.t.Fatal("tallyboard up has stopped")
		}
		printed, _ = os.ReadFile(filepath.Join(s.dir, "up.json"))
	}
}

// ask types a command that must succeed, and decodes what it prints.
func (s *storedConsortium) ask(command string, into any) {
	s.t.Helper()
	s.shell(asStoredTeam + command + " --json >../printed.json")
	printed, err := os.ReadFile(filepath.Join(s.dir, "printed.json"))
	ok(s.t, err)
	ok(s.t, json.Unmarshal(printed, into))
}

// holdTo requires each command to print every pinned key, with exactly its pinned value.
func (s *storedConsortium) holdTo(pins []pinnedCommand) {
	s.t.Helper()
	for _, pin := range pins {
		var want, got any
		ok(s.t, json.Unmarshal(pin.Printed, &want))
		if strings.HasPrefix(pin.Command, "verify ") && strings.Contains(pin.Command, "-short.receipt") {
			pin.Command += " --allow-short" // which version 1 did not need
		}
		s.ask(pin.Command, &got)
		if found := s.changes(want, got); len(found) > 0 {
			s.t.Errorf("tallyboard %s has %d changes, such as:\n%s", pin.Command, len(found), strings.Join(found[:min(len(found), 5)], "\n"))
		}
	}
}

// changes lists where got departs from want. An object may have more keys, and a board the scores that were pending.
// Those are of weak models, so they move no other's rank.
func (s *storedConsortium) changes(want, got any) []string {
	return golden.Changes("", want, got, func(item any) bool {
		score, _ := item.(map[string]any)
		return slices.Contains(s.scoredSince, score["tally"])
	})
}

// scoreNear requires a proved and ranked score over the same records as the pinned one, with nearly its figures.
// They need not be equal, since noise is fresh, and a later version may choose other bins or another integer model.
func (s *storedConsortium) scoreNear(pin pinnedCommand) {
	s.t.Helper()
	var want, got struct {
		InferenceChecked bool `json:"inference_checked"`
		Score            struct {
			Tally, Records float64
			Challenge      string
			Metrics        map[string]any
			Privacy        struct {
				Kind        string
				BudgetSpent float64 `json:"budget_spent"`
			}
		}
	}
	ok(s.t, json.Unmarshal(pin.Printed, &want))
	if strings.HasPrefix(pin.Command, "submit models/every-target") {
		pin.Command += " --force" // an old skl2onnx wrote its trees, which a first submission is now stopped for
	}
	s.ask(pin.Command, &got)
	s.scoredSince = append(s.scoredSince, got.Score.Tally)
	if !got.InferenceChecked || got.Score.Records != want.Score.Records || got.Score.Privacy.Kind != want.Score.Privacy.Kind {
		s.t.Errorf("tallyboard %s gave %+v, want %+v", pin.Command, got, want)
	}
	// Pending scores can be charged in either order, but a new one comes after them all.
	if spent, least := got.Score.Privacy.BudgetSpent, 0.99*want.Score.Privacy.BudgetSpent; strings.HasPrefix(pin.Command, "submit") && spent < least {
		s.t.Errorf("tallyboard %s says that %v of the privacy budget is spent, want at least %v", pin.Command, spent, least)
	}
	share := map[string]float64{"exact": 0.01, "noisy": 0.06}[want.Score.Privacy.Kind]
	for _, name := range []string{"auroc", "accuracy", "c_index", "mae"} {
		if leftOut, _ := got.Score.Metrics["left_out"].(map[string]any); name == "mae" && strings.Contains(fmt.Sprint(leftOut[name]), "grid is too coarse") {
			continue // version 1 showed an error that its grid made too low
		}
		was, _ := want.Score.Metrics[name].(float64)
		if is, _ := got.Score.Metrics[name].(float64); was != 0 && math.Abs(is-was) > share*was {
			s.t.Errorf("tallyboard %s gave the %s %v, want about %v", pin.Command, name, got.Score.Metrics[name], was)
		}
	}

	var board struct {
		Groups []struct {
			Scores []struct{ Tally, Rank float64 }
		}
	}
	s.ask("leaderboard --challenge "+got.Score.Challenge, &board)
	for _, group := range board.Groups {
		for _, score := range group.Scores {
			if score.Tally == got.Score.Tally && score.Rank > 0 {
				return
			}
		}
	}
	s.t.Errorf("score %v has no rank on the board %+v", got.Score.Tally, board)
}
