package tallies

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATeamIsAskedForItsModelSoonAfterItsOnlyHolderFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pull{pullKey: pullKey{sponsor: 3}, began: time.Now()}
		go p.watch(t.Context())
		for range 5 {
			p.received.Add(1 << 20)
			time.Sleep(time.Second)
			if !p.isPromising() {
				t.Fatal("it is asked while the model is coming")
			}
		}
		time.Sleep(2 * promisingFor)
		if p.isPromising() {
			t.Error("it is still told to wait")
		}
	})
}
