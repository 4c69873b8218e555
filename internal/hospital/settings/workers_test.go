package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
)

func TestAListOfWorkersWithOneFlawGivesNone(t *testing.T) {
	cfg, key := &Config{Path: filepath.Join(t.TempDir(), "hospital.toml")}, strings.Repeat("ab", 32)
	entry := func(address, key string) string {
		return "[[worker]]\r\naddress = '" + address + "'\r\nkey = '" + key + "'\r\n"
	}
	good := "\ufeff" + entry("[fd00::1]:7700", key)
	for text, flaw := range map[string]string{
		good:                                      "",
		good + entry("b", key):                    "HOST:PORT",
		good + entry(":7700", key):                "HOST:PORT",
		good + entry("b:77000", key):              "HOST:PORT",
		good + entry("b:1", key[2:]):              "64 characters",
		good + entry("b:1", strings.ToUpper(key)): "twice",
		good + "cores = 3":                        "no setting",
	} {
		ht.WantError(t, os.WriteFile(cfg.WorkersPath(), []byte(text), 0o600), "")
		listed, err := cfg.ReadWorkers()
		ht.WantError(t, err, flaw)
		if (len(listed) == 1) != (flaw == "") {
			t.Errorf("%q lists %v", text, listed)
		}
	}
}
