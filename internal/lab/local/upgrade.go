package local

import (
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/config"
)

// upgradeUnfinished prepares a folder whose set-up version 1 began, so that this program's steps can be taken there.
func (c *Consortium) upgradeUnfinished() error {
	if c.Trust.Genesis.Rules > 1 {
		return nil
	}
	for _, n := range c.Hospitals {
		if err := c.addConsents(n); err != nil {
			return err
		}
	}
	return nil
}

// addConsents gives the settings that version 1 laid out what a layout states now, and version 1 did not ask for.
func (c *Consortium) addConsents(n *Node) error {
	cfg := new(hospital.Config)
	if err := config.Read(n.Config(), cfg); err != nil { // as written, so that the paths in it stay relative
		return err
	}
	cfg.OneRowPerPatient = true
	for _, joined := range cfg.Challenges {
		acceptBudget(cfg, joined.Training.Epsilon, joined.Training.Delta)
	}
	return cfg.Write(n.Config())
}
