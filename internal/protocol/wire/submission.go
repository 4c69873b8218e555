package wire

// LargeModelBytes is the size above which a model travels apart from its submission, in parts.
const LargeModelBytes = 8 << 20

// IsLarge reports whether a submission says that its model is large.
func (s *Submission) IsLarge() bool { return s.GetModelBytes() > LargeModelBytes }
