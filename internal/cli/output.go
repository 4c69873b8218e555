package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"
)

const (
	TimeFormat = "2006-01-02 15:04:05 MST"
	LineWidth  = 100
)

// Print writes a command's result: the value with --json, and otherwise whatever text writes.
// Tabs in the text line up as columns.
func (a *App) Print(value any, text func(w io.Writer)) error {
	a.keep()
	a.Printed = true
	if a.JSON {
		encoder := json.NewEncoder(a.Stdout)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	w := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', 0)
	text(w)
	return w.Flush()
}

// Note writes a line that is no part of the result.
func (a *App) Note(format string, args ...any) { fmt.Fprintf(a.Stderr, format+"\n", args...) }

// Confirm is [App.Note] for something that the ledger has been seen to hold.
func (a *App) Confirm(format string, args ...any) {
	a.keep()
	a.Note(format, args...)
}

// keep puts what the command has seen of the ledger on disk, before the user is told of it.
// The command may be killed at any time after that, and the next must still notice a fork that loses it.
func (a *App) keep() {
	if a.keepSeen != nil {
		a.keepSeen()
	}
}

// plainText keeps other people's text, such as a member's error, from taking over a terminal.
// It writes an unsafe character as \uXXXX, which inside a JSON string still means the same.
type plainText struct {
	io.Writer
	mu    sync.Mutex
	begun []byte // the first bytes of a letter, with which the last write ended; mu guards it
}

func (p *plainText) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	safe, rest := make([]byte, 0, len(text)), slices.Concat(p.begun, text)
	for utf8.FullRune(rest) {
		r, size := utf8.DecodeRune(rest)
		rest = rest[size:]
		if r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			safe = fmt.Appendf(safe, `\u%04x`, r)
		} else {
			safe = utf8.AppendRune(safe, r)
		}
	}
	p.begun = rest
	if _, err := p.Writer.Write(safe); err != nil {
		return 0, err
	}
	return len(text), nil
}

// Wrap writes text in lines of a readable width, the first behind lead and the rest below it.
func Wrap(w io.Writer, lead, text string) {
	line := lead
	for i, word := range strings.Fields(text) {
		if i > 0 && len(line)+1+len(word) > LineWidth {
			fmt.Fprintln(w, line)
			line = strings.Repeat(" ", len(lead))
		} else if i > 0 {
			line += " "
		}
		line += word
	}
	fmt.Fprintln(w, line)
}

// Few lists the start of a long list.
func Few(names []string) string {
	const most = 8
	switch {
	case len(names) == 0:
		return "none"
	case len(names) <= most:
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}

// OrEmpty makes JSON show an empty list as [] and not as null.
func OrEmpty[T any](list []T) []T { return append([]T{}, list...) }
