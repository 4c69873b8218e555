package e2e

import (
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
)

// markup would run, in a page or in a spreadsheet, if it did not stay text.
const markup = `=1+1;@A1<img src=x onerror=alert(1)>`

// predictions returns a hospital's rows, from a model that understates every risk by a fifth.
func predictions(site, size int) (rows []string) {
	r := rand.New(rand.NewPCG(uint64(site), 35))
	for i := range size {
		risk, visited := 0.8/(1+math.Exp(1-r.NormFloat64())), "no"
		if r.Float64() < risk/0.8 {
			visited = "yes"
		}
		rows = append(rows, fmt.Sprintf("%d-%d,%.4f,%s,%s", site, i, risk, visited, []string{"female", markup}[i%2]))
	}
	return rows
}

// validator returns a reader of the guide who has its terms, with markup in every text, and five hospitals' files.
func validator(t *testing.T) *party {
	p := readGuides(t, "guides/validation.md").parties("investigator")[0]
	terms := string(regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(ledgertest.Must(os.ReadFile("../../../docs/guides/validation.md")))[1])
	p.write("challenge.toml", []byte(strings.NewReplacer(`"male"`, `"`+markup+`"`, "Pharmacy risk", markup, "External validation", markup, "The setting", markup).Replace(terms)))
	ok(t, os.Mkdir(filepath.Join(p.dir, "records"), 0o700))
	for site := range 5 {
		p.writePredictions(fmt.Sprintf("records/site-%d.csv", site), predictions(site, 2000))
	}
	p.writePredictions("sample.csv", predictions(9, 1000))
	return p
}

func (p *party) writePredictions(name string, rows []string) {
	p.write(name, []byte("id,risk,visited,sex\n"+strings.Join(rows, "\n")+"\n"))
}

func (p *party) isRefused(script, want string) {
	p.t.Helper()
	if output, err := p.try(script); err == nil || !strings.Contains(strings.Join(strings.Fields(output), " "), want) {
		p.t.Errorf("%s should be refused with %q, and printed:\n%s", script, want, output)
	}
}

func TestBadPredictionsAreRefusedByTheirRow(t *testing.T) {
	p := validator(t)
	for want, row := range map[string]string{
		`row 7 (line 8), column "risk": the cell is empty`:                      "x,,no,female",
		`row 7 (line 8), column "risk": not a number but a gap`:                 "x,NA,no,female",
		`row 7 (line 8), column "risk": not a number; write plain digits`:       "x,31%,no,female",
		`row 7 (line 8), column "risk": the challenge's scale runs from 0 to 1`: "x,-0.01,no,female",
		`row 7, column "id": it repeats the id of row 3`:                        "0-2,0.5,no,female",
	} {
		p.writePredictions("records/site-0.csv", slices.Insert(predictions(0, 2000), 6, row))
		output, _ := p.try("tallyboard up --challenge-file challenge.toml --records-dir records --check --json")
		var found local.Refusals
		if json.Unmarshal([]byte(output), &found) != nil || len(found.Reasons) != 1 || !strings.Contains(fmt.Sprint(found.Reasons["site-0"]), want) {
			t.Errorf("%q should be refused with %q, and got %s", row, want, output)
		}
	}
}

func TestTheGuideToAValidation(t *testing.T) {
	takeRoom(t)
	p := validator(t)
	read := func(name string) string { return string(ledgertest.Must(os.ReadFile(filepath.Join(p.dir, name)))) }
	p.write("up.json", nil)
	ok(t, p.start(strings.TrimSpace(p.blocks["validation#Rehearse"])+" --json >up.json"))
	for !strings.HasSuffix(read("up.json"), "\n}\n") {
		p.pause()
	}
	const trust, team = " --trust tallyboard-local/trust.json", " --challenge visits --key tallyboard-local/teams/team-1.key --trust tallyboard-local/trust.json"
	p.write("model.onnx", byAge())
	p.isRefused("tallyboard submit model.onnx"+team, "which its hospitals run themselves")
	p.isRefused("tallyboard submit --sample sample.csv"+team, "the terms fix an external model's bins")
	const unproved = "Running the model is not proved"
	p.expect("validation#Get the score and the report", p, `inference +not proved`, unproved, `The receipt is valid`)
	p.checkAllRan("validation#Rehearse")
	if accepted := p.shell("tallyboard hospital check --config tallyboard-local/hospitals/site-0/hospital.toml; cat *.txt *.md 2>/dev/null || true"); !strings.Contains(strings.Join(strings.Fields(accepted), " "), "Run it on each patient apart") {
		t.Errorf("the operator's page does not say how to run the model:\n%s", accepted)
	}

	var report struct {
		Hash  string `json:"receipt_sha256"`
		Score struct {
			InferenceProved bool `json:"inference_proved"`
		}
		InferenceChecked bool     `json:"inference_checked"`
		NotProved        []string `json:"not_proved"`
		Figures          []struct {
			Subgroup, Figure string
			Value            float64
		}
	}
	ok(t, json.Unmarshal([]byte(read("paper/report.json")), &report))
	if report.Score.InferenceProved || report.InferenceChecked || !strings.Contains(report.NotProved[0], "that any hospital ran the model") || report.Hash != fmt.Sprintf("%x", sha256.Sum256([]byte(read("study.receipt")))) {
		t.Errorf("the report says %+v", report)
	}
	rows := ledgertest.Must(csv.NewReader(strings.NewReader(read("paper/report.csv"))).ReadAll())
	if ratio := report.Figures[3]; len(rows) != 1+len(report.Figures) || ratio.Figure != "observed_to_expected" || math.Abs(ratio.Value-1.25) > 0.06 || rows[4][4] != fmt.Sprint(ratio.Value) {
		t.Errorf("the ratio is %+v, and in the CSV %q", ratio, rows[4])
	}
	if text := read("paper/report.csv"); !strings.Contains(text, `,'=1+1;'@A1`) || strings.Contains(text, ",=") {
		t.Errorf("a spreadsheet would run a subgroup's name:\n%s", text)
	}

	b := webtest.Start(t)
	b.Open("file://" + filepath.Join(p.dir, "paper/report.html"))
	for selector, want := range map[string]string{"h1": markup, "#participants": "site-4: 2,000", "#subgroups": markup, "#proof": unproved, "#benefit": "0.2000", "#privacy": "epsilon of 8", "#check": report.Hash} {
		b.Await(selector, want)
	}
	b.Shot("report")
	b.Resize(375, 800)
	if !webtest.Eval[bool](b, "!document.querySelector('img, script') && document.querySelectorAll('svg.chart').length == 3 && document.documentElement.scrollWidth <= 375") {
		t.Error("the page has markup of the organiser's, lacks a chart, or is too wide for a telephone")
	}
	var up struct{ Pages []string }
	ok(t, json.Unmarshal([]byte(read("up.json")), &up))
	for _, page := range []string{"/challenges/visits", "/challenges/visits/about", "/submissions/1"} {
		b.Open(up.Pages[0] + page)
		b.Await("main", unproved)
		b.Shot("external" + strings.ReplaceAll(page, "/", "-"))
	}

	answer := ledgertest.Must(http.Get(up.Pages[0] + "/submissions/1/receipt?without-inference"))
	defer answer.Body.Close()
	p.write("bare.receipt", ledgertest.Must(io.ReadAll(answer.Body)))
	p.shell("tallyboard report bare.receipt --out bare" + trust)
	if !strings.Contains(read("bare/report.html"), "which this receipt leaves out") || !strings.Contains(read("paper/report.html"), "enrolled was checked here") {
		t.Error("a report does not say whether the proofs of the enrolled risks were checked")
	}
	if said := strings.Join(strings.Fields(p.shell("tallyboard audit"+trust)), " "); strings.Contains(said, "inference is proved") || !strings.Contains(said, "running the model is not proved for 1") {
		t.Errorf("the audit says: %s", said)
	}
	if strings.Contains(read("paper/report.html"), "signed the model") {
		t.Error("the report gives a hash that would pass for the model's")
	}
	p.isRefused("tallyboard verify study.receipt --model model.onnx"+trust, "proves nothing about any model's file Check the receipt again without a model")

	forged := []byte(read("study.receipt"))
	forged[len(forged)/2] ^= 1
	p.write("forged.receipt", forged)
	p.isRefused("tallyboard report forged.receipt --out forged"+trust, "fails at the step")
	p.shell("tallyboard receipt 1 --short --out short.receipt" + trust)
	p.isRefused("tallyboard report short.receipt --out forged"+trust, "--allow-short")
	p.shell("test ! -e forged && tallyboard report short.receipt --allow-short --out short" + trust + " && grep -q 'It is a short receipt' short/report.html")
	p.shell("tallyboard report study.receipt" + trust + " && diff -r paper visits-1-report")
}

func TestARehearsalWarnsOfASiteThatHoldsMostOfASubgroup(t *testing.T) {
	p := validator(t)
	for site := 1; site < 5; site++ {
		rows := predictions(site, 2000)
		for i := 100; i < len(rows); i++ {
			rows[i] = strings.Replace(rows[i], "female", markup, 1)
		}
		p.writePredictions(fmt.Sprintf("records/site-%d.csv", site), rows)
	}
	if output := p.shell("tallyboard up --challenge-file challenge.toml --records-dir records --check"); !regexp.MustCompile(`(?s)WARNING.*site-0.*75%.*female`).MatchString(output) {
		t.Errorf("it printed:\n%s", output)
	}
}

func TestAHospitalThatBlocksEveryScoreIsNamed(t *testing.T) {
	k := newTask("sepsis", 6)
	var monitor string
	c := start(t, setup{tasks: []*task{k}, configure: func(c *local.Consortium, _ int, cfg *member.Config) (err error) {
		cfg.Monitor, err = c.ClaimAddress()
		monitor = cfg.Monitor
		return err
	}})
	away := c.Hospitals[5]
	awaitWait := func(pattern string) {
		c.await(func() error {
			if !regexp.MustCompile("(?m)^tallyboard_member_longest_collecting_seconds " + pattern).MatchString(c.bodyOf(monitor + "/metrics")) {
				return fmt.Errorf("the longest wait is not %s", pattern)
			}
			return nil
		})
	}
	away.Kill()
	waiting := c.submit(k.linear(1))
	c.held(waiting, "5 of 6 hospitals")
	c.expect("ask the operators of "+away.Name+" with fewer than 10", "challenge", "show", "sepsis")
	awaitWait("[1-9]")

	c.restart(away)
	c.scoreOver(6, waiting)
	awaitWait("0$")
	if shown, code := c.run("challenge", "show", "sepsis", "--trust", c.TrustFile()); code != 0 || strings.Contains(shown, "absent") {
		t.Errorf("once it is back, the challenge is shown as:\n%s", shown)
	}
}
