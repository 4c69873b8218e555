// Package membertest lets one part of a member be tested alone, on a real replica that follows a test consortium.
package membertest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// NoPeers drops every message.
type NoPeers struct{}

func (NoPeers) Broadcast(*wire.GossipMessage)    {}
func (NoPeers) Send(uint32, *wire.GossipMessage) {}

// Replica returns a member's replica, and a function that brings it up to c's height and certifies that.
func Replica(t testing.TB, c *lt.Consortium, member uint32) (r *replica.Replica, catchUp func()) {
	db := lt.Must(statedb.Open(t.TempDir()))
	r = lt.Must(replica.Open(replica.Config{DB: db, Key: c.Member(member), Trust: c.Trust, Peers: NoPeers{}, Committed: func(*wire.Block, []error) {}}))
	t.Cleanup(func() { r.Close(); db.Close() })
	catchUp = func() { follow(r, c) }
	catchUp()
	return r, catchUp
}

// Backlog returns a consortium of five hospitals with so many tallies collecting.
func Backlog(tallies int) *lt.Consortium {
	c := lt.New(4)
	var teams []string
	for i := range tallies/ledger.DailyQuota + 1 {
		teams = append(teams, fmt.Sprint("team", i))
	}
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), teams...)
	vouch := &wire.Vouch{ClockMs: c.At.TimeMs}
	for i := range tallies {
		signed := c.Submission(teams[i/ledger.DailyQuota], "sepsis", fmt.Sprint(i), ledger.Day(c.At.TimeMs+lt.StepMs))
		vouch.Offers = append(vouch.Offers, &wire.OfferRef{Submission: signed})
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	return c
}
