package web

import (
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// summary is what every page of a challenge says about it.
type summary struct {
	*wire.ChallengeSpec
	Phase         ledger.Phase
	Suspension    ledger.Suspension
	Opens, Closes string // or ""
	Ranking       *metrics.Metric
	Teams         uint32
	HasFinal      bool
	Tab           string
	Amended       []string // when each amendment passed
	Approvers     []string

	// Final means that the rest is about the challenge's final, which has its own test sets and its own board.
	Final     bool
	Hospitals []string
	Records   uint64
	Scores    uint64
	// LeastThreshold is how few members could decrypt, if that is fewer than the present threshold, and otherwise 0.
	LeastThreshold int
	Budget         *score.Budget // nil if scores are exact counts
	panel          *wire.Panel
	tables         []target.Table
}

func summarise(v *ledger.View, name string, final bool) (*summary, error) {
	const missing = "There is no challenge by that name. The first page lists them all."
	if identity.CheckName(name) != nil {
		return nil, notFound(missing)
	}
	admitted, err := v.Challenge(name)
	if err != nil {
		return nil, orNotFound(err, missing)
	}
	spec, panel := admitted.Spec, form.TestPanel(name)
	final = final || spec.NoBoard // the final's is then its only board
	c := &summary{
		ChallengeSpec: spec, Phase: ledger.PhaseOf(admitted), Opens: whenSet(spec.OpensMs), Closes: whenSet(spec.ClosesMs),
		tables: target.Tables(spec.Targets), Teams: admitted.Teams, HasFinal: form.HasFinal(spec), Final: final,
	}
	c.Ranking, c.Approvers = &c.headline()[0], admitted.Approvers
	for _, at := range admitted.Amended {
		c.Amended = append(c.Amended, whenSet(at.TimeMs))
	}
	if final {
		panel = form.PanelOfFinal(spec)
		if !c.HasFinal {
			return nil, notFound("This challenge has no final. Its leaderboard is its result.")
		}
	}
	c.Suspension, err = v.Suspension(name)
	if err != nil {
		return nil, err
	}
	c.panel, err = v.Panel(panel)
	if err != nil {
		return nil, err
	}
	for _, seat := range c.panel.Seats {
		c.Hospitals, c.Records = append(c.Hospitals, seat.Hospital), c.Records+seat.Records
	}
	slices.Sort(c.Hospitals)
	if spec.Noise != nil {
		account, err := v.Account(panel)
		if err != nil {
			return nil, err
		}
		c.Budget = new(score.BudgetOf(form.InPhase(spec, final), account.Spent))
	}
	c.LeastThreshold, err = v.OutgrownThreshold(name)
	if err != nil {
		return nil, err
	}
	end, err := v.Board(ledger.BoardName(name, final))
	c.Scores = end.GetRows()
	return c, err
}

// FinalDecides reports whether the challenge's result is that of a final. One that was withdrawn has none.
func (c *summary) FinalDecides() bool { return c.HasFinal && c.Phase != ledger.Withdrawn }

// onChallenge is for the addresses that name a challenge, or its final.
func (s *Site) onChallenge(final bool, build func(*visit, *summary) (*response, error)) handler {
	return s.current(func(v *visit) (*response, error) {
		c, err := summarise(v.view, v.PathValue("name"), final)
		if err != nil {
			return nil, err
		}
		return build(v, c)
	})
}

func whenSet(timeMs int64) string {
	if timeMs == 0 {
		return ""
	}
	return when(time.UnixMilli(timeMs))
}

// Board is the address of the board that the summary is about.
func (c *summary) Board() string { return "/challenges/" + ledger.BoardName(c.Name, c.Final) }

// headline returns the metric that ranks, and those to show beside it.
func (c *summary) headline() []metrics.Metric {
	return c.titled(metrics.Headline(c.tables, c.RankBy, 4))
}

// titled changes the titles of the metrics that are means over several tables, so that they say so.
func (c *summary) titled(list []metrics.Metric) []metrics.Metric {
	for i, m := range list {
		list[i].Title = m.TitleIn(c.tables)
	}
	return list
}

// Outlook says what the challenge's proofs of inference show.
func (c *summary) Outlook() score.Outlook { return score.OutlookOf(c.ChallengeSpec, c.Records, nil) }

// IsOver reports whether the challenge will never take another submission.
func (c *summary) IsOver() bool { return c.Phase == ledger.Closed || c.Phase == ledger.Withdrawn }

// IsFull reports whether as many teams are invited as the privacy budget is for.
func (c *summary) IsFull() bool { return c.Noise != nil && c.Teams >= c.Noise.Teams }

// Revoked names the hospitals that report no more.
func (c *summary) Revoked() []string { return ledger.RevokedHospitals(c.panel) }

// NeedsEveryone reports whether every score waits for every hospital.
func (c *summary) NeedsEveryone() bool {
	return form.NeedsEveryHospital(c.ChallengeSpec, len(c.Hospitals))
}

// Heading is the challenge's title, or its name if it has none.
func (c *summary) Heading() string {
	if visible(c.Title) == "" {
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
		c, err := summarise(v.view, name, false)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return s.render(v, page{Template: "challenges", Title: "Challenges", Section: "challenges", Live: true, Data: all})
}

// shownFeatures keeps an image's pixels from filling the page. The schema has them all.
const shownFeatures = 100

func (s *Site) about(v *visit, c *summary) (*response, error) {
	c.Tab = "about"
	data := struct {
		*summary
		Shown                   []string
		Dictionary              []challenge.Entry
		Given, Asked            []challenge.Entry
		Quota                   int
		Takes, Gives, Downloads string
	}{c, c.Features[:min(len(c.Features), shownFeatures)], challenge.Dictionary(c.ChallengeSpec), challenge.Given(c.ChallengeSpec), challenge.Asked(c.ChallengeSpec), ledger.DailyQuota,
		challenge.Takes(c.ChallengeSpec), challenge.Gives(c.ChallengeSpec), s.downloads}
	return s.render(v, page{Template: "about", Title: c.Heading(), Section: "challenges", Live: true, Data: data})
}

func schema(_ *visit, c *summary) (*response, error) {
	return text("application/json", challenge.TableSchema(c.ChallengeSpec)).savedAs("schema.json"), nil
}

func sample(v *visit, c *summary) (*response, error) {
	file, err := ledger.JoinSample(c.ChallengeSpec, v.view.SamplePart)
	if err != nil {
		return nil, orNotFound(err, "The ledger has no sample data for this challenge. Ask its organiser.")
	}
	// The organiser chose these bytes, so a browser must never take them for a page.
	return binary("application/octet-stream", file).savedAs(c.Sample.Name), nil
}
