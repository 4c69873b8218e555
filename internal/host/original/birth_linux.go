package original

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// timeOfBirth is not known on every file system.
func timeOfBirth(file *os.File) (_ string, known bool) {
	var extended unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended)
	known = err == nil && extended.Mask&unix.STATX_BTIME != 0 && extended.Btime.Sec != 0
	return fmt.Sprintf("born %d.%09d\n", extended.Btime.Sec, extended.Btime.Nsec), known
}

// timeOfChange is that of the file's inode, which no program can set.
func timeOfChange(path string) (string, error) {
	var plain unix.Stat_t
	err := unix.Stat(path, &plain)
	return fmt.Sprintf("changed %d.%09d\n", plain.Ctim.Sec, plain.Ctim.Nsec), err
}
