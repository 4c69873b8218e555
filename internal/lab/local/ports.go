package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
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
	listener, err := net.Listen("tcp", address)
	if err != nil {
		claim.Close()
		return false
	}
	listener.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.claims = append(p.claims, claim)
	return true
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
