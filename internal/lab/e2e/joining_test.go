package e2e

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// admissions returns records for the template's challenge, all from one population.
func admissions(seed, records int) []byte {
	table, r := []byte("id,age,length_of_stay,prior_admissions,readmitted\n"), rand.New(rand.NewPCG(uint64(seed), 0))
	for i := range records {
		age := 20 + r.IntN(70)
		table = fmt.Appendf(table, "%d-%d,%d,%d,%d,%s\n", seed, i, age, r.IntN(20), r.IntN(4), []string{"no", "yes"}[min((age+r.IntN(30))/75, 1)])
	}
	return table
}

var fingerprintLine = regexp.MustCompile(`(?m)^fingerprint +([0-9a-f]{32})$`)

// Four members, six hospitals, an organiser and two teams each have a folder of their own, and every setting that protects anybody is at its default.
// Apart from the founders' cards and their trust file, only codes and fingerprints pass between them.
func TestAConsortiumGetsToItsFirstScoresIn41Commands(t *testing.T) {
	takeRoom(t)
	g, commands := readGuides(t), 0
	members, hospitals := g.parties("north", "south", "east", "west"), g.parties("h1", "h2", "h3", "h4", "h5", "h6")
	organiser, teams := g.parties("organiser")[0], g.parties("owls", "larks")
	typed := func(p *party, format string, args ...any) string {
		commands++
		return strings.NewReplacer(p.words[:8]...).Replace("tallyboard " + fmt.Sprintf(format, args...))
	}
	say := func(p *party, format string, args ...any) string {
		t.Helper()
		return p.shell(typed(p, format, args...))
	}
	read := func(p *party, name string) []byte { return ledgertest.Must(os.ReadFile(filepath.Join(p.dir, name))) }

	for _, m := range members {
		say(m, "keygen member %s --api north.example:7400 --ledger north.example:7401", m.name)
		members[0].write(m.name+".card", read(m, m.name+".card"))
	}
	say(members[0], "consortium create valley *.card")
	for _, m := range members {
		m.write("trust.json", read(members[0], "trust.json"))
		ok(t, m.start(typed(m, "member init --key %s.key --trust trust.json --monitor 127.0.0.1:7402 --run", m.name)))
	}
	members[0].awaitHealth("live", http.StatusOK)
	say(members[0], "member invite --count 7")
	codes := strings.Fields(string(read(members[0], "invitations.txt")))

	say(organiser, "keygen organiser organiser")
	say(organiser, "challenge template --records 4000000 --prevalence 0.1 --teams 300 > challenge.toml")
	organiser.write("sample.csv", admissions(0, 1000))
	organiser.shell(`sed -i -e '1i sample = "sample.csv"' -e '/^sealed_final\|^expected_/d' -e 's/^\(noise.*\)teams = 300, scores_per_team = 600/\1teams = 2, scores_per_team = 10/' challenge.toml`)
	told := []string{fingerprintLine.FindStringSubmatch(say(organiser, "challenge propose challenge.toml %s", codes[6]))[1]}
	for i, h := range hospitals {
		h.write("test.csv", admissions(1+i, 500))
		told = append(told, fingerprintLine.FindStringSubmatch(say(h, "hospital ask %s --name %s --join readmission=test.csv --monitor 127.0.0.1:7402", codes[i], h.name))[1])
	}
	for i, m := range members[1:3] {
		if list := say(m, "member requests"); strings.Count(list, fmt.Sprintf(" %d of 2  ", i)) != len(told) {
			t.Fatalf("%s lists:\n%s", m.name, list)
		}
		if sample := read(m, filepath.Join("requests", "readmission-"+told[0], "sample.csv")); string(sample) != string(read(organiser, "sample.csv")) {
			t.Fatalf("%s is shown another sample", m.name)
		}
		say(m, "member admit request %s", strings.Join(told, " "))
	}
	for _, h := range hospitals {
		ok(t, h.start(typed(h, "hospital enrol --run --accept %s", pageFingerprint.FindStringSubmatch(say(h, "hospital check"))[1])))
	}
	for _, h := range hospitals {
		h.awaitHealth("ready", http.StatusOK)
	}

	say(organiser, "challenge open readmission")
	say(organiser, "challenge codes make --count 2")
	for i, code := range strings.Fields(string(read(organiser, "codes.txt"))) {
		say(teams[i], "join %s --name %s", code, teams[i].name)
		teams[i].write("model.onnx", byAge())
		if out := say(teams[i], "submit model.onnx --wait"); !regexp.MustCompile(`AUROC +0\.[89]`).MatchString(out) {
			t.Errorf("%s is told:\n%s", teams[i].name, out)
		}
	}
	if commands > 41 {
		t.Errorf("that took %d commands", commands)
	}

	// No secret is anywhere but where it was made.
	owners := map[string]string{}
	for _, p := range g.all {
		ok(t, filepath.WalkDir(p.dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, ".key") {
				key := ledgertest.Must(identity.ReadKey(path)).String()
				if owners[key] != "" {
					t.Errorf("%s and %s hold one key", owners[key], p.name)
				}
				owners[key] = p.name
			}
			return nil // a node may have removed a file meanwhile
		}))
	}
	if len(owners) != len(g.all) {
		t.Errorf("the keys are %v", owners)
	}
}

func TestARequestAdmitsNobodyAndItsCodeServesOneKey(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	as := func(member int, args ...string) []string {
		return append(append([]string{"member"}, args...), "--config", c.Members[member].Config())
	}
	c.succeed("secret", as(0, "invite", "--count", "2")...)
	codes := strings.Fields(string(ledgertest.Must(os.ReadFile(filepath.Join(c.Dir, "invitations.txt")))))
	ask := func(code, folder, name string, more ...string) []string {
		return append([]string{"hospital", "ask", code, "--name", name, "--config", folder + "/hospital.toml", "--join", "sepsis=later.csv"}, more...)
	}

	// One member is away, and gets the request when it is sent again. The code is as an e-mail program has left it.
	c.Members[3].Stop()
	out, _ := c.run(ask("> "+codes[0][:70]+"\r\n> "+codes[0][70:], "lakeside", "lakeside", "--contact", "Dr\nX\x1b[2J")...)
	if !strings.Contains(out, "waiting at 3 of the 4") || !strings.Contains(out, "did not reach "+c.Members[3].Name) {
		t.Fatal(out)
	}
	fingerprint := fingerprintLine.FindStringSubmatch(out)[1]
	c.succeed(`Dr X\u001b[2J`, as(1, "requests")...)
	c.restart(c.Members[3])
	c.fail("have its sender ask again", as(3, "admit", "request", fingerprint)...)
	c.succeed("waiting at 4 of the 4", ask(codes[0], "lakeside", "lakeside")...)

	c.fail("another key has used this code", ask(codes[0], "thief", "lakeside")...)
	c.fail("choose another name", ask(codes[1], "namesake", c.Hospitals[0].Name)...)
	c.succeed("waiting", ask(codes[1], "thief", "lakeside")...)
	c.succeed("more than one hospital asks for the name lakeside", as(1, "requests")...)
	c.fail("all 32 characters", as(1, "admit", "request", fingerprint[:8])...)
	c.succeed("1 of 2 approvals", as(3, "admit", "request", strings.ToUpper(fingerprint))...)
	c.fail("lakeside", "hospital", "enrol", "--config", "lakeside/hospital.toml")
	c.succeed("admitted", as(1, "admit", "request", fingerprint)...)
	c.succeed("admitted", ask(codes[0], "lakeside", "lakeside")...)
	c.succeed("No request is waiting", as(2, "requests")...)

	// A member that has seen a request cannot use its code, and nobody can use one that has expired or is not a member's.
	key := identity.NewKey()
	request := func(code *invitation.Code) *wire.JoinRequest {
		return &wire.JoinRequest{Code: code.Key().Public(), Admit: &wire.JoinRequest_Hospital{Hospital: key.Card("late")}}
	}
	good := ledgertest.Must(invitation.NewToAsk(c.Trust, c.keyOf(c.Members[0]), time.Now().Add(time.Hour)))
	c.refuse("a copied request", wire.Reason_REASON_NOT_ALLOWED, "only the holder", func(d door) error {
		_, err := d.Ask(c.ctx, &wire.AskRequest{Grant: good.Grant(c.Trust), Request: key.Sign(c.Trust.ID, request(good))})
		return err
	})
	sender := ledgertest.Must(client.New(c.Trust, key, link.Routes{}))
	defer sender.Close()
	old := ledgertest.Must(invitation.NewToAsk(c.Trust, c.keyOf(c.Members[0]), time.Now().Add(-time.Hour)))
	if _, err := sender.Ask(c.ctx, old, request(old), nil, link.Routes{}); !strings.Contains(fmt.Sprint(err), "expired") {
		t.Errorf("an old code: %v", err)
	}
	if out, _ := c.run("join", codes[1], "--name", "owls"); !strings.Contains(out, "this is a member's code") {
		t.Error(out)
	}
}
