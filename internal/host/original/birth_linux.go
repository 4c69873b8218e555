package original

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// birthOf falls back on the inode's number where the file system keeps no time of birth. The time is
// better, since a number can be used again, and some file systems change it at each mount.
func birthOf(file *os.File) (string, error) {
	var extended unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended)
	if err == nil && extended.Mask&unix.STATX_BTIME != 0 && extended.Btime.Sec != 0 {
		return fmt.Sprintf("born %d.%09d\n", extended.Btime.Sec, extended.Btime.Nsec), nil
	}
	var plain unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &plain)
	return fmt.Sprintf("inode %d\n", plain.Ino), err
}
