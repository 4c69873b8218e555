// Package circuit describes what must hold for one record: quadratic constraints
// that tie its features to its outcomes.
//
// A circuit has two kinds of wire. A number is committed bit by bit, so it is
// known to lie in its range. A sum is a linear form of earlier wires, which is not
// committed and costs only its terms. Wire 0 is the number [One], and the next
// wires are the numbers that hold the features.
//
// A prover pays about as much for one bit as for ten terms of a sum. Terms of a
// constraint's linear part cost it almost nothing. Gates whose second side is the
// same wire are merged, and each different second side costs as much as ten bits.
//
// Constraints hold modulo ℓ. It is for the circuit's author to keep every
// constraint below 2^252 in size for all values of the numbers, so that it holds
// for the integers. An honest prover also needs the value of each side of a gate,
// and of each outcome, to fit an int64.
package circuit

import (
	"math/bits"
	"slices"
)

// The limits of a circuit that can be proved.
const MaxBits, MaxTerms = 1 << 22, 1 << 23

// Wire is an index into a record's values.
type Wire int32

// One is 1 in every record.
const One Wire = 0

// Feature returns the wire that holds feature f less its minimum.
func Feature(f int) Wire { return Wire(1 + f) }

// Term is a multiple of a wire.
type Term struct {
	Wire        Wire
	Coefficient int64
}

// Form is a sum of terms.
type Form []Term

// Gate is the product of two wires.
type Gate struct{ A, B Wire }

// Product is a multiple of a gate, which it names by index.
type Product struct {
	Gate        int
	Coefficient int64
}

// Sum is a form plus products. The zero value is 0.
type Sum struct {
	Linear   Form
	Products []Product
}

// Definition says what a wire holds. If Most is above 0, it is a number from 0 to
// Most. Otherwise it is the value of Form, which names only earlier wires.
type Definition struct {
	Most int64
	Form Form
}

// Width returns how many bits are committed for the wire.
func (d *Definition) Width() int { return bits.Len64(uint64(d.Most)) }

// Circuit is a list of wires and of constraints on them.
type Circuit struct {
	Features    int
	Wires       []Definition
	Bits        int // the sum of the wires' widths
	Gates       []Gate
	Constraints []Sum // each comes to 0, with its part of the filters
	Filters     []Filter
	Operands    []Operand

	Outcomes []Outcome // one for each table
}

// Outcome is a wire that holds a record's outcome, from 0 to Values − 1. The constraints
// must leave it only one value for given features.
type Outcome struct {
	Wire   Wire
	Values int
}

// New returns a circuit that has only [One] and the features. Each span is a
// feature's maximum less its minimum.
func New(spans []int64) *Circuit {
	c := &Circuit{Features: len(spans)}
	c.UpTo(1)
	for _, span := range spans {
		c.UpTo(span)
	}
	return c
}

// UpTo adds a number that takes exactly the values 0 to most, which is below 2^62.
func (c *Circuit) UpTo(most int64) Wire { return c.add(Definition{Most: most}) }

// Number adds a number of 0 to 62 bits.
func (c *Circuit) Number(width int) Wire { return c.UpTo(1<<width - 1) }

func (c *Circuit) add(d Definition) Wire {
	c.Wires, c.Bits = append(c.Wires, d), c.Bits+d.Width()
	return Wire(len(c.Wires) - 1)
}

// Define returns a wire that holds s, which must have no products. It adds one
// unless s is a single wire already. Use it for a sum that is needed many times.
func (c *Circuit) Define(s Sum) Wire {
	if len(s.Products) > 0 {
		panic("circuit: a wire cannot hold a product")
	}
	if len(s.Linear) == 1 && s.Linear[0].Coefficient == 1 {
		return s.Linear[0].Wire
	}
	return c.add(Definition{Form: slices.Clip(s.Linear)})
}

// Choice adds n bits, of which exactly one is 1.
func (c *Circuit) Choice(n int) []Wire {
	wires := make([]Wire, n)
	for i := range wires {
		wires[i] = c.Number(1)
	}
	c.Require(Total(wires...).Plus(-1, One))
	return wires
}

// Multiply adds a gate for two sums that have no products, and returns its output.
// If many gates share a side, make that side b.
func (c *Circuit) Multiply(a, b Sum) Sum {
	c.Gates = append(c.Gates, Gate{c.Define(a), c.Define(b)})
	return Sum{Products: []Product{{len(c.Gates) - 1, 1}}}
}

// Require adds the constraint that s is 0.
func (c *Circuit) Require(s Sum) { c.Constraints = append(c.Constraints, s) }

// Terms returns how many coefficients the circuit has. A verifier's time for each
// proof grows with that and with Bits.
func (c *Circuit) Terms() (n int) {
	for i := range c.Wires {
		n += len(c.Wires[i].Form)
	}
	for _, s := range c.Constraints {
		n += len(s.Linear) + len(s.Products)
	}
	return n + c.FilterTerms()
}

// Total returns the sum of the wires.
func Total(wires ...Wire) (s Sum) {
	for _, w := range wires {
		s = s.Plus(1, w)
	}
	return s
}

// Plus returns s + k·w. Like append, it may use the memory of s.
func (s Sum) Plus(k int64, w Wire) Sum { return *s.Add(k, w) }

// Add is [Sum.Plus] in place, which is several times as quick in a forest's long loops.
func (s *Sum) Add(k int64, w Wire) *Sum {
	if k != 0 {
		s.Linear = append(s.Linear, Term{w, k})
	}
	return s
}

// PlusSum returns s + k·t. Like append, it may use the memory of s. The new
// coefficients must fit an int64.
func (s Sum) PlusSum(k int64, t Sum) Sum {
	for _, term := range t.Linear {
		s = s.Plus(k*term.Coefficient, term.Wire)
	}
	for _, p := range t.Products {
		if k != 0 {
			s.Products = append(s.Products, Product{p.Gate, k * p.Coefficient})
		}
	}
	return s
}
