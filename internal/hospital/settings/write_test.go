package settings

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

func TestLinesThatAreAddedToWrittenSettingsFallIntoNoOtherTable(t *testing.T) {
	training := Training{Records: "/t.csv", Teams: []string{"owls"}, Epsilon: 1, Delta: 1e-6}
	for added, challenges := range map[string][]Challenge{
		"cores = 3":                               nil,
		"require_approval = true":                 {{Name: "first", Records: "/a.csv"}, {Name: "second", Records: "/b.csv", Training: training}},
		"[challenge.training]\nrecords = 't.csv'": {{Name: "first", Records: "/a.csv"}},
	} {
		cfg := &Config{Name: "north", Key: "/k", Trust: "/t", Data: "/d", Challenges: challenges, Path: filepath.Join(t.TempDir(), "hospital.toml")}
		cfg.Routes = link.Routes{Proxy: "http://proxy:3128", API: map[string]string{"first": "[::1]:7000"}}
		ht.WantError(t, cfg.Write(cfg.Path), "")
		if read := lt.Must(ReadConfig(cfg.Path)); !reflect.DeepEqual(read, cfg) {
			t.Errorf("read %+v, want %+v", read, cfg)
		}
		_, err := ReadConfig(ht.WriteFile(t, "hospital.toml", string(lt.Must(os.ReadFile(cfg.Path)))+added))
		ht.WantError(t, err, "")
	}
}

func TestOnlyItsOwnerCanReadAProxysPassword(t *testing.T) {
	cfg, path := &Config{Name: "north", Key: "k", Trust: "t", Data: "d"}, filepath.Join(t.TempDir(), "hospital.toml")
	ht.WantError(t, cfg.Write(path), "")
	cfg.Routes.Proxy = "http://svc:secret@proxy:3128"
	ht.WantError(t, cfg.Write(path), "")
	if mode := lt.Must(os.Stat(path)).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the file's mode is %v", mode)
	}
}
