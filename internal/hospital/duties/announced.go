package duties

import (
	"bytes"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	waitingAnnouncements = 64
	// rememberedAnnouncements is more than a rush brings before the first has expired.
	rememberedAnnouncements = 1 << 14
	// unheededFor is how long a member's announcements are passed over once one has lapsed. A liar could otherwise
	// keep a hospital that has restarted busy with old ones, and a ledger that has stalled with new ones.
	unheededFor = 30 * time.Second
)

// An Announcement is a quorum's word that it will save a submission.
type Announcement struct {
	*wire.Announcement
	// Lapse is to be called if the ledger does not ask for its report in time.
	Lapse func()
}

// hear passes on the announcements that are new and current. It fails on one that no quorum has signed.
func (f *Follower) hear(from *site.Member, news []*wire.Announced) error {
	if lapsed, has := f.lapsed.Load(from); has && time.Since(lapsed.(time.Time)) < unheededFor {
		return nil
	}
	known, _ := f.Duties.Get()
	trust := f.site.Verifier.Trust()
	for _, signed := range news {
		a := signed.GetAnnouncement()
		t := a.GetTally()
		if f.heard.Contains(string(t.GetId())) || known.Height == 0 || a.GetRoster() != trust.Epoch() || !bytes.Equal(a.GetGeneration(), known.Generation) {
			continue
		}
		if err := identity.CheckQuorum(trust.Latest(), "announcement", ledger.AnnouncementDigest(trust.ID, a), signed.GetEndorsements()); err != nil {
			return err
		}
		submission, err := form.SubmissionOf(t)
		if err != nil {
			return err
		}
		again, _ := f.heard.ContainsOrAdd(string(t.GetId()), struct{}{})
		if again || time.Now().UnixMilli() > submission.ExpiresMs || version.Reports.Check(t.ReportFormat) != nil || version.Figures.Check(t.Figures) != nil {
			continue
		}
		select {
		case f.Announced <- Announcement{a, func() { f.lapsed.Store(from, time.Now()) }}:
		default:
		}
	}
	return nil
}
