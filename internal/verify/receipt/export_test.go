package receipt

// RememberedSums returns how many sets of reports the verifier has checked.
func (v *Verifier) RememberedSums() int { return v.sums.all.Len() }
