package link

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmission makes a connection fail when what it sends goes unacknowledged for as long as a ping may.
// TCP would try ever more rarely for a quarter of an hour, and miss the end of a cut.
func limitRetransmission(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		// If this is refused, pings still find a dead link.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int((pingAfter + pingTimeout).Milliseconds()))
	})
}
