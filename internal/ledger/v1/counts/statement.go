package counts

// Anchors returns how many ciphertexts an enrolment has.
func (l Layout) Anchors() int { return l.rowCounts() + l.Subgroups() }
