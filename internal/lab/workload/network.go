package workload

import "time"

// sites is how many places there are. Members, hospitals, teams and readers are each dealt out to them in turn.
const sites = 3

// A Network is emulated between the parties. What is 0 is not.
type Network struct {
	RoundTripMS float64 `json:"round_trip_ms,omitempty"` // between two sites
	// Each party has a line of its own, with this rate each way.
	MemberMbit   float64 `json:"member_mbit,omitempty"`
	HospitalMbit float64 `json:"hospital_mbit,omitempty"`
	TeamMbit     float64 `json:"team_mbit,omitempty"`
}

// RoundTrip returns that between the parties with these indexes, of whatever kinds.
func (n Network) RoundTrip(a, b int) time.Duration {
	if a%sites == b%sites {
		return 0
	}
	return Seconds(n.RoundTripMS / 1000).Duration()
}

func (n Network) validate(p *problems) {
	const maxRoundTripMS, leastMbit, mostMbit = 10_000, 0.01, 1_000_000
	within(p, "network.round_trip_ms", n.RoundTripMS, 0, maxRoundTripMS)
	rate := func(key string, mbit float64) {
		p.require(mbit == 0 || (leastMbit <= mbit && mbit <= mostMbit), "network."+key,
			"must be from %v to %d, not %v; leave it out for a line with no limit", leastMbit, mostMbit, mbit)
	}
	rate("member_mbit", n.MemberMbit)
	rate("hospital_mbit", n.HospitalMbit)
	rate("team_mbit", n.TeamMbit)
}
