package cohort

import (
	"slices"
	"testing"
)

func TestChooseOnce(t *testing.T) {
	rule := Rule{K: 3, Records: []uint64{90, 10, 10, 10, 10}}
	for _, c := range []struct{ reported, want []int }{
		{[]int{0, 1, 2, 3, 4}, []int{0, 1, 2, 3, 4}},
		{[]int{1, 2, 4}, []int{1, 2, 4}},
		{[]int{0, 1, 2, 3}, []int{1, 2, 3}}, // the first would hold 82% of what another leaves
		{[]int{0, 1, 2}, nil},
		{[]int{1, 2}, nil},
	} {
		if got := rule.ChooseOnce(c.reported); !slices.Equal(got, c.want) {
			t.Errorf("%v: got %v, want %v", c.reported, got, c.want)
		}
	}
}
