package assembly

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func reportOf(size int) []byte {
	report := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(report)
	return report
}

func assemble(t *testing.T, s *Store, hospital string, coded *wire.CodedReport) ([]byte, error) {
	if err := s.Await(t.Context(), hospital, coded); err != nil {
		return nil, err
	}
	return s.Join(hospital, coded)
}

func TestTheHonestMembersFragmentsGiveTheReportAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(4, 5))
		for _, members := range []int{4, 7, 12, 13, identity.MaxMembers} {
			code := fragments.CodeFor(members)
			s := NewStore()
			for range 20 {
				report, began := reportOf(70_000+rng.IntN(100_000)), time.Now()
				coded, pieces := code.Cut(report)
				for turn, member := range rng.Perm(members) {
					if turn < identity.Faulty(members) {
						pieces[member][0]++
					}
					time.AfterFunc(time.Duration(rng.IntN(3))*time.Millisecond, func() { s.Add(string(rune(member)), "h", pieces[member]) })
				}
				time.Sleep(time.Millisecond)
				got, err := assemble(t, s, "h", coded)
				if err != nil || !bytes.Equal(got, report) || time.Since(began) > 2*time.Millisecond {
					t.Fatalf("%d members: %v after %v", members, err, time.Since(began))
				}
			}
			time.Sleep(heldFor + time.Second)
			synctest.Wait()
			if len(s.held)+len(s.awaited) > 0 {
				t.Errorf("%d fragments and %d waits are left", len(s.held), len(s.awaited))
			}
		}
	})
}

func TestWhatIsNoReportIsRefused(t *testing.T) {
	code := fragments.CodeFor(12)
	for name, c := range map[string]struct {
		hospital  string
		fragments int
		bend      func(*wire.CodedReport)
	}{
		"a fragment too few":                      {"h", 8, nil},
		"another hospital's fragments":            {"other", 12, nil},
		"a hash too few":                          {"h", 12, func(c *wire.CodedReport) { c.Hashes = c.Hashes[1:] }},
		"no hash":                                 {"h", 12, func(c *wire.CodedReport) { c.Hashes = nil }},
		"more hashes than any roster has members": {"h", 12, func(c *wire.CodedReport) { c.Hashes = slices.Repeat(c.Hashes, 22) }},
		"a short hash":                            {"h", 12, func(c *wire.CodedReport) { c.Hashes[3] = c.Hashes[3][1:] }},
		"more than its fragments hold":            {"h", 12, func(c *wire.CodedReport) { c.ReportBytes += 9 }},
		"less than they hold":                     {"h", 12, func(c *wire.CodedReport) { c.ReportBytes /= 2 }},
		"more than any report":                    {"h", 12, func(c *wire.CodedReport) { c.ReportBytes = wire.MaxReportBytes + 1 }},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := NewStore()
			coded, pieces := code.Cut(reportOf(100_000))
			for _, piece := range pieces[:c.fragments] {
				s.Add("peer", c.hospital, piece)
			}
			if c.bend != nil {
				c.bend(coded)
			}
			_, err := assemble(t, s, "h", coded)
			if (c.bend == nil && connect.CodeOf(err) != link.CodeUploadFirst) || (c.bend != nil && wire.ReasonOf(err) != wire.Reason_REASON_MALFORMED) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}

func TestAFloodOfFragmentsCrowdsOutOnlyItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		code, report := fragments.CodeFor(12), reportOf(100_000)
		s := NewStore()
		coded, pieces := code.Cut(report)
		flood := func(sender, hospital string) {
			for i := range uint64(70) {
				junk := make([]byte, fragments.MaxBytes)
				binary.BigEndian.PutUint64(junk, i)
				s.Add(sender, hospital, junk)
			}
		}
		for _, piece := range pieces {
			s.Add("liar", "h", piece)
		}
		flood("liar", "h")
		for _, piece := range pieces {
			s.Add("peer", "h", piece)
		}
		flood("peer", "hostile")
		synctest.Wait()
		if held := s.pool.Held(fair.Owner{"liar"}) + s.pool.Held(fair.Owner{"peer"}); held > heldBytes {
			t.Errorf("%d bytes are held", held)
		}
		if got, err := assemble(t, s, "h", coded); !bytes.Equal(got, report) {
			t.Errorf("the report was lost: %v", err)
		}
	})
}

func FuzzACodedReportGivesItsSizeOrAnError(f *testing.F) {
	code := fragments.CodeFor(12)
	coded, pieces := code.Cut(reportOf(30_000))
	f.Add(wire.Encode(coded))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		coded, err := wire.Decode[wire.CodedReport](encoded)
		if err != nil {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			s := NewStore()
			for _, piece := range pieces {
				s.Add("peer", "h", piece)
			}
			if got, err := assemble(t, s, "h", coded); err == nil && len(got) != int(coded.ReportBytes) {
				t.Errorf("got %d bytes for %d", len(got), coded.ReportBytes)
			}
			time.Sleep(heldFor + time.Second)
		})
	})
}
