//go:build !linux

package cli

import "fmt"

func become(path string) error {
	return fmt.Errorf("%s runs only on Linux; use this command on a Linux machine", path)
}
