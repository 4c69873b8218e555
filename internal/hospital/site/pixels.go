package site

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/jpeg"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/textfile"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// pixelsFolder, in the data folder, has the answer of [Site.KeepsFirstPixels] for each panel.
const pixelsFolder = "first-pixels"

// MayHaveFirstPixels reports whether version 1 could have scored a set of large images on these terms, in this consortium.
func (s *Site) MayHaveFirstPixels(spec *wire.ChallengeSpec) bool {
	return form.HasLargeRecords(spec) && !form.HasBundles(spec) && !spec.LongPages && s.Trust.Genesis.Rules <= 1
}

// KeepsFirstPixels reports whether the hospital's large JPEG images on a panel must keep the pixels that version 1 gave them. Their commitment is to the files,
// and so cannot say. The ledger is asked only until a node has kept its answer with [Site.KeepPixels], since later scores can change that.
func (s *Site) KeepsFirstPixels(ctx context.Context, panel string, spec *wire.ChallengeSpec, recordsPath string) (bool, error) {
	if !s.MayHaveFirstPixels(spec) {
		return false, nil
	}
	if first, isKept := s.KeptPixels(panel); isKept {
		return first, nil
	}
	path := filepath.Join(s.Data, pixelsFolder, panel)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return mayHaveServedVersion1(panel,
			func(query *wire.Query) (*ledger.View, error) { return s.Read(ctx, query) },
			func() ([]uint64, error) { return s.scoresWithFirstFigures(ctx, panel) })
	}
	if !slices.ContainsFunc(records.Files(recordsPath), isJPEG) {
		return false, nil
	}
	return false, fmt.Errorf("this data folder does not know which decoder gave the pixels of the JPEG files in %s to their earlier scores; restore %s from a backup, "+
		"or write true in it if a program of version 1 scored them or the hospital upgraded from one with a score pending, and otherwise false", recordsPath, path)
}

func isJPEG(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false // the set then cannot be read
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, int64(len(jpeg.Signature))))
	return string(start) == jpeg.Signature
}

// DoubtPixels is for a panel that the hospital has reported on from another folder, which may have had another answer than the ledger gives now.
// Unless this folder has one, that must then come from the ledger's memo, or from the operator.
func (s *Site) DoubtPixels(panel string) error {
	if _, isKept := s.KeptPixels(panel); isKept {
		return nil
	}
	return s.writePixels(panel, "unknown")
}

// KeptPixels returns the answer that the data folder has for a panel, if it has one.
func (s *Site) KeptPixels(panel string) (first, isKept bool) {
	text, _ := textfile.Read(filepath.Join(s.Data, pixelsFolder, panel))
	first, err := strconv.ParseBool(strings.TrimSpace(string(text)))
	return first, err == nil
}

// KeepPixels gives the data folder an answer, in place of any of its own. That must precede the set's first run.
func (s *Site) KeepPixels(panel string, first bool) error {
	if kept, isKept := s.KeptPixels(panel); isKept && kept == first {
		return nil
	}
	return s.writePixels(panel, strconv.FormatBool(first))
}

func (s *Site) writePixels(panel, text string) error {
	return durable.WritePrivate(filepath.Join(s.Data, pixelsFolder, panel), []byte(text))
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
