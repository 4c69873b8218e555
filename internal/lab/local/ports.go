package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
)

const lowestPort = 10_000

// ports claims loopback TCP ports for as long as a consortium lasts, even while their node is down.
//
// They lie outside the range that the kernel gives to outgoing connections. Other consortia on
// this machine keep off them because a claim holds the UDP port of the same number, which the
// kernel frees however this process ends.
type ports struct {
	mu     sync.Mutex
	claims []net.PacketConn
}

// claim reports whether the address was free, and is now ours.
func (p *ports) claim(address string) bool {
	claim, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	if !isFree(address) {
		claim.Close()
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.claims = append(p.claims, claim)
	return true
}

// isFree tries a TCP address. A process that starts meanwhile holds the socket until its exec,
// so closing that is not enough to stop it listening.
func isFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return false
	}
	var shutdownErr error
	err = socket.Control(func(fd uintptr) { shutdownErr = syscall.Shutdown(int(fd), syscall.SHUT_RD) })
	return err == nil && shutdownErr == nil
}

func (p *ports) claimAny() (string, error) {
	from, to := ephemeralRange()
	for range 10_000 {
		port := lowestPort + rand.IntN(1<<16-lowestPort)
		if address := fmt.Sprintf("127.0.0.1:%d", port); (port < from || port > to) && p.claim(address) {
			return address, nil
		}
	}
	return "", errors.New("no loopback port is free outside the ephemeral range; narrow net.ipv4.ip_local_port_range")
}

func (p *ports) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, claim := range p.claims {
		claim.Close()
	}
	p.claims = nil
}

func ephemeralRange() (from, to int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &from, &to); err != nil {
		return 32768, 65535
	}
	return from, to
}
