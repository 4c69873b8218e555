package player

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyboard/tallyboard/internal/lab/slowdisk"
)

// A MachineSample is one line of a profile's HOST.machine. Its figures are totals since the machine or the node started.
type MachineSample struct {
	At time.Time `json:"at"`
	// These are seconds of all cores together. Stolen ones went to other virtual machines.
	Computing float64 `json:"computing_s"`
	Kernel    float64 `json:"kernel_s"`
	Idle      float64 `json:"idle_s"`
	Stolen    float64 `json:"stolen_s"`
	// Disks has each of its nodes, by name. Syncs are counted only where they are delayed.
	Disks map[string]slowdisk.Usage `json:"disks"`
}

// profileMachine takes a sample each second.
func (p *player) profileMachine(over <-chan struct{}) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	var lines bytes.Buffer
	for seconds := time.Tick(time.Second); ; {
		stat, err := proc.Stat()
		if err != nil {
			return err
		}
		cpu := stat.CPUTotal
		sample := MachineSample{
			At: time.Now(), Computing: cpu.User + cpu.Nice, Kernel: cpu.System + cpu.IRQ + cpu.SoftIRQ, Idle: cpu.Idle + cpu.Iowait, Stolen: cpu.Steal,
			Disks: map[string]slowdisk.Usage{},
		}
		for _, n := range p.own {
			sample.Disks[n.Name] = slowdisk.Usage{}
			if n.Disk != nil {
				sample.Disks[n.Name] = n.Disk.Usage()
			}
		}
		if err := json.NewEncoder(&lines).Encode(sample); err != nil {
			return err
		}
		select {
		case <-seconds:
		case <-over:
			return os.WriteFile(filepath.Join(p.Profile, p.Host+".machine"), lines.Bytes(), 0o644)
		}
	}
}
