package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// Version 3 scores a panel on which each of two large hospitals is the other's only cover.
func TestAHospitalThatEarlierSumsExposeIsToldAndSummedNoMore(t *testing.T) {
	takeRoom(t)
	r, k := startReleased(t, version3), taskOf("pair", setsOfSizes(500, 500, 20, 20, 20))
	write := func(name string, content []byte) {
		ok(t, os.WriteFile(filepath.Join(r.dir, "consortium", name), content, 0o600))
	}
	write("challenges/pair.toml", []byte("name = 'pair'\norganiser = '../organiser/organiser.card'\nfeatures = ['a', 'b', 'c', 'd']\n"+
		"label = 'outcome'\nclasses = ['well', 'ill']\nnoise = 'off'\ninference = 'off'\nbins = 0\n"))
	write("pair.onnx", k.linear(0).file)
	for i, set := range k.sets {
		ok(t, set.Save(filepath.Join(r.Hospitals[i].Folder, "pair.csv")))
	}
	r.open("pair", r.Hospitals[:5], `records = "pair.csv"`, "allow_recognisable_records = true")
	r.askAsOld("status "+r.submit(1, "pair.onnx --challenge pair --force")+" --wait", new(any))

	each(slices.Concat(r.Members, r.Hospitals), (*local.Node).Stop)
	r.upgradeAmongKills(r.Members, r.Hospitals)
	says := func(command, want string) {
		t.Helper()
		if out, _ := r.try(asStoredTeam + command); !strings.Contains(strings.Join(strings.Fields(out), " "), want) {
			t.Errorf("%s does not say %q:\n%s", command, want, out)
		}
	}
	for i, want := range map[int]string{1: "another hospital can subtract its own results and estimate", 4: "Those do not expose this one"} {
		n := r.Hospitals[i]
		says("hospital check pair --config "+n.Config(), want)
		says("doctor hospital --config "+n.Config(), want)
		for !strings.Contains(string(lt.Must(os.ReadFile(n.Log()))), want) {
			r.pause()
		}
	}
	says("submit pair.onnx --challenge pair --force --key teams/team-2.key", "until 5 new hospitals have enrolled")
	says("challenge show pair", "suspended")
	says("audit", fmt.Sprint("expose ", []string{r.Hospitals[0].Name, r.Hospitals[1].Name}))
	r.holdTo([]pinnedCommand{{"audit", []byte(`{"passed": true}`)}})
}
