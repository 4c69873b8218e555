// Package fragments cuts a report into one fragment for each of n members, any n − f of which give it back.
//
// A hospital on a narrow line sends each member one fragment, which that member passes on to the others. So the hospital sends
// 4/3 of its report, and not n copies. docs/reference/protocol/streams.md has the steps.
package fragments

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// MaxBytes bounds a fragment. A report that would have larger ones goes whole.
	MaxBytes = 1 << 20
	// Members pass on the fragments of so many bytes of one hospital's reports: twice what the largest sends at the peak of a rush.
	// Each fragment costs a member n − 1 copies, so a hospital could otherwise fill their lines.
	ReportBytesPerSecond, ReportBytesAtOnce = 2500 << 10, 4 * wire.MaxReportBytes
	// wholeBytes is the most that all copies of a report may take, for it to go whole on any line. That saves a hop, and the members' work.
	wholeBytes = 256 << 10
	// Among more than Crowd hospitals, that is CrowdedWholeBytes. Each member would pass on over 3 MB a score, to spare each hospital a tenth of that.
	Crowd, CrowdedWholeBytes = 100, 2 * wholeBytes
)

// A Code is the Reed–Solomon code for one number of members. It is safe for concurrent use.
type Code struct {
	members, needed int
	encoder         reedsolomon.Encoder
}

var codes [identity.MaxMembers + 1]struct {
	once sync.Once
	*Code
}

// CodeFor returns the code for from 1 to [identity.MaxMembers].
func CodeFor(members int) *Code {
	c := &codes[members]
	c.once.Do(func() { c.Code = newCode(members) })
	return c.Code
}

// CodeOf returns the code with which a report was cut, and refuses one that [Code.Cut] could not have returned.
// It goes by the number of fragments, so a hospital and a member need not agree on who the members are.
func CodeOf(coded *wire.CodedReport) (*Code, error) {
	members, isNoHash := len(coded.GetHashes()), func(hash []byte) bool { return len(hash) != wire.HashSize }
	if members < 1 || members > identity.MaxMembers || slices.ContainsFunc(coded.Hashes, isNoHash) || !CodeFor(members).Suits(int(coded.ReportBytes)) {
		return nil, errMalformed
	}
	return CodeFor(members), nil
}

func newCode(members int) *Code {
	faulty := identity.Faulty(members)
	// The cache has a matrix for each set of missing fragments, and many members have too many sets.
	encoder, err := reedsolomon.New(members-faulty, faulty, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(faulty <= 4))
	if err != nil {
		panic(err) // it takes from 1 to 256 fragments
	}
	return &Code{members, members - faulty, encoder}
}

// Needed returns how many fragments give a report back.
func (c *Code) Needed() int { return c.needed }

func (c *Code) fragmentBytes(reportBytes int) int { return (reportBytes + c.needed - 1) / c.needed }

// Suits reports whether a report of this size is to be cut up.
func (c *Code) Suits(reportBytes int) bool {
	return c.needed < c.members && reportBytes*c.members > wholeBytes && reportBytes <= wire.MaxReportBytes && c.fragmentBytes(reportBytes) <= MaxBytes
}

// Cut returns the fragments of a report that suits the code, and what names them.
func (c *Code) Cut(report []byte) (*wire.CodedReport, [][]byte) {
	size := c.fragmentBytes(len(report))
	all := make([]byte, size*c.members)
	copy(all, report)
	fragments := slices.Collect(slices.Chunk(all, size))
	if err := c.encoder.Encode(fragments); err != nil {
		panic(err) // their number and sizes are right
	}
	return &wire.CodedReport{ReportBytes: uint32(len(report)), Hashes: lists.Map(fragments, wire.Hash)}, fragments
}

var errMalformed = wire.Refuse(wire.Reason_REASON_MALFORMED, "these are not the fragments of a report")

// Join returns a report for which [CodeOf] gives this code, from enough of its fragments. The caller has matched those to their hashes,
// and gives nil for the others. Join may fill those in.
func (c *Code) Join(coded *wire.CodedReport, fragments [][]byte) ([]byte, error) {
	size := c.fragmentBytes(int(coded.ReportBytes))
	if slices.ContainsFunc(fragments, func(fragment []byte) bool { return fragment != nil && len(fragment) != size }) {
		return nil, errMalformed
	}
	// The library rebuilds a missing fragment in an empty slice that has the room, so each is written where it belongs.
	report := make([]byte, size*c.needed)
	for i, fragment := range fragments[:c.needed] {
		place := report[i*size : (i+1)*size : (i+1)*size]
		fragments[i] = place[:copy(place, fragment)]
	}
	if err := c.encoder.ReconstructData(fragments); err != nil {
		return nil, errMalformed
	}
	return report[:coded.ReportBytes], nil
}
