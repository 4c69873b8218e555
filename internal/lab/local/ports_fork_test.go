package local

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAClaimedPortIsFreeAtOnceWhileProcessesStart(t *testing.T) {
	var starting sync.WaitGroup
	t.Cleanup(starting.Wait)
	for range 4 {
		starting.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	var p ports
	defer p.release()
	for range 300 {
		address, err := p.claimAny()
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}
