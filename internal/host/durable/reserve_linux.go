package durable

import "golang.org/x/sys/unix"

// A member's reserve is this part of its disk, and at most mostReserve.
const reservePart, mostReserve = 10, 8 << 30

// MeasureDisk also returns what must be free for a folder's disk to take so many bytes, and keep its reserve.
func MeasureDisk(folder string, bytes uint64) (size, free, needed uint64) {
	var disk unix.Statfs_t
	if err := unix.Statfs(folder, &disk); err != nil || disk.Blocks == 0 {
		return 0, 0, 0 // a file system that gives no size is not held to one
	}
	size = disk.Blocks * uint64(disk.Bsize)
	return size, disk.Bavail * uint64(disk.Bsize), min(size/reservePart, mostReserve) + bytes
}
