package web

import (
	"bytes"
	"encoding/hex"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/tallyboard/tallyboard/internal/board"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/score"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// standings is a challenge's board, ranked once for all visitors. A new score makes a new one.
type standings struct {
	*board.Board
	cohorts   []*cohort
	seats     int
	csv, json func() (*response, error)
}

// cohort is a group of a board.
type cohort struct {
	board.Group
	ID      string   // lasts as other cohorts come, so that a link does
	Without []string // the enrolled hospitals that it leaves out
	best    []board.Ranked
}

// standingsOf reads only the rows that are new since the last call.
func (s *Site) standingsOf(v *ledger.View, c *summary) (*standings, error) {
	var scores []*score.Score
	name := ledger.BoardName(c.Name, c.Final)
	// A latecomer changes the coverage of every score.
	if known := s.boards[name]; known != nil && known.seats == len(c.panel.Seats) {
		if scores = known.Scores; uint64(len(scores)) == c.Scores {
			return known, nil
		}
	}
	for n := uint64(len(scores)); n < c.Scores; n++ {
		encoded, err := v.EncodedRow(name, n)
		if err != nil {
			return nil, err
		}
		row, err := wire.Decode[wire.Row](encoded)
		if err != nil {
			return nil, err
		}
		next, err := score.Of(c.ChallengeSpec, c.panel, row)
		if err != nil {
			return nil, err
		}
		// Most scores have the same hospitals as the one before, and the names would be much of their memory.
		if n > 0 && slices.Equal(next.Hospitals, scores[n-1].Hospitals) {
			next.Hospitals = scores[n-1].Hospitals
		}
		scores = append(scores, next)
	}
	b := &standings{Board: board.New(c.ChallengeSpec, scores), seats: len(c.panel.Seats)}
	b.Final, b.Height = c.Final, v.At().Height
	file := strings.ReplaceAll(name, "/", "-")
	b.csv, b.json = export(file+".csv", "text/csv", b.WriteCSV), export(file+".json", "application/json", b.WriteJSON)
	for _, group := range b.Groups {
		b.cohorts = append(b.cohorts, cohortOf(group, c.Hospitals))
	}
	s.boards[name] = b
	return b, nil
}

func export(name, mediaType string, write func(io.Writer) error) func() (*response, error) {
	return sync.OnceValues(func() (*response, error) {
		var content bytes.Buffer
		err := write(&content)
		return text(mediaType, content.Bytes()).savedAs(name), err
	})
}

func cohortOf(group board.Group, enrolled []string) *cohort {
	return &cohort{Group: group, ID: cohortID(group.Hospitals), Without: without(enrolled, group.Hospitals), best: bestOfEachTeam(group.Scores)}
}

func cohortID(hospitals []string) string {
	return hex.EncodeToString(wire.Hash([]byte(strings.Join(hospitals, " ")))[:6])
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(some, name) })
}

// bestOfEachTeam ranks teams, so that one which sends many models takes one place.
func bestOfEachTeam(scores []board.Ranked) (best []board.Ranked) {
	seen, amongAll, place := map[string]bool{}, 0, 0
	for _, s := range scores {
		if seen[s.Team] {
			continue
		}
		if seen[s.Team] = true; s.Rank != amongAll {
			amongAll, place = s.Rank, len(best)+1
		}
		s.Rank = place
		best = append(best, s)
	}
	return best
}
