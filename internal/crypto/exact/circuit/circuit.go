// Package circuit describes what must hold for each record: quadratic constraints
// on its wires.
//
// Wire 0 is [One]. The enrolled wires follow: they were committed whole, at
// enrolment. All others are numbers, which each proof commits to bit by bit, so a
// number of width n is known to be from 0 to 2^n − 1.
//
// Constraints hold modulo ℓ. With int64 coefficients and wires below 2^63, a
// constraint of fewer than 2^20 terms and products stays far below ℓ, and so holds
// for the integers. An honest prover also needs each form's value to fit an int64.
package circuit

import "slices"

// Wire is an index into a record's values.
type Wire int

// One is 1 in every record. In the padding after the last, all wires are 0.
const One Wire = 0

// Term is a multiple of a wire.
type Term struct {
	Wire        Wire
	Coefficient int64
}

// Form is a sum of terms.
type Form []Term

// Gate is the product of two forms, which it names by index.
type Gate struct{ A, B int }

// Product is a multiple of a gate, which it names by index.
type Product struct {
	Gate        int
	Coefficient int64
}

// Sum is a form plus products.
type Sum struct {
	Linear   Form
	Products []Product
}

// Circuit is a list of constraints, and the wires that are counted.
type Circuit struct {
	Enrolled int   // wires 1 to Enrolled
	Widths   []int // of the numbers, which are the wires after those
	Bits     int   // the sum of the widths

	// Forms starts with each wire alone, from One to the last that is enrolled.
	Forms       []Form
	Gates       []Gate
	Constraints [][]Product // each adds up to 0

	// A record counts for a row and an outcome as the product of their wires, and
	// for its lane as Correct. An honest prover has only 0 or 1 in these.
	Rows, Outcomes []Wire
	Correct        Wire
}

// New returns a circuit with no numbers and no constraints.
func New(enrolled int) *Circuit {
	c := &Circuit{Enrolled: enrolled}
	for w := range Wire(1 + enrolled) {
		c.Forms = append(c.Forms, Form{{w, 1}})
	}
	return c
}

// Wires returns how many values a record has.
func (c *Circuit) Wires() int { return 1 + c.Enrolled + len(c.Widths) }

// Number adds a wire of 0 to 62 bits.
func (c *Circuit) Number(width int) Wire {
	c.Widths, c.Bits = append(c.Widths, width), c.Bits+width
	return Wire(c.Wires() - 1)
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

// Multiply adds a gate for two linear sums, and returns its output.
func (c *Circuit) Multiply(a, b Sum) Sum {
	c.Gates = append(c.Gates, Gate{c.form(a), c.form(b)})
	return Sum{Products: []Product{{len(c.Gates) - 1, 1}}}
}

func (c *Circuit) form(s Sum) int {
	if len(s.Products) > 0 {
		panic("circuit: a gate's input holds a product")
	}
	if f := s.Linear; len(f) == 1 && f[0].Coefficient == 1 && int(f[0].Wire) <= c.Enrolled {
		return int(f[0].Wire)
	}
	c.Forms = append(c.Forms, s.Linear)
	return len(c.Forms) - 1
}

// Require adds the constraint that s is 0. Its linear part is multiplied by One,
// since folding needs every term to have degree two.
func (c *Circuit) Require(s Sum) {
	products := s.Products
	if len(s.Linear) > 0 {
		products = slices.Concat(products, c.Multiply(Sum{Linear: s.Linear}, Total(One)).Products)
	}
	c.Constraints = append(c.Constraints, products)
}

// Terms returns how many coefficients the circuit has.
func (c *Circuit) Terms() (n int) {
	for _, form := range c.Forms {
		n += len(form)
	}
	for _, products := range c.Constraints {
		n += len(products)
	}
	return n
}

// Total returns the sum of the wires.
func Total(wires ...Wire) (s Sum) {
	for _, w := range wires {
		s = s.Plus(1, w)
	}
	return s
}

// Plus returns s + k·w. Like append, it may use the memory of s.
func (s Sum) Plus(k int64, w Wire) Sum {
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
		s.Products = append(s.Products, Product{p.Gate, k * p.Coefficient})
	}
	return s
}
