package score

// Baseline returns the figure that a model would get on this score's records if it ignored the patient: one that always
// predicts the most common class, with the prevalence as its risk. It is nil for a figure that has no such value.
func (s *Score) Baseline(metric string) *float64 {
	var records, commonest, last float64
	for _, row := range s.Matrix {
		last = 0
		for _, count := range row {
			last += float64(count)
		}
		records, commonest = records+last, max(commonest, last)
	}
	if records == 0 {
		return nil
	}
	classes, share, prevalence := float64(len(s.Matrix)), commonest/records, last/records
	figure, defined := map[string]float64{
		"accuracy": share, "balanced_accuracy": 1 / classes, "macro_f1": 2 * share / (1 + share) / classes, "mcc": 0, "kappa": 0,
		"auroc": 0.5, "average_precision": prevalence, "brier": prevalence * (1 - prevalence),
	}[metric]
	if !defined {
		return nil
	}
	return &figure
}
