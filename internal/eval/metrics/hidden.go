package metrics

import (
	"fmt"
	"strings"
)

// Hidden has, by name, the distance from a figure to the further end of its enclosure.
type Hidden map[string]float64

// Hideable lists the names that a [Hidden] can have.
var Hideable = []string{"auroc", "brier", "c_index", "mae", "rmse", "clipped_mae", "clipped_rmse"}

// hidden returns nil if no such figure has an enclosure.
func (m *Metrics) hidden() (h Hidden) {
	for _, name := range Hideable {
		if ends, found := m.Enclosures[name]; found {
			h = with(h, name, max(*m.Named(name)-ends[0], ends[1]-*m.Named(name)))
		}
	}
	return h
}

// String lists the bounds for a sentence, as in "0.0123 of AUROC, and 0.0042 of the Brier score".
func (h Hidden) String() string {
	var parts []string
	for _, name := range Hideable {
		if most, found := h[name]; found {
			article := map[string]string{"brier": "the ", "c_index": "the "}[name]
			parts = append(parts, fmt.Sprintf("%.4f of %s%s", most, article, Find(name).Title))
		}
	}
	if len(parts) > 1 {
		parts[len(parts)-1] = "and " + parts[len(parts)-1]
	}
	return strings.Join(parts, ", ")
}
