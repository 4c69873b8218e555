//go:build !purego

package field8

// Only assembly jumps to these. They are declared for go vet and the garbage collector.
var _ = [...]any{chooseAVX2, takeAVX2, permuteAVX2, addAVX2, subtractAVX2,
	multiplyAVX2, squareAVX2, classifyAVX2, gatherAVX2, scatterAVX2}

func chooseAVX2(v *Element, a, b *[5]uint64, m Mask)
func takeAVX2(v, a *Element, m Mask)
func permuteAVX2(v, a *Element, from *[Lanes]uint8)
func addAVX2(v, a, b *Element)
func subtractAVX2(v, a, b *Element)
func multiplyAVX2(v, a, b *Element)
func squareAVX2(v, a *Element, n int)
func classifyAVX2(a *Element) (zero, negative Mask)
func gatherAVX2(q *Quad, rows *[Lanes]*Row)
func scatterAVX2(q *Quad, rows *[Lanes]*Row)
