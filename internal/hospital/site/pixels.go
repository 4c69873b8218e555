package site

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// pixelsFolder, in the data folder, has the answer of [Site.KeepsFirstPixels] for each panel.
const pixelsFolder = "first-pixels"

// MayBeOfVersion1Images reports whether version 1 could have admitted these terms, for large images.
func MayBeOfVersion1Images(spec *wire.ChallengeSpec) bool {
	return form.HasLargeRecords(spec) && !form.HasBundles(spec) && !spec.LongPages
}

// KeepsFirstPixels reports whether the hospital's large JPEG images on a panel must keep the pixels that version 1 gave them.
// Their commitment is to the files, and so cannot say. The ledger is asked once, and its answer is kept, so that no later score changes it.
func (s *Site) KeepsFirstPixels(ctx context.Context, panel string, spec *wire.ChallengeSpec) (bool, error) {
	if !MayBeOfVersion1Images(spec) {
		return false, nil
	}
	return decideOnce(filepath.Join(s.Data, pixelsFolder, panel), func() (bool, error) {
		return mayHaveServedVersion1(panel,
			func(query *wire.Query) (*ledger.View, error) { return s.Read(ctx, query) },
			func() ([]uint64, error) { return s.scoresWithFirstFigures(ctx, panel) })
	})
}

// KeptPixels returns the answer that the data folder has for a panel, if it has one.
func (s *Site) KeptPixels(panel string) (first, isKept bool) {
	first, isKept, _ = readAnswer(filepath.Join(s.Data, pixelsFolder, panel)) // KeepsFirstPixels says what is wrong
	return first, isKept
}

// KeepPixels gives the data folder an earlier one's answer, in place of any of its own.
func (s *Site) KeepPixels(panel string, first bool) error {
	if kept, isKept := s.KeptPixels(panel); isKept && kept == first {
		return nil
	}
	return writeAnswer(filepath.Join(s.Data, pixelsFolder, panel), first)
}

// readAnswer takes a damaged file for none.
func readAnswer(path string) (answer, isKept bool, _ error) {
	kept, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, false, err
	}
	answer, err = strconv.ParseBool(string(kept))
	return answer, err == nil, nil
}

func writeAnswer(path string, answer bool) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, fmt.Append(nil, answer), 0o600)
}

// decideOnce returns the answer that a file has, or else a new one. That is on disk before anybody acts on it.
func decideOnce(path string, decide func() (bool, error)) (bool, error) {
	if answer, isKept, err := readAnswer(path); isKept || err != nil {
		return answer, err
	}
	answer, err := decide()
	if err != nil {
		return false, err
	}
	return answer, writeAnswer(path, answer)
}

// mayHaveServedVersion1 reports whether a tally on the panel that began under version 1 of the rules is pending, or is among some published ones.
// A submission's figures say when it began. A second score and a finalist keep those of their submission, so their format says it.
func mayHaveServedVersion1(panel string, read func(*wire.Query) (*ledger.View, error), published func() ([]uint64, error)) (bool, error) {
	view, err := read(&wire.Query{About: &wire.Query_Consortium{Consortium: &wire.Empty{}}})
	if err != nil {
		return false, err
	}
	agenda, err := view.Agenda()
	if err != nil {
		return false, err
	}
	numbers, err := published() // after the agenda, so that a tally which is published meanwhile is in one of them
	if err != nil {
		return false, err
	}
	for _, number := range slices.Sorted(slices.Values(slices.Concat(numbers, agenda.Collecting, agenda.Decrypting))) {
		view, err := read(&wire.Query{About: &wire.Query_Tally{Tally: number}})
		if err != nil {
			return false, err
		}
		t, err := view.Tally(number)
		if err != nil || t.Figures > 1 { // then every later one began after version 1 too
			return false, err
		}
		if t.Panel == panel && (t.ReportFormat <= 1 || state.IsFirstScore(t)) {
			return true, nil
		}
	}
	return false, nil
}

// scoresWithFirstFigures returns the tallies of the published scores that cover this hospital and have version 1 of the figures.
func (s *Site) scoresWithFirstFigures(ctx context.Context, panel string) (numbers []uint64, _ error) {
	ctx, cancel := s.Limit(ctx, 3)
	defer cancel()
	name, read := form.ChallengeOf(panel), s.Client.Leaderboard
	if panel == form.FinalPanel(name) {
		read = s.Client.FinalBoard
	}
	board, err := read(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, row := range board.Scores {
		if row.FiguresVersion == 1 && slices.Contains(row.Hospitals, s.Name) {
			numbers = append(numbers, row.Tally)
		}
	}
	return numbers, nil
}
