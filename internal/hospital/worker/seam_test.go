package worker

import (
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A fakeCoordinator notes what a task tells it. It has no members to ask, and no key.
type fakeCoordinator struct {
	KeyHolder
	duty               atomic.Pointer[wire.Duty]
	stage              atomic.Int32
	inSandbox, outside atomic.Int32 // claims
}

func (c *fakeCoordinator) Duty() *wire.Duty   { return c.duty.Load() }
func (c *fakeCoordinator) Reach(s Stage)      { c.stage.Store(int32(s)) }
func (c *fakeCoordinator) SuspectsTeam() bool { return c.inSandbox.Load()+c.outside.Load() > 0 }

func (c *fakeCoordinator) Claim(inSandbox bool) {
	if inSandbox {
		c.inSandbox.Add(1)
	} else {
		c.outside.Add(1)
	}
}

func (t *task) told() *fakeCoordinator { return t.coordinator.(*fakeCoordinator) }

func (c *fakeCoordinator) RoundSecret() [32]byte { return [32]byte{1} }
