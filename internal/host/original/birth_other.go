//go:build !linux

package original

import (
	"crypto/rand"
	"os"
)

// birthOf never repeats itself here, so that every folder counts as a copy. Nodes run only on Linux.
func birthOf(*os.File) (string, error) { return rand.Text(), nil }
