package circuit

import "github.com/tallyboard/tallyboard/internal/host/lists"

// A Filter stands for many terms of many constraints: for each window, row j on the window's
// operands is a part of constraint First + j·Step. It changes nothing but memory and time.
type Filter struct {
	Rows    [][]int64
	Step    int
	Windows []Window
}

// A Window names one of the circuit's operands for each entry of a row.
type Window struct {
	First    int
	Operands []int32
}

// An Operand is a wire, or if IsGate is set the gate with that number.
type Operand struct {
	Number int32
	IsGate bool
}

// FilterTerms is the part of [Circuit.Terms] that is in filters. Each row and each window counts once.
func (c *Circuit) FilterTerms() int {
	return lists.SumOf(c.Filters, func(f Filter) int { return (len(f.Rows) + len(f.Windows)) * len(f.Rows[0]) })
}
