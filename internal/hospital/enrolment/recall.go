package enrolment

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A node finds a withdrawal only at its next look, and reports that are queued on its line go on leaving until then.
// So a command asks for a recall with a file in the data folder. The node renames that before it reads the settings, and removes it
// once all that they rule out has been stopped or has reached a quorum. Neither step is synced, since a node that starts has nothing to call back.
const (
	recallAsked = "recall"
	recallBegun = "recall.begun"
)

// awaitRecall returns once no node on this folder can send a report that the settings now rule out.
func awaitRecall(ctx context.Context, data string) error {
	if !durable.IsLocked(data) {
		return nil
	}
	if err := os.WriteFile(filepath.Join(data, recallAsked), nil, 0o600); err != nil {
		return err
	}
	for (durable.MayExist(filepath.Join(data, recallAsked)) || durable.MayExist(filepath.Join(data, recallBegun))) && durable.IsLocked(data) {
		if !wait.For(ctx, lookEvery/10) {
			return errors.New("one is still on its way, or the node gave no answer")
		}
	}
	return nil
}

// AnswerRecalls runs until ctx ends. Whoever takes a channel from recalls must close it, once no report can leave that the seats then rule out.
func (k *Keeper) AnswerRecalls(ctx context.Context, recalls chan<- chan struct{}) {
	asked, begun := filepath.Join(k.registrar.site.Data, recallAsked), filepath.Join(k.registrar.site.Data, recallBegun)
	_ = os.Remove(begun) // which a node that died may have left, and a command may be waiting for
	var (
		rereader settings.Rereader
		last     *settings.Config
	)
	for wait.For(ctx, wait.ToTick(commandsEvery)) {
		// An idle node must keep a report = false too. A file that is half saved is no reason to give up its seats.
		if now, err := rereader.Read(k.configPath); err == nil && now != last && slices.ContainsFunc(now.Challenges, func(c settings.Challenge) bool { return c.Report != nil }) {
			last = now
			k.ConfirmConsent()
		}
		if os.Rename(asked, begun) != nil {
			continue
		}
		k.ConfirmConsent()
		done := make(chan struct{})
		if !wait.Send(ctx, recalls, done) {
			return
		}
		if wait.On(ctx, done) {
			_ = os.Remove(begun) // the command otherwise says that it has had no answer
		}
	}
}
