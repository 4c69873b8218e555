package recordset

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEveryMaskTakesItsWholeTimeToScore(t *testing.T) {
	const least = 20 * time.Millisecond
	sides, mask := []int{2, 2}, &wire.Mask{Input: "x", Axes: 2, Labels: []uint32{0, 1}, Regions: []*wire.Region{{Labels: []uint32{1}}}, Hd95Cap: 1}
	targets, inputs := []*wire.Target{{Mask: mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 1000}}}, []bundle.Input{{Name: "x", Most: sides}}
	file, target := lt.Must(os.Create(filepath.Join(t.TempDir(), "truths"))), segment.TargetsIn(targets, inputs)[0]
	defer file.Close()
	truth, _ := target.AppendTruth(nil, sides, nil, []float32{1, 0, 0, 0})
	if w := bundle.NewWriter(file, 1); w.Add(truth) != nil || w.Finish() != nil {
		t.Fatal("the truth was not stored")
	}
	judge := Padded(segment.NewJudge(targets, inputs, file, 1), least)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for name, drawn := range map[string][]byte{"failed": nil, "empty": make([]byte, target.MostBytes()), "right": truth[len(truth)-target.MostBytes():]} {
		began := cputime.Thread()
		if err := judge(0, [][]byte{drawn}); err != nil || cputime.Thread()-began < least {
			t.Errorf("%s: took %v, with the error %v", name, cputime.Thread()-began, err)
		}
	}
}
