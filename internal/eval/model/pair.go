package model

import (
	"cmp"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
)

// CheckPair is [Check] for the file of two models. A hospital runs one after the other, so together they must keep to the limits of one.
func CheckPair(file []byte, task Task) (padding, _ error) {
	if limit := cmp.Or(task.MaxBytes, DefaultMaxBytes); len(file) > limit {
		return nil, fmt.Errorf("the two models have %d bytes together, and the limit is %d", len(file), limit)
	}
	var cost uint64
	for place, own := range pairfile.Split(file) {
		m, _, err := check(own, task)
		if err != nil {
			return nil, pairfile.Blame(place, 2, err)
		}
		cost, padding = cost+m.Cost, cmp.Or(padding, m.CheckPadding())
	}
	if limit := cmp.Or(task.MaxCost, DefaultMaxCost); cost > limit {
		return nil, fmt.Errorf("the two models together would cost %d to run on each record, and the limit is %d", cost, limit)
	}
	return padding, nil
}
