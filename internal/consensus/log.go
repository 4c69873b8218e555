package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
	// After a panic, CometBFT stops voting and leaves the process up. This line is its only sign.
	if strings.HasPrefix(msg, "CONSENSUS FAILURE") {
		defer l.fail(errors.New("consensus has stopped: " + fmt.Sprint(args[:min(len(args), 2)]...)))
	}
	// A member that is catching up is asked for a vote at each old height.
	if slices.ContainsFunc(args, func(arg any) bool { err, _ := arg.(error); return errors.Is(err, errSpent) }) {
		l.to.Debug(msg, args...)
		return
	}
	l.to.Warn(msg, args...)
}

func (l logger) With(args ...any) log.Logger { return logger{l.to.With(args...), l.fail} }
