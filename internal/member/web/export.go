package web

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

type format struct {
	extension, mediaType string
	pieces               func(*board.Board, board.Whole) board.Pieces
}

var (
	asCSV  = format{".csv", "text/csv", (*board.Board).CSV}
	asJSON = format{".json", "application/json", (*board.Board).JSON}
)

// An export holds a compressor, and one score with its text, which take about bytesPerCount for each of its counts.
const packerBytes, bytesPerCount = 1 << 20, 1 << 10

// export gives the file that "tallyboard leaderboard" would. That can have gigabytes, so each score is worked out as it is sent.
func (s *Site) export(f format) func(*visit, *summary) (*response, error) {
	return func(v *visit, c *summary) (*response, error) {
		b, err := s.standingsOf(v.view, c)
		if err != nil {
			return nil, err
		}
		pieces := f.pieces(b.Board, func(ranked *score.Score) (whole *score.Score, err error) {
			err = s.member.Read(func(v *ledger.View) error { // a row never changes, so any later state has it
				whole, err = b.scoreFor(v, c, ranked, score.Of)
				return err
			})
			return whole, err
		})
		name := ledger.BoardName(c.Name, c.Final)
		// It also holds the ranking that it began with, which the site may let go meanwhile.
		memory := packerBytes + bytesPerCount*form.Layout(form.InPhase(c.ChallengeSpec, c.Final)).Published() + board.RowBytes*len(b.Scores)
		return inPieces(f.mediaType, fmt.Sprint(name, f.extension, b.Height), memory, pieces).savedAs(strings.ReplaceAll(name, "/", "-") + f.extension), nil
	}
}

// sendPieces makes each piece in the visitor's turn, and sends it outside of that.
func (s *Site) sendPieces(ctx context.Context, w http.ResponseWriter, visitor string, answer *response) error {
	var (
		ready bytes.Buffer
		out   io.Writer = &ready
		end             = func() error { return nil }
	)
	if answer.gzipped {
		packer, _ := gzip.NewWriterLevel(&ready, gzip.BestSpeed) // fails only for an unknown level
		out, end = packer, packer.Close
	}
	next, stop := iter.Pull2(answer.pieces)
	defer stop()
	for more := true; more; {
		err := s.limits.inTurn(ctx, visitor, func() (err error) {
			var piece []byte
			piece, err, more = next()
			if !more {
				return end()
			}
			out.Write(piece) // to memory
			return err
		})
		if errors.Is(err, errBusy) { // it is too late to turn the visitor away
			wait.For(ctx, refusalDelay)
			err = nil
		}
		// The time is for each piece, or a long file would never arrive. The context is asked afterwards, since an eviction sets a deadline too.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if _, err := ready.WriteTo(s.limits.paced(ctx, w)); err != nil {
			return err
		}
	}
	return nil
}
