package sandbox

import "testing"

// P583. The heap keeps what a call frees. Here two blocks are freed between small ones that stay. At the greatest sides the
// next two fit those gaps. On the stay that is sought no tensor is larger, but the gaps are a little too small.
func TestAStaysLengthCannotFragmentTheHeap(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	const block, pin = 20 << 20, 1 << 16
	b := newStayModel()
	chain, pins := b.op("Reshape", b.op("ReduceMax", b.series), b.list(1)), []string(nil)
	for _, sizes := range [][2]int64{{block - 8*pin, block}, {block - 4*pin, block - 4*pin}} {
		size, lasts := b.sizesBy([]int64{soughtStay}, sizes[:1], sizes[1:]), []string(nil)
		for range 2 {
			waste := b.op("Expand", chain, size)
			lasts = append(lasts, b.op("Gather", waste, b.list(-1)))
			pins = append(pins, b.op("Expand", b.op("Gather", waste, b.list(0)), b.list(pin)))
			chain = b.op("Gather", pins[len(pins)-1], b.list(0))
		}
		chain = b.op("Add", chain, b.op("Sum", lasts...))
	}
	for _, kept := range pins {
		chain = b.op("Gather", b.op("Add", kept, chain), b.list(0))
	}
	m, err := b.admitWithin(1e10, chain)
	for _, length := range []int{soughtStay, soughtStay + 1} {
		if _, err := runAsAHospital(t, must(m, err), staysOf(t, length)); err != nil {
			t.Errorf("with a stay of %d: %v", length, err)
		}
	}
}
