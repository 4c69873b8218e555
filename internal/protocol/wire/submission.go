package wire

// LargeModelBytes is the size above which a model travels apart from its submission, in parts.
const LargeModelBytes = 8 << 20

// IsLarge reports whether a submission says that its model is large.
func (s *Submission) IsLarge() bool { return s.GetModelBytes() > LargeModelBytes }

// BulkyModelBytes is the size above which a model takes an ordinary line a second or more. No smaller one waits for such a one's transfer.
const BulkyModelBytes = 1 << 20

// PulledModelBytes is the size above which each node pulls a model for itself, from one member at a time.
const PulledModelBytes = 256 << 10

// IsPulled reports whether a submission says that its model is over [PulledModelBytes].
func (s *Submission) IsPulled() bool { return s.GetModelBytes() > PulledModelBytes }
