package circuit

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
func (c *Circuit) FilterTerms() (n int) {
	for _, f := range c.Filters {
		n += (len(f.Rows) + len(f.Windows)) * len(f.Rows[0])
	}
	return n
}

// writtenOut returns the constraints, with the filters' terms in them.
func (c *Circuit) writtenOut() []Sum {
	sums := make([]Sum, len(c.Constraints))
	for n, s := range c.Constraints {
		sums[n] = Sum{}.PlusSum(1, s)
	}
	for _, f := range c.Filters {
		for _, window := range f.Windows {
			for j, row := range f.Rows {
				s := &sums[window.First+j*f.Step]
				for i, v := range window.Operands {
					if o := c.Operands[v]; o.IsGate {
						s.Products = append(s.Products, Product{int(o.Number), row[i]})
					} else {
						*s = s.Plus(row[i], Wire(o.Number))
					}
				}
			}
		}
	}
	return sums
}
