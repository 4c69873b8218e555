package local_test

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestMain(m *testing.M) {
	localtest.Main()
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestSampleChallengesPublishTheirSamples(t *testing.T) {
	c := must(local.LayOutSample(t.TempDir(), "", local.Sizes{Members: 1, Teams: 1, Hospitals: 5, Records: 20}))
	defer c.Close()
	for _, spec := range c.Challenges {
		data, _ := c.Samples(spec.Name)
		if !bytes.Equal(spec.GetSample().GetHash(), wire.Hash(must(os.ReadFile(data)))) {
			t.Errorf("the sample that %s publishes is not %s", spec.Name, data)
		}
	}
}

func TestRestartKeepsScoresThoughAPortIsTaken(t *testing.T) {
	plan, world := localtest.Small(t)
	c, ctx := localtest.Up(t, plan), localtest.Context(t)
	first := must(c.Client.Submit(ctx, c.Teams[0].Key, localtest.Challenge, world.Model(0), ""))
	before := must(c.Client.Wait(ctx, first.ID, nil))

	if _, err := local.Load(c.Dir, ""); err == nil {
		t.Fatal("a folder that is in use was loaded again")
	}
	c.Hospitals[0].Pause()
	paused := c.Hospitals[0].PID()
	c.Close()
	if syscall.Kill(paused, 0) == nil {
		t.Error("a paused node outlived Close")
	}
	squatter := must(net.Listen("tcp", c.Trust.Genesis.Members[0].ApiAddress))
	defer squatter.Close()

	again := must(local.Load(c.Dir, c.Members[0].Binary))
	defer again.Close()
	if err := again.Up(ctx, nil); err != nil {
		t.Fatal(err)
	}
	// Without this one, a quorum needs the member that has moved.
	again.Members[3].Kill()
	if after := must(again.Client.Receipt(ctx, first.ID)); !reflect.DeepEqual(after.Score, before.Score) {
		t.Errorf("the score was %+v, and is now %+v", before.Score, after.Score)
	}
	second := must(again.Client.Submit(ctx, again.Teams[0].Key, localtest.Challenge, world.Model(1), ""))
	must(again.Client.Wait(ctx, second.ID, nil))
	select {
	case crash := <-again.Crashes():
		t.Errorf("a crash was reported: %v", crash)
	default:
	}
}

func TestSetUpFailsWithTheLogOfANodeThatStops(t *testing.T) {
	plan, _ := localtest.Small(t)
	plan.ConfigureMember = func(_ *local.Consortium, _ int, cfg *member.Config) error {
		cfg.Key = "mislaid.key"
		return nil
	}
	err := localtest.LayOut(t, plan).Up(localtest.Context(t), nil)
	if err == nil || !strings.Contains(err.Error(), "mislaid.key") {
		t.Errorf("got %v", err)
	}
}

func TestLayOutLeavesOtherFilesAlone(t *testing.T) {
	plan, _ := localtest.Small(t)
	dir := t.TempDir()
	plan.Teams = []string{"../escape"}
	if _, err := local.LayOut(dir, "", plan); err == nil || len(must(os.ReadDir(dir))) > 0 {
		t.Errorf("a bad name gave %v, and left %v", err, must(os.ReadDir(dir)))
	}
	notes := filepath.Join(dir, "notes.txt")
	must(os.Create(notes)).Close()
	if _, err := local.LayOut(dir, "", plan); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("got %v", err)
	}
	must(os.Stat(notes))
}

func TestConsortiaNeverShareAPort(t *testing.T) {
	plan := local.Plan{Members: 1}
	seen := map[string]bool{}
	// Drawn at random with no claims, 900 ports would collide in all but one run of 100,000.
	for range 3 {
		c := localtest.LayOut(t, plan)
		for range 300 {
			address := must(c.ClaimAddress())
			if seen[address] {
				t.Fatalf("%s was given twice", address)
			}
			seen[address] = true
		}
	}
}
