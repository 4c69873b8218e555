package wire

// LargeModelBytes is the size above which a model travels apart from its submission, in parts.
const LargeModelBytes = 8 << 20

// IsLarge reports whether a submission says that its model is large.
func (s *Submission) IsLarge() bool { return s.GetModelBytes() > LargeModelBytes }

// PulledModelBytes is the size above which each node pulls a model for itself, from one member at a time.
const PulledModelBytes = 256 << 10

// IsPulled reports whether a submission says that its model is over [PulledModelBytes].
func (s *Submission) IsPulled() bool { return s.GetModelBytes() > PulledModelBytes }
