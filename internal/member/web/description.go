package web

import (
	"regexp"
	"strings"
)

// A block is a paragraph or a list in an organiser's description. Nothing else in that is markup, so it can hold no link and no HTML.
type block struct {
	Paragraph string
	Items     []string
	Start     string // the first number of a list that has them
}

var listItem = regexp.MustCompile(`^(?:[-*•]|(\d{1,3})[.)]) +(.*)`)

// blocks splits a text at its blank lines and its lists. Any other line continues the one before it.
func blocks(text string) (all []*block) {
	var open *block
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		switch item := listItem.FindStringSubmatch(line); {
		case line == "":
			open = nil
		case item != nil && open != nil && open.Items != nil && (item[1] == "") == (open.Start == ""):
			open.Items = append(open.Items, item[2])
		case item != nil:
			open = &block{Items: []string{item[2]}, Start: item[1]}
			all = append(all, open)
		case open == nil:
			open = &block{Paragraph: line}
			all = append(all, open)
		case open.Items != nil:
			open.Items[len(open.Items)-1] += " " + line
		default:
			open.Paragraph += " " + line
		}
	}
	return all
}
