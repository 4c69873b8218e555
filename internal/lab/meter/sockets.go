package meter

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The sockets are read this often, or more rarely if that would take over a fiftieth of a core.
	socketsEvery, socketsRest = 500 * time.Millisecond, 50

	// These are of linux/inet_diag.h: the attribute that holds a tcp_info, the size of an inet_diag_msg, and where its inode is.
	diagInfo, diagMessageBytes, inodeOffset = 2, 72, 68
)

// A socket is a TCP connection of any process on this machine.
type socket struct {
	owner string // "" if that is not watched
	sent  uint64
}

// countSent charges each watched process with what its sockets have sent since the last call. Hold mu.
func (m *Meter) countSent() {
	sent, err := sentBySocket()
	if err != nil {
		return // a sample can be missed, and a kernel that gives none leaves the counts at 0
	}
	var owners map[uint32]string
	sockets := make(map[uint32]socket, len(sent))
	for inode, bytes := range sent {
		s, known := m.sockets[inode]
		if !known {
			if owners == nil {
				owners = m.socketOwners()
			}
			s.owner = owners[inode]
		}
		if s.owner != "" && bytes > s.sent {
			u := m.usage[s.owner]
			u.SentBytes += int64(bytes - s.sent)
			m.usage[s.owner] = u
		}
		sockets[inode] = socket{s.owner, bytes}
	}
	// A list that is read while sockets come and go can leave one out, which would then count again from 0.
	for inode, s := range m.sockets {
		if _, listed := sockets[inode]; !listed && s.owner != "" {
			sockets[inode] = s
		}
	}
	m.sockets = sockets
}

func (m *Meter) socketOwners() map[uint32]string {
	owners := map[uint32]string{}
	for name, w := range m.watched {
		for _, inode := range m.socketsOf(w.pid) {
			owners[inode] = name
		}
	}
	return owners
}

// socketsOf returns nothing for a process that has ended.
func (m *Meter) socketsOf(pid int) (inodes []uint32) {
	p, err := m.proc.Proc(pid)
	if err != nil {
		return nil
	}
	targets, _ := p.FileDescriptorTargets()
	for _, target := range targets {
		if number, isSocket := strings.CutPrefix(target, "socket:"); isSocket {
			inode, _ := strconv.ParseUint(strings.Trim(number, "[]"), 10, 32) // the kernel wrote it
			inodes = append(inodes, uint32(inode))
		}
	}
	return inodes
}

// sentBySocket asks the kernel, as ss does, how many bytes each TCP connection has had acknowledged, by its inode.
func sentBySocket() (map[uint32]uint64, error) {
	netlink, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(netlink)
	sent := map[uint32]uint64{}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		request := struct {
			Header                       unix.NlMsghdr
			Family, Protocol, Extensions uint8
			_                            uint8
			States                       uint32
			_                            [48]byte // any socket
		}{Family: family, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (diagInfo - 1), States: 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT}
		request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
		encoded, _ := binary.Append(nil, binary.NativeEndian, request) // it has a fixed size
		if _, err := unix.Write(netlink, encoded); err != nil {
			return nil, err
		}
		if err := readSockets(netlink, sent); err != nil {
			return nil, err
		}
	}
	return sent, nil
}

func readSockets(netlink int, sent map[uint32]uint64) error {
	const ackedOffset = unix.SizeofRtAttr + int(unsafe.Offsetof(unix.TCPInfo{}.Bytes_acked))
	order, buffer := binary.NativeEndian, make([]byte, 64<<10)
	for {
		n, err := unix.Read(netlink, buffer)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return err
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE {
				return nil
			}
			if message.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return fmt.Errorf("the kernel lists no sockets, and answered with a message of type %d", message.Header.Type)
			}
			for attributes := message.Data[diagMessageBytes:]; len(attributes) > 0; {
				length := int(order.Uint16(attributes))
				if order.Uint16(attributes[2:]) == diagInfo && length >= ackedOffset+8 {
					sent[order.Uint32(message.Data[inodeOffset:])] = order.Uint64(attributes[ackedOffset:])
				}
				attributes = attributes[(length+3)&^3:]
			}
		}
	}
}
