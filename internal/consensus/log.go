package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cometbft/cometbft/libs/log"
)

// logger passes CometBFT's log on one level lower: it writes several lines for each block,
// and calls it an error when a peer hangs up.
type logger struct {
	to   *slog.Logger
	fail func(error)
}

func (l logger) Debug(string, ...any)         {}
func (l logger) Info(msg string, args ...any) { l.to.Debug(msg, args...) }
func (l logger) Warn(msg string, args ...any) { l.to.Debug(msg, args...) }

func (l logger) Error(msg string, args ...any) {
	l.to.Warn(msg, args...)
	// After a panic, CometBFT stops voting and leaves the process up. This line is its only sign.
	if strings.HasPrefix(msg, "CONSENSUS FAILURE") {
		l.fail(errors.New("consensus has stopped: " + fmt.Sprint(args[:min(len(args), 2)]...)))
	}
}

func (l logger) With(args ...any) log.Logger { return logger{l.to.With(args...), l.fail} }
