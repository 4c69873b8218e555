//go:build !linux

package member

func shortenTimeSlices() {}
