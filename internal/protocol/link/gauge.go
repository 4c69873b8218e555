package link

import "time"

// Every transfer, in either direction, goes to or from one member at a time and judges it by these.
const (
	// A member's rate is measured over trialTime.
	trialTime = 3 * time.Second
	// longestPause is the most that a transfer may stand still before its member is in doubt.
	longestPause = 6 * time.Second
	// longestOutage is how long a transfer that is under way waits for a line that is down.
	longestOutage = 30 * time.Second
	// ampleRate, in bytes a second, is enough of any one member.
	ampleRate = 4 << 20
	// A member drips if another would be so many times as quick.
	dripParts = 4
)

// A gauge follows the bytes that one member sends or takes. Its zero value is ready.
type gauge struct {
	moved int64
	spent time.Duration // in moving those

	// rate is the better of the last two trials', so that one cut of the line is not taken for dripping. It is 0 until the first.
	rate, latestRate float64
	trialBytes       int64
	trialSpent       time.Duration
}

// add counts what has moved in some time, and reports whether that ends a trial.
func (g *gauge) add(bytes int64, took time.Duration) (isMeasured bool) {
	if bytes > 0 {
		g.moved, g.spent = g.moved+bytes, g.spent+took
	}
	g.trialBytes, g.trialSpent = g.trialBytes+bytes, g.trialSpent+took
	if g.trialSpent < trialTime {
		return false
	}
	latest := float64(g.trialBytes) / g.trialSpent.Seconds()
	g.rate, g.latestRate = max(latest, g.latestRate), latest
	g.trialBytes, g.trialSpent = 0, 0
	return true
}

// patience returns how long the member may stand still, if so many bytes would cross the line in vain once it was left.
// That is twice what they take: on a line where that is long, so is the pause after one lost packet.
func (g *gauge) patience(least time.Duration, atStake int64) time.Duration {
	share := float64(min(atStake, g.moved)) / float64(max(g.moved, 1))
	return max(least, min(time.Duration(2*share*float64(g.spent)), longestPause))
}
