package metrics

// Errata say, by name, what is now known to be wrong with the figures of an older version, or with their intervals or bounds.
type Errata map[string]string

// Add adds a clause to what is said of one figure.
func (e *Errata) Add(name, clause string) {
	if *e == nil {
		*e = Errata{}
	}
	if earlier := (*e)[name]; earlier != "" {
		clause = earlier + ", and " + clause
	}
	(*e)[name] = clause
}
