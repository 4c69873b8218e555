package walk

// RowWidth returns the width of a row that holds so many numbers. Rows are padded to whole vectors.
func RowWidth(numbers int) int { return (numbers + 7) / 8 * 8 }

// AddInts adds to each record's row of sums the row of a table that its leaf names.
// Every leaf must have a row in the table, and width must come from [RowWidth].
func AddInts(sums, table []int32, width int, leaves *Leaves) {
	addInts(sums[:Block*width], table, width, leaves)
}

// AddFloats is [AddInts] for floating-point numbers.
func AddFloats(sums, table []float32, width int, leaves *Leaves) {
	addFloats(sums[:Block*width], table, width, leaves)
}

func addPortable[T int32 | float32](sums, table []T, width int, leaves *Leaves) {
	for lane, leaf := range leaves {
		sums := sums[lane*width:][:width]
		for j, value := range table[int(leaf)*width:][:width] {
			sums[j] += value
		}
	}
}
