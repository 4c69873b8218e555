package counts

// In a challenge with noise, a report ends with one more ciphertext for each noised count. The counts
// before them are the true ones, under the same constraints and the same proof of inference as without noise.
//
// The noised counts are the histograms, and the matrices of tables without bins. Only they are decrypted, and
// only with their noise. A matrix follows from its histogram, so decrypting both would cost twice as much privacy.

// Noised returns how many counts get noise, which is how many ciphertexts hold it.
func (l Layout) Noised() int {
	if !l.Noisy {
		return 0
	}
	return l.noisedInPart() * (1 + l.Subgroups())
}

func (l Layout) noisedInPart() (counts int) {
	for _, table := range l.Tables {
		counts += table.Rows * table.Columns
	}
	return counts
}
