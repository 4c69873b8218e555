//go:build !linux

package original

import (
	"crypto/rand"
	"errors"
	"os"
)

// timeOfBirth never repeats itself here, so that every folder counts as a copy. Nodes run only on Linux.
func timeOfBirth(*os.File) (_ string, known bool) { return rand.Text(), true }

func timeOfChange(string) (string, error) { return "", errors.ErrUnsupported }
