package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
)

// CodeText returns the code that some arguments hold, or for a lone -, the standard input.
func CodeText(ctx context.Context, args []string) string {
	if text := strings.Join(args, " "); text != "-" {
		return text
	}
	return ReadInput(ctx, 0)
}

// ReadInput returns the standard input up to a byte or its end, and nothing after Ctrl-C.
func ReadInput(ctx context.Context, end byte) string {
	read := make(chan string, 1)
	go func() {
		text, _ := bufio.NewReader(io.LimitReader(os.Stdin, invitation.MaxTextBytes+1)).ReadString(end) // the caller checks what came
		read <- text
	}()
	select {
	case text := <-read:
		return text
	case <-ctx.Done():
		return ""
	}
}

// PrintAsked says where the request of a hospital or a challenge stands, and what comes next. files are the names and the paths of those that were saved.
func (a *App) PrintAsked(kind, name string, trust *identity.Trust, asked *client.Asked, next string, files ...[2]string) error {
	result := struct {
		Kind string `json:"kind"`
		Name string `json:"name"`
		*client.Asked
		Consortium            string            `json:"consortium"`
		ConsortiumFingerprint string            `json:"consortium_fingerprint"`
		Files                 map[string]string `json:"files"`
	}{kind, name, asked, trust.Genesis.Name, identity.Fingerprint(trust.ID), map[string]string{}}
	for _, file := range files {
		result.Files[file[0]] = file[1]
	}
	state := "admitted"
	defer a.Note("%s", next)
	if !asked.Admitted {
		state = fmt.Sprintf("waiting at %d of the %d members, of whom %d must approve", len(asked.Reached), len(asked.Reached)+len(asked.Missed), asked.Needed)
		defer a.Note("By another channel than the code came, tell the members this fingerprint, and confirm the consortium's with them.")
	}
	if len(asked.Missed) > 0 {
		a.Note("warning: the request did not reach %s; to try again, run the same command.", Few(asked.Missed))
	}
	return a.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s\t%s\nfingerprint\t%s\nrequest\t%s\nconsortium\t%s (%s)\n", kind, name, asked.Fingerprint, state, result.Consortium, result.ConsortiumFingerprint)
		for _, file := range files {
			fmt.Fprintf(w, "%s\t%s\n", file[0], file[1])
		}
	})
}
