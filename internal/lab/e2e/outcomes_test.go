package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
)

// One score, with a target of every kind, must read the same in the terminal, on a phone, in the browser's checker and from Go.
func TestEveryKindOfTargetIsShown(t *testing.T) {
	file := challengeOn(t, "ward", `subgroups = [{ column = "b", cuts = [0] }]
		targets = [
			{ label = "days", event = "died", grid = [60, 200], bins = 4 },
			{ label = "edema", classes = ["0", "1"], bins = 4 },
			{ label = "grade", classes = ["mild", "moderate", "severe"], bins = 4 },
			{ label = "stay", grid = [0, 8, 12, 16, 40], bins = 4, unit = "days" },
		]`)
	records := func(h int, folder string) (string, error) {
		return "ward.csv", os.WriteFile(filepath.Join(folder, "ward.csv"), csvOf("ward", h), 0o600)
	}
	c := layOut(t, setup{challenges: []local.Challenge{{File: file, Records: records}}, hospitals: 2 * form.MinHospitals})
	sites, err := c.ServePages()
	ok(t, err)
	ok(t, c.Up(c.ctx, nil))
	model := modelFor([]string{"days", "edema", "grade", "stay"}, 0).Model().Bytes()
	_, r := c.scoreOf("ward", model)
	receipt, m := c.write("ward.receipt", r.Data), r.Score.Metrics
	cIndex, mae, auroc := fmt.Sprintf("%.4f", *m.CIndex), fmt.Sprintf("%.4f", *m.ClippedMAE), fmt.Sprintf("%.4f", *m.AUROC)

	for _, words := range []string{"C-index " + cIndex, "mean AUROC " + auroc, "clipped MAE " + mae, "grade=severe", `still free of "died"`, "observed of stay (days)"} {
		c.expect(words, "verify", receipt)
	}
	c.expect("ranked by c_index", "leaderboard", "--challenge", "ward")
	c.expect("c_index where b is", "leaderboard", "--challenge", "ward", "--csv")

	trust, err := tallyboard.ReadTrust(c.TrustFile())
	ok(t, err)
	public, err := trust.Verify(r.Data, model)
	ok(t, err)
	if last := public.Tables[len(public.Tables)-1]; last.Kind != "number" || last.Metrics["clipped_mae"].Value != *m.ClippedMAE || !(public.CouldMove["c_index"] > 0) {
		t.Errorf("the Go package gives %+v", public.Tables)
	}

	v := &visitor{c, webtest.Start(t), sites[0]}
	v.Resize(320, 640)
	for _, path := range strings.Fields("/ /challenges/ward /challenges/ward/about /teams/team-1 /submissions/1") {
		v.open(path)
		v.want(fmt.Sprintf(`location.pathname === %q && !document.querySelector(".problem") && document.documentElement.scrollWidth <= 320`, path))
	}
	for _, words := range []string{cIndex, mae, auroc, "Survival by predicted risk", "Observed against predicted", "ROC curve: grade=severe"} {
		v.Await("main", words)
	}
	v.check("The receipt is valid")
	v.open("/submissions/1")
	v.want(`document.querySelector(".verifier").dataset.shown = document.querySelector(".verifier").dataset.shown.replace("[60,200]", "[60,300]")`)
	v.check("for another score")

	v.open("/verify")
	v.Choose("receipt", receipt)
	v.check("The receipt is valid")
	v.want(`[...document.querySelectorAll(".proved details")].map((table) => table.open = true)`)
	v.Await(".proved", "C-index\n"+cIndex)
}
