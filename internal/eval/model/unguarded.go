package model

// Three guards keep a run's time from telling of its records: denormal numbers count as zero, indices are clamped, and a transposed
// convolution is kept finite. Each can change the answer of a file that relies on what it prevents.

// Unguarded returns the model as any other runtime would run it, given the file and the task for which it was admitted.
// It is for a team's own records, and never for a hospital's. No summary carries it.
func (m *Model) Unguarded(file []byte, task Task) (*Model, error) {
	task.isUnguarded = true
	plain, err := Admit(file, task)
	if err != nil {
		return nil, err
	}
	same := m.OnlyToRun() // with its batch, by which the runtime rounds
	same.runnable, same.Inputs, same.Outputs, same.Saving, same.isUnguarded = plain.runnable, plain.Inputs, plain.Outputs, 0, true
	return same, nil
}

// IsUnguarded reports whether the model is from [Model.Unguarded], and so must be run with denormal numbers.
func (m *Model) IsUnguarded() bool { return m.isUnguarded }
