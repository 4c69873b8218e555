package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// Promises 122, 304 and 471. A release's own nodes save and half collect each kind of work that it knows, and are killed at different heights. Today's finish it.
func TestEveryKindOfPendingWorkOutlastsAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]string{"from version 1": version1, "from version 2": version2, "from version 3": version3} {
		t.Run(name, func(t *testing.T) {
			takeRoom(t)
			r := startReleased(t, commit)
			r.tryTheNewProgramAlone(r.Members[0])
			first, last := r.Hospitals[:5], r.Hospitals[5:]
			absent := []*local.Node{first[0], last[4]}
			r.shell("cd consortium; python -B " + lt.Must(filepath.Abs("testdata/released/inputs.py")))

			r.shell("sed -i '1i closes = " + time.Now().UTC().Add(90*time.Second).Format(time.RFC3339) + "' consortium/challenges/closing.toml")
			r.open("closing", last, `records = "closing.csv"`, `final_records = "closing-final.csv"`)
			absent[1].Stop()
			pending := []string{r.submit(1, "models/linear.onnx --challenge closing")}
			narrow := r.submit(4, "models/forest.onnx --challenge triage")

			const onScans = " --challenge scans --sample challenges/scans-sample"
			r.open("scans", first, `records = "scans"`)
			scanned := r.submit(1, "models/scans.onnx"+onScans)
			var before, again struct {
				Score struct{ Bins, Histogram, Matrix any }
			}
			r.askAsOld("status "+scanned+" --wait", &before)
			r.askAsOld("status "+narrow+" --wait", new(any))

			if commit == version3 {
				r.asOld("audit --progress ../audited")
			}

			absent[0].Stop()
			pending = append(pending,
				r.submit(2, "models/scans-again.onnx"+onScans),
				r.submit(3, "models/scans-large.onnx"+onScans),
				r.submit(2, "models/survival.onnx --challenge survival"))
			if commit != version1 { // these have a patient who has withdrawn
				pending = append(pending,
					r.submit(3, "models/weak.onnx --challenge mortality"),
					r.submit(4, "models/weak.onnx --challenge mortality --against models/linear.onnx"))
			}
			r.train()
			var final struct{ Finalists []struct{ Tally json.Number } }
			for ; len(final.Finalists) == 0 || final.Finalists[0].Tally == ""; r.pause() {
				r.askAsOld("final show --challenge closing", &final)
			}
			pending = append(pending, final.Finalists[0].Tally.String())
			for _, number := range pending {
				var status struct{ Score any }
				r.askAsOld("status "+number, &status)
				if status.Score != nil {
					t.Fatalf("%s was scored before the upgrade", number)
				}
			}

			// The first member alone has run a decided block, which is given up. Or a quorum needs one that is far behind, and fetches the base.
			members, wanted := r.Members, func(h []uint64) bool { return h[0] > slices.Max(h[1:]) }
			if commit == version2 {
				r.Members[2].Kill()
				members, wanted, absent = r.Members[:3], func(h []uint64) bool { return h[0] == h[1] && h[0] > h[2]+1 }, append(absent, r.Members[3])
			}
			invited := r.killUnderLoad("scans", wanted)
			r.upgradeAmongKills(members, slices.Concat(first[1:], last[:4]))
			r.requireInvited("scans", invited)
			// It must then read its old memo, and retire nothing, since the final needs it.
			ok(t, os.RemoveAll(absent[1].Data()))
			r.startOn(lt.Must(plainBinary()), absent...)

			r.finish(narrow, append(pending, scanned))
			r.requireOldProgramsToSayUpgrade(scanned)
			// N5
			ok(t, os.WriteFile(filepath.Join(r.dir, "bins.json"), lt.Must(json.Marshal(before.Score.Bins)), 0o600))
			r.ask("submit models/scans.onnx --wait --key teams/team-4.key --bins ../bins.json"+onScans, &again)
			if before.Score.Histogram == nil || !reflect.DeepEqual(again, before) {
				t.Errorf("one model on the same frozen images gave\n%v\nand then\n%v", before, again)
			}
		})
	}
}

// open takes a challenge with exact counts from its file to its opening, by the release's commands.
func (r *released) open(challenge string, hospitals []*local.Node, settings ...string) {
	for _, n := range r.Members[:2] {
		r.asOld(fmt.Sprintf("member admit challenge challenges/%s.toml --config %s", challenge, n.Config()))
	}
	for _, n := range hospitals {
		r.shell(fmt.Sprintf("cat %s - >%[1]s.draft <<'END'\n\n[[challenge]]\nname = %q\nallow_exact_counts = true\n%s\nEND\nmv %[1]s.draft %[1]s",
			n.Config(), challenge, strings.Join(settings, "\n")))
		r.asOld("hospital enrol --config " + n.Config())
	}
	for team := 1; team <= 4; team++ {
		r.asOld(fmt.Sprintf("challenge invite %s teams/team-%d.card --key organiser/organiser.key", challenge, team))
	}
	r.asOld("challenge open " + challenge + " --key organiser/organiser.key")
}
