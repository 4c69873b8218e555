package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const hostileTitle = `<img src=x onerror=alert(1)></bdi></a><script>alert(2)</script>`

// visitor is someone at a browser, who uses nothing but the keyboard.
type visitor struct {
	*cluster
	*webtest.Browser
	site string // the first member's
}

func TestThePagesInABrowser(t *testing.T) {
	k, given := provingTask("mortality", "provable", 5)
	given.file.ProofSample = new(challenge.ProofSample(form.MinProofSample))
	c := layOut(t, setup{tasks: []*task{given}})
	sites, err := c.ServePages()
	ok(t, err)
	ok(t, c.Up(c.ctx, nil))
	v := &visitor{c, webtest.Start(t), sites[0]}

	first := v.watchAScoreCome(k.linear(1))
	v.watchTheBoardGrow(unprovable(t, k.linear(2)))
	for _, site := range sites {
		v.Browser.Open(site + "/challenges/mortality")
		v.Await("caption", "All 5 hospitals")
	}
	v.catchALyingMember(first)
	v.checkWithNoMember(first)
	v.useAPhone()
	v.loseAHospital()
	v.loseTheQuorum()
}

func (v *visitor) open(path string) { v.t.Helper(); v.Browser.Open(v.site + path) }

func (v *visitor) want(expression string) {
	v.t.Helper()
	if !webtest.Eval[bool](v.Browser, "Boolean(%s)", expression) {
		v.t.Fatalf("this is false in the browser: %s", expression)
	}
}

func (v *visitor) check(verdict string) {
	v.t.Helper()
	v.TabTo(".verifier button")
	v.Type("\r")
	v.Await(".verdict", verdict)
}

// watchAScoreCome never reloads the page.
func (v *visitor) watchAScoreCome(m *model) submission {
	v.open("/challenges/mortality")
	v.Await("main", "No scores yet")

	v.Hospitals[4].Pause()
	status, err := v.Client.SubmitWithBins(v.ctx, v.Teams[0].Key, "mortality", m.file, v.fixedBins("mortality"), hostileTitle)
	ok(v.t, err)
	v.open("/submissions/1")
	v.Await("[aria-current=step]", "4 of 5 hospitals")
	v.Hospitals[4].Resume()
	saved := submission{m, status.ID, status.Tally}
	proved := v.score(saved).Score

	v.Await(".tiles", fmt.Sprintf("%.4f", *proved.Metrics.AUROC))
	v.Await("h1", hostileTitle)
	v.Await("#inference", proved.Proof.Words)
	v.Await("main", fmt.Sprintf("± %.4f if misreported", proved.CouldMove["auroc"]))
	cells := webtest.Eval[[]uint64](v.Browser, `[...document.querySelectorAll(".heat tbody td")].map((td) => +td.firstChild.data)`)
	if want := slices.Concat(m.matrix(upTo(5)...)...); !slices.Equal(cells, want) {
		v.t.Fatalf("the heat map has %v, and in the clear it is %v", cells, want)
	}
	v.want(`document.querySelectorAll("svg.chart").length === 3 && !document.querySelector("main img, main script")`)
	v.check("The step “inference” was not checked")
	v.want(`document.querySelector("[data-step=inference]").dataset.state === "unchecked"`)
	v.Choose("model", v.write("another.onnx", m.task.linear(3).file))
	v.check("fails at the step “inference”")
	v.Await(".verdict strong", "That file is not the model of this receipt")
	v.Choose("model", v.write("first.onnx", m.file))
	v.check("The receipt is valid")
	// The page explains each step that the verifier has, and no other.
	v.want(`[...document.querySelectorAll(".steps li")].every((li) => li.dataset.step && li.dataset.state === "passed")`)
	return saved
}

func (v *visitor) watchTheBoardGrow(m *model) {
	v.open("/challenges/mortality?show=all")
	v.TabTo("input[name=q]")
	v.Type("half a word")
	v.TabTo("#score-1 small a")
	v.score(v.submit(m))
	v.Await("#cohorts", "Proved and unproved scores are ranked apart")
	v.want(`document.activeElement.matches("#score-1 small a") && document.querySelector("input[name=q]").value === "half a word"`)
	v.Await("#score-1", hostileTitle)
	v.Await("#score-1", "Inference proved on a sample")
	v.want(`!document.querySelector("#score-2")`)
	v.openTheUnprovedScores()
	v.Await("#score-2", "Submission 2")
	v.Await("#score-2", "Inference not proved")
	v.want(`performance.getEntriesByType("resource").every((loaded) => loaded.name.startsWith(location.origin))`)
}

func (v *visitor) openTheUnprovedScores() {
	v.open("/challenges/mortality" + webtest.Eval[string](v.Browser, `document.querySelector("#cohorts a").search`))
}

// catchALyingMember puts a proxy before an honest one.
func (v *visitor) catchALyingMember(s submission) {
	liar := func(path string, lie func([]byte) []byte) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, header := v.get(r.URL.Path)
			if r.URL.Path == path {
				body = lie(body)
			}
			w.Header().Set("Content-Type", header.Get("Content-Type"))
			w.Write(body)
		}))
		v.t.Cleanup(server.Close)
		return server.URL + "/submissions/1"
	}
	v.Browser.Open(liar("/submissions/1/receipt", forged))
	v.check("not valid")
	v.want(`document.querySelector("[data-step=reports]").dataset.state === "failed"`)

	another, _ := v.get("/submissions/2/receipt")
	v.Browser.Open(liar("/submissions/1/receipt", func([]byte) []byte { return another }))
	v.check("for another score")

	row := s.matrix(upTo(5)...)[0]
	v.Browser.Open(liar("/submissions/1", func(page []byte) []byte {
		return bytes.Replace(page, fmt.Appendf(nil, "[[%d,%d]", row[0], row[1]), fmt.Appendf(nil, "[[%d,%d]", row[0]+1, row[1]), 1)
	}))
	v.check("for another score")
}

// forged changes one bit of a receipt's last report.
func forged(data []byte) []byte {
	receipt := ledgertest.Must(wire.Decode[wire.Receipt](slices.Clone(data)))
	receipt.Reports[4][500] ^= 1
	return wire.Encode(receipt)
}

func (v *visitor) checkWithNoMember(s submission) {
	if out, code := v.run("checker", "--out", "checker.html"); code != 0 {
		v.t.Fatal(out)
	}
	good := v.score(s).Data
	strangers, err := ledgertest.Found(4, 3).Trust.Encode()
	ok(v.t, err)
	v.Browser.Open("file://" + filepath.Join(v.Dir, "checker.html"))
	v.Choose("trust", v.TrustFile())
	v.Choose("receipt", v.write("good.receipt", good))
	v.check("against your trust file")
	v.Await(".verdict", "The receipt is valid")
	v.Await(".proved", hostileTitle)
	v.Await(".proved", "proved on a sample, not exactly")

	short, _ := v.get("/submissions/1/receipt?short")
	v.Choose("receipt", v.write("short.receipt", short))
	v.check("no hospital’s proof was checked")
	v.want(`document.querySelector(".verifier").dataset.state !== "passed"`)
	v.fail("--allow-short", "verify", "short.receipt", "--trust", v.TrustFile())
	v.succeed("taken on the members' word", "verify", "short.receipt", "--trust", v.TrustFile(), "--allow-short")
	v.Choose("receipt", v.write("good.receipt", good))

	v.Choose("trust", v.write("strangers.json", strangers))
	v.want(`document.querySelector(".verdict").innerText + document.querySelector(".proved").innerText === ""`)
	v.check("fails at the step “ledger”")
	v.Choose("trust", v.Teams[0].KeyFile)
	v.check("not a trust file")
	v.Choose("trust", v.TrustFile())
	v.Choose("receipt", v.write("forged.receipt", forged(good)))
	v.check("fails at the step “reports”")
}

func (v *visitor) useAPhone() {
	v.Resize(320, 640)
	v.open("/challenges/mortality?show=all")
	v.Await("#score-1", "Inference proved on a sample")
	v.openTheUnprovedScores()
	v.Await("#score-2", "Inference not proved")
	v.open("/teams/team-1")
	v.Await("#submission-2", "Inference not proved")
	v.open("/challenges/mortality/about")
	v.Await("#model", "One float32 input of shape [N, ")
	v.want(`[...document.querySelectorAll("pre")].every(block => block.scrollWidth <= block.clientWidth)`)
	for _, path := range strings.Fields("/ /challenges/mortality /challenges/mortality/about /submissions/1 /teams /teams/team-1 /jobs /consortium /verify") {
		v.open(path)
		v.want(fmt.Sprintf(`location.pathname === %q && !document.querySelector(".problem") && document.documentElement.scrollWidth <= 320`, path))
	}
}

// Nothing is owed, so the ledger never learns of it.
func (v *visitor) loseAHospital() {
	v.open("/consortium")
	v.Await(".tiles", "5 of 5")
	v.Hospitals[0].Kill()
	v.Await("#hospitals li", "Silent")
	v.Await(".tiles", "4 of 5")
	v.restart(v.Hospitals[0])
	v.Await(".tiles", "5 of 5")
}

func (v *visitor) loseTheQuorum() {
	v.open("/consortium")
	v.Await(".tiles", "4 of 4")
	v.open("/challenges/mortality")
	v.Members[2].Pause()
	v.Members[3].Pause()
	v.Await("#trouble", "cannot confirm that it is up to date")
	v.open("/consortium")
	v.Await(".tiles", "2 of 4")
	v.open("/submissions/1")
	v.Await("h1", hostileTitle)
	v.open("/teams/team-1")
	v.Await("h1", "cannot confirm that it is up to date")
	v.Members[2].Resume()
	v.Members[3].Resume()
	v.Await("main", "18 of 20 submissions left")

	v.Members[0].Stop()
	v.Await("#trouble", "cannot be reached")
}

func (v *visitor) get(path string) ([]byte, http.Header) {
	response, err := http.Get(v.site + path)
	if err != nil {
		v.t.Error(err)
		return nil, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		v.t.Error(err)
	}
	return body, response.Header
}
