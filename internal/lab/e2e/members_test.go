package e2e

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTwelveMembersScoreWithThreePausedAndWaitWithFour(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 12, tasks: []*task{k}})
	paused, running := c.Members[:4], c.Members[4:]

	each(paused[:3], (*local.Node).Pause)
	c.scoreOver(5, c.submit(k.linear(1)))

	// A hospital holds this one back until the fourth is paused. Then the eight have every report.
	c.Hospitals[0].Pause()
	waiting := c.submit(k.linear(2))
	c.awaitReports(running, waiting, 4)
	paused[3].Pause()
	c.Hospitals[0].Resume()
	c.awaitReports(running, waiting, 5)

	unsaved := k.linear(3)
	brief, cancel := context.WithTimeout(c.ctx, watchFor)
	defer cancel()
	if status, err := c.Client.Submit(brief, c.Teams[0].Key, k.file.Name, unsaved.file, ""); err == nil {
		t.Fatalf("eight members saved a submission: %+v", status)
	}
	for i, d := range c.doors(nil)[len(paused):] {
		if stage := c.stageAt(d, waiting); stage != ledger.Collecting {
			t.Errorf("%s shows the stage %q", running[i].Name, stage)
		}
		if _, others := c.onDisk(running[i], waiting); others != 0 {
			t.Errorf("%s holds shares", running[i].Name)
		}
	}

	each(paused, (*local.Node).Resume)
	c.scoreOver(5, waiting, c.submit(unsaved))
	c.checkAgreement(k, 3)
	if left := c.quotaLeft(0); left != ledger.DailyQuota-3 {
		t.Errorf("three submissions left a quota of %d", left)
	}
}

// stageAt returns the stage that one member knows of, whether or not it is current.
func (c *cluster) stageAt(d door, s submission) ledger.Stage {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream, err := d.Watch(ctx, &wire.ReadRequest{Query: about(s)})
	ok(c.t, err)
	if !stream.Receive() {
		c.t.Fatal(stream.Err())
	}
	view := c.view(stream.Msg())
	tally, err := view.Submission(s.id)
	ok(c.t, err)
	status, err := view.Status(tally)
	ok(c.t, err)
	return status.Stage
}

func TestKillsLoseNothing(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	var saved []submission
	// Each round kills while some of its submissions are published and others are under way.
	for round, victims := range [][]*local.Node{c.Members[:1], c.Members, c.nodes()} {
		batch := c.submitAll(k.linears(10*round, 3)...)
		c.scoreOver(5, batch[0])
		before, err := c.Client.Leaderboard(c.ctx, k.file.Name)
		ok(t, err)
		saved = slices.Concat(saved, batch, c.submitAll(k.linears(10*round+3, 6)...))
		each(victims, (*local.Node).Pause) // so that all stop at one moment
		each(victims, (*local.Node).Kill)
		c.restart(victims...)

		c.scoreOver(5, saved...)
		c.checkAgreement(k, len(saved))
		after, err := c.newClient().Leaderboard(c.ctx, k.file.Name)
		ok(t, err)
		if !reflect.DeepEqual(after.Scores[:len(before.Scores)], before.Scores) {
			t.Fatalf("round %d changed scores that had been shown", round)
		}
	}
	for _, s := range saved {
		status, err := c.Client.TallyStatus(c.ctx, s.tally)
		ok(t, err)
		if !bytes.Equal(status.ID, s.id) {
			t.Errorf("tally %d is now another submission", s.tally)
		}
	}
	if left := c.quotaLeft(0); left != ledger.DailyQuota-len(saved)/len(c.Teams) {
		t.Errorf("the first team has a quota of %d left", left)
	}
}

func TestAMemberServesScoresThatItMissed(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	away, d := c.Members[3], c.doors(c.keyOf(c.Hospitals[0]))[3]
	away.Kill()
	missed := c.submitAll(k.linears(0, 6)...)
	c.scoreOver(5, missed...)
	// With the hospitals gone, only other members have the reports.
	each(c.Hospitals, (*local.Node).Kill)

	c.restart(away)
	c.receiptFrom(d, missed[0])

	// It fetches the others unasked, and can then serve them all alone.
	for _, s := range missed {
		c.await(func() error {
			reports, shareSets := c.onDisk(away, s)
			return atLeast(6, reports+shareSets, "blobs are on its disk")
		})
	}
	c.checkAgreement(k, len(missed))
	each(c.Members[:3], (*local.Node).Kill)
	for _, s := range missed {
		c.receiptFrom(d, s)
	}
	blob, err := d.hospital.GetModel(c.ctx, &wire.Number{Tally: missed[1].tally})
	if err != nil || !bytes.Equal(blob.Data, missed[1].file) {
		t.Errorf("it lacks a model that it missed: %v", err)
	}
}

func TestNodesHaveNoDataRace(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, race: true})
	saved := c.submitAll(k.linears(0, 24)...)
	c.Members[0].Stop()
	saved = append(saved, c.submitAll(k.linears(24, 6)...)...)
	c.restart(c.Members[0])
	saved = append(saved, c.submitAll(k.linears(30, 6)...)...)
	c.scoreOver(5, saved...)
	c.checkAgreement(k, len(saved))
	// The clean-up stops every node, and then reads its log.
}
