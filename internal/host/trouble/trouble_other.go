//go:build !linux || !cgo

package trouble

import "time"

func WaitForThreads(time.Duration) {}

func StopOnUnreadablePages() {}
