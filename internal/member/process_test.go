package member

import "testing"

func TestAMemberUsesTheCoresThatItsMachineItsSettingsAndItsMemoryAllow(t *testing.T) {
	defer func(cores int) { machineCores = cores }(machineCores)
	machineCores = 32
	for want, cfg := range map[int]Config{32: {MemoryMiB: 8192, Cores: 99}, 16: {MemoryMiB: 2048}, 8: {MemoryMiB: 1024, Cores: 12}, 3: {MemoryMiB: 8192, Cores: 3}} {
		if got := cfg.usableCores(); got != want {
			t.Errorf("with memory_mib %d and cores %d it uses %d, and not %d", cfg.MemoryMiB, cfg.Cores, got, want)
		}
	}
}
