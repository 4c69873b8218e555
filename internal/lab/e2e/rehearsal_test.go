package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// siteWithQuirks returns records of one population. Site 1 writes weights as whole numbers, and site 2 has creatinine in another unit.
func siteWithQuirks(site, size int) []byte {
	table, r := []byte("id,age,weight,creatinine,died\n"), rand.New(rand.NewPCG(uint64(site), 7))
	for i := range size {
		decimals, creatinine := 1, 0.6+r.Float64()
		if site == 1 {
			decimals = 0
		}
		if site == 2 {
			creatinine *= 88.4
		}
		table = fmt.Appendf(table, "%d-%d,%d,%.*f,%.2f,%s\n", site, i, 20+r.IntN(70), decimals, 75+12*r.NormFloat64(), creatinine, []string{"no", "yes"}[r.IntN(2)])
	}
	return table
}

func TestARehearsalNamesWhoWouldRefuseAsRealHospitalsDo(t *testing.T) {
	p := readGuides(t).parties("organiser")[0]
	ok(t, os.MkdirAll(filepath.Join(p.dir, "records", "final"), 0o700))
	for site := range 5 {
		p.write(fmt.Sprintf("records/site-%d.csv", site), siteWithQuirks(site, 400))
	}
	p.write("sample.csv", siteWithQuirks(9, 1000))
	const terms = "name = 'icu'\norganiser = 'none.card'\nlabel = 'died'\nclasses = ['no', 'yes']\nsample = 'sample.csv'\n"
	const all, noise = "features = ['age', 'weight', 'creatinine']\n", "noise = { epsilon = 8, teams = 3, scores_per_team = 5 }\n"
	check := func(file string) (found local.Refusals) {
		p.write("challenge.toml", []byte(file))
		ok(t, json.Unmarshal([]byte(p.shell("tallyboard up --challenge-file challenge.toml --records-dir records --check --json")), &found))
		return found
	}

	found := check(terms + all + noise)
	if len(found.Reasons) != 1 || !strings.Contains(fmt.Sprint(found.Reasons["site-2"]), `"creatinine" has a median of`) {
		t.Fatalf("the refusals are %q", found.Reasons)
	}
	if len(found.Advice) != 2 || !strings.Contains(fmt.Sprint(found.Advice["site-1"]), "by weight,") {
		t.Fatalf("the advice is %q", found.Advice)
	}
	p.write("records/final/site-3.csv", siteWithQuirks(3, 100))
	others := check(terms + all + "noise = 'off'\ninference = 'off'\ncloses = 2100-01-01T00:00:00Z\n")
	for _, want := range []string{"allow_exact_counts", "allow_unproved_models", "shares records with"} {
		if !strings.Contains(fmt.Sprint(others.Reasons["site-3"]), want) {
			t.Errorf("no refusal has %q: %q", want, others.Reasons["site-3"])
		}
	}

	p.write("challenge.toml", []byte(terms+all+noise))
	file := ledgertest.Must(challenge.ReadFile(filepath.Join(p.dir, "challenge.toml")))
	file.Organiser = ""
	c := layOut(t, setup{hospitals: 5, challenges: []local.Challenge{{File: file, Records: func(site int, _ string) (string, error) {
		return filepath.Join(p.dir, "records", fmt.Sprintf("site-%d.csv", site)), nil
	}}}})
	ok(t, errors.Join(c.StartMembers(c.ctx), c.Admit(c.ctx)))
	c.succeed("can be told from the public sample's", "hospital", "enrol", "--config", c.Hospitals[1].Config(), c.accepting(c.Hospitals[1]))
	c.fail(`unusual_columns = ["creatinine"]`, "hospital", "enrol", "--config", c.Hospitals[2].Config(), c.accepting(c.Hospitals[2]))
}
