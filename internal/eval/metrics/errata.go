package metrics

import "github.com/tallyboard/tallyboard/internal/host/lists"

// Errata say, by name, what is now known to be wrong with the figures of an older version, or with their intervals or bounds.
type Errata map[string]string

// Add adds a clause to what is said of one figure.
func (e *Errata) Add(name, clause string) {
	if earlier := (*e)[name]; earlier != "" {
		clause = earlier + ", and " + clause
	}
	lists.Put(e, name, clause)
}
