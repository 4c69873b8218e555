package counts

// rowCounts returns how many of an enrolment's counts, from the first, are those of a row.
func (l Layout) rowCounts() int { return l.rows() * (1 + l.Subgroups()) }
