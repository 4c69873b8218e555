package model

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxObstacles bounds the different reasons in one refusal.
const maxObstacles = 20

// An obstacle is a reason to refuse a model, with the first place where it was met.
type obstacle struct {
	kind, place, reason string
	others              int // places of the same kind, with the same reason
}

// obstacles gathers all that is wrong with a model, so that a team need not find each by another try.
type obstacles struct {
	found     []obstacle
	unlisted  int
	unchecked int // nodes of which only the operator was checked, since an obstacle hides their inputs' shapes
}

// add notes an error of the whole model, if it is one.
func (o *obstacles) add(err error) { o.addAt("", "", err) }

func (o *obstacles) addAt(kind, place string, err error) {
	if err == nil {
		return
	}
	reason := err.Error()
	switch i := slices.IndexFunc(o.found, func(old obstacle) bool { return old.kind == kind && old.reason == reason }); {
	case i >= 0:
		o.found[i].others++
	case len(o.found) < maxObstacles:
		o.found = append(o.found, obstacle{kind: kind, place: place, reason: reason})
	default:
		o.unlisted++
	}
}

// refusal returns nil if there are none.
func (o *obstacles) refusal() error {
	var reasons []string
	for _, found := range o.found {
		switch {
		case found.place == "":
			reasons = append(reasons, found.reason)
		case found.others == 0:
			reasons = append(reasons, found.place+": "+found.reason)
		default:
			reasons = append(reasons, fmt.Sprintf("%s, and %d more: %s", found.place, found.others, found.reason))
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	text := reasons[0]
	if len(reasons) > 1 {
		text = fmt.Sprintf("it has %d obstacles.", len(reasons)+o.unlisted)
		for i, reason := range reasons {
			text += fmt.Sprintf(" (%d) %s.", i+1, reason)
		}
	}
	if o.unchecked > 0 {
		text = strings.TrimSuffix(text, ".") + fmt.Sprintf(". Of %d later nodes, only the operators could be checked", o.unchecked)
	}
	return errors.New(strings.TrimSuffix(text, "."))
}
