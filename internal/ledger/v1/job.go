package v1

// TrainingPanel returns the name of the panel that holds a challenge's training sets. It has its
// own cells, so K and the rule against subtraction hold over all the rounds of all its jobs.
func TrainingPanel(challenge string) string { return pairID(challenge, "training") }
