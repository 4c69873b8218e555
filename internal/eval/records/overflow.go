package records

// An Overflow keeps the features of a table that is too large for the heap. It is for one reading of one table.
type Overflow interface {
	// Takes is asked once, before any Add, about a table that claims so many values. If it is false they stay in the heap.
	Takes(values int) bool
	// Add copies the next values. A failure is for Values to report, since no cell is to blame.
	Add(values []float32)
	// Values returns all that were added, which become the set's features.
	Values() ([]float32, error)
}

// chunkValues is how many features go to an overflow or through a pipe at once.
const chunkValues = 1 << 14

// expect makes room for a table that claims so many rows, so that the features are not copied as they grow.
// The heap gets no more than most values at first: a file may overstate its rows, so its size caps the room.
func (b *builder) expect(rows, most int64) {
	width := int64(b.set.Schema.Width())
	values := max(0, min(rows, b.room/4/max(width, 1)+1)) * width
	b.overflows = b.overflow != nil && b.overflow.Takes(int(values))
	if b.overflows {
		most = chunkValues
	}
	b.set.Features = make([]float32, 0, min(values, most))
}

// addValues takes the next features, which have been checked.
func (b *builder) addValues(values ...float32) {
	b.set.Features = append(b.set.Features, values...)
	if b.overflows && len(b.set.Features) >= chunkValues {
		b.flush()
	}
}

func (b *builder) flush() {
	b.overflow.Add(b.set.Features)
	b.flushed, b.set.Features = b.flushed+len(b.set.Features), b.set.Features[:0]
}

// rows returns how many records of a table have been read.
func (b *builder) rows() int {
	if b.readsOnlyIDs() {
		return len(b.set.IDs)
	}
	return (b.flushed + len(b.set.Features)) / b.set.Schema.Width()
}

// gather gives the set the features that have overflowed.
func (b *builder) gather() (err error) {
	if b.overflows && b.rows() > 0 {
		b.flush()
		b.set.Features, err = b.overflow.Values()
	}
	return err
}
