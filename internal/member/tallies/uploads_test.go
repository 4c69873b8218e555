package tallies_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestATeamsUnfinishedUploadsTakeBoundedRoomForABoundedTime(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 10, 10, 10, 10}, "ada", "bob")
	r := stoppedRig(t, c)
	open := func(team string, model byte) (*tallies.Upload, error) {
		submission := &wire.Submission{Challenge: "sepsis", Model: wire.Hash([]byte{model}), ModelBytes: 1000, Day: ledger.Day(c.At.TimeMs)}
		request := lt.Must(r.CheckOffer(c.Key(team).Sign(c.Trust.ID, submission)))
		return r.OpenUpload(request, request.ID)
	}
	var opened []*tallies.Upload
	for i := range byte(64) {
		opened = append(opened, lt.Must(open("ada", i)))
	}
	if _, err := open("ada", 200); link.RetryAfter(err) == 0 {
		t.Errorf("one more gave %v", err)
	}
	opened = append(opened, lt.Must(open("bob", 0)))

	opened[7].LeaveFor(time.Minute)
	opened = append(opened, lt.Must(open("ada", 200)))
	for i, u := range opened {
		if u.HasEnded() != (i == 7) {
			t.Errorf("upload %d has ended: %v", i, u.HasEnded())
		}
		u.LeaveFor(15 * time.Minute)
	}
	for began := time.Now(); r.UploadsRoom() > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("uploads that have expired keep their room")
		}
	}
}
