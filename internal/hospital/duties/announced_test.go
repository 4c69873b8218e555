package duties

import (
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyAQuorumsCurrentAnnouncementIsPassedOnAndOnlyOnce(t *testing.T) {
	c := lt.New(4)
	expiring := func(in time.Duration) *wire.Signed {
		return c.Key("ada").Sign(c.Trust.ID, &wire.Submission{ExpiresMs: time.Now().Add(in).UnixMilli()})
	}
	signed := func(members []uint32, change func(*wire.Announcement)) *wire.Announced {
		s := &wire.Announced{Announcement: &wire.Announcement{Tally: &wire.Tally{Id: wire.Hash(nil), Submission: expiring(time.Hour)}}}
		change(s.Announcement)
		for _, member := range members {
			signature := ed25519.Sign(c.Member(member).Signer(), ledger.AnnouncementDigest(c.Trust.ID, s.Announcement))
			s.Endorsements = append(s.Endorsements, &wire.Endorsement{Member: member, Signature: signature})
		}
		return s
	}
	asItIs := func(*wire.Announcement) {}
	good, altered := signed(c.Quorum(), asItIs), signed(c.Quorum(), asItIs)
	altered.Announcement.Seats = []uint32{7}
	for name, test := range map[string]struct {
		news   *wire.Announced
		passed int
		isLie  bool
	}{
		"good":               {good, 1, false},
		"empty":              {new(wire.Announced), 0, true},
		"too few":            {signed(c.Quorum()[1:], asItIs), 0, true},
		"altered":            {altered, 0, true},
		"another roster":     {signed(c.Quorum(), func(a *wire.Announcement) { a.Roster++ }), 0, false},
		"another generation": {signed(c.Quorum(), func(a *wire.Announcement) { a.Generation = wire.Hash(nil) }), 0, false},
		"expired":            {signed(c.Quorum(), func(a *wire.Announcement) { a.Tally.Submission = expiring(-time.Second) }), 0, false},
		"a later format":     {signed(c.Quorum(), func(a *wire.Announcement) { a.Tally.ReportFormat = 99 }), 0, false},
	} {
		f := NewFollower(&site.Site{Trust: c.Trust, Verifier: checkpoint.NewVerifier(c.Trust)}, nil, slog.Default())
		f.Duties.Set(&State{Height: 1})
		if err := f.hear(nil, []*wire.Announced{test.news, test.news}); (err != nil) != test.isLie || len(f.Announced) != test.passed {
			t.Errorf("%s: %d passed on, %v", name, len(f.Announced), err)
		}
		if test.isLie && (f.hear(nil, []*wire.Announced{good}) != nil || len(f.Announced) != 1) {
			t.Errorf("%s: it kept the true one out", name)
		}
		if test.passed > 0 {
			(<-f.Announced).Lapse()
			next := []*wire.Announced{signed(c.Quorum(), func(a *wire.Announcement) { a.Tally.Id[0]++ })}
			if f.hear(nil, next) != nil || len(f.Announced) != 0 || f.hear(new(site.Member), next) != nil || len(f.Announced) != 1 {
				t.Error("after a lapse, its member is still heeded, or another is not")
			}
		}
	}
}
