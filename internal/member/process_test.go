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

func TestTheLeastBoundIsEnoughForAUsualLedgerAndNotForAThousandHospitals(t *testing.T) {
	cfg := Config{MemoryMiB: 1024, Cores: 4}
	if usual, wide := cfg.neededMiB(40*384<<10+2000*15<<10), cfg.neededMiB(1000*384<<10); usual > 1024 || wide != 1280 {
		t.Errorf("it needs %d MiB for 40 hospitals and a full queue, and %d for 1,000", usual, wide)
	}
}
