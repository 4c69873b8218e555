//go:build unix

package durable

import "golang.org/x/sys/unix"

func canChange(dir string) bool { return unix.Access(dir, unix.R_OK|unix.W_OK) == nil }
