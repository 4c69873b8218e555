//go:build !linux

package durable

import "os"

// CheckRoom allows anything on systems that run no node.
func CheckRoom(*os.File, int64) error { return nil }
