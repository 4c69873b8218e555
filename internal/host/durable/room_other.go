//go:build !linux

package durable

import "os"

// CheckRoom allows anything on systems that run no node.
func CheckRoom(*os.File, int64) error { return nil }

// MeasureDisk gives no size on such systems.
func MeasureDisk(string, uint64) (size, free, needed uint64) { return 0, 0, 0 }
