package web

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/metrics"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// summary is what every page of a challenge says about it.
type summary struct {
	*wire.ChallengeSpec
	Phase     string
	Ranking   *metrics.Metric
	Teams     uint32
	Hospitals []string
	Records   uint64
	Scores    uint64
	Tab       string

	panel *wire.Panel
}

func summarise(v *ledger.View, name string) (*summary, error) {
	const missing = "There is no challenge by that name. The first page lists them all."
	if identity.CheckName(name) != nil {
		return nil, notFound(missing)
	}
	challenge, err := v.Challenge(name)
	if err != nil {
		return nil, orNotFound(err, missing)
	}
	c := &summary{ChallengeSpec: challenge.Spec, Phase: "upcoming", Teams: challenge.Teams, Ranking: metrics.Find(challenge.Spec.RankBy)}
	if challenge.Open {
		c.Phase = "open"
	}
	if c.panel, err = v.Panel(ledger.TestPanel(name)); err != nil {
		return nil, err
	}
	for _, seat := range c.panel.Seats {
		c.Hospitals, c.Records = append(c.Hospitals, seat.Hospital), c.Records+seat.Records
	}
	slices.Sort(c.Hospitals)
	end, err := v.Board(name)
	c.Scores = end.GetRows()
	return c, err
}

// Heading is the challenge's title, or its name if it has none.
func (c *summary) Heading() string {
	if c.Title == "" {
		return capital(c.Name)
	}
	return c.Title
}

func (s *Site) challenges(v *visit) (*response, error) {
	directory, err := v.view.Directory()
	if err != nil {
		return nil, err
	}
	var all []*summary
	for _, name := range slices.Backward(directory.Challenges) {
		c, err := summarise(v.view, name)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return s.render(v, page{Template: "challenges", Title: "Challenges", Section: "challenges", Live: true, Data: all})
}

// shownFeatures keeps an image's pixels from filling the page. The schema has them all.
const shownFeatures = 100

func (s *Site) about(v *visit) (*response, error) {
	c, err := summarise(v.view, v.PathValue("name"))
	if err != nil {
		return nil, err
	}
	c.Tab = "about"
	data := struct {
		*summary
		Shown []string
		Quota int
	}{c, c.Features[:min(len(c.Features), shownFeatures)], ledger.DailyQuota}
	return s.render(v, page{Template: "about", Title: c.Heading(), Section: "challenges", Data: data})
}
