package client

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// slowClockPatience is how long a request is signed again while the members say that it has expired, and this machine's clock that it has not.
const slowClockPatience = 10 * time.Second

// A lifetime dates one request, each time that it is signed.
type lifetime struct {
	client *Client
	// early counts the refusals for having expired that came too early by this machine's clock, the first of them at since.
	early int
	since time.Time
}

// expiry returns the time after which the request is void if it is signed now. The ledger's own time stands in for a clock
// that is slow. An idle ledger's lags by up to a request's whole life, which is added once f+1 members have shown the need.
func (l *lifetime) expiry() int64 {
	expiry := max(time.Now().UnixMilli(), l.client.ledgerMs.Load()) + ledger.RequestLifeMs
	if l.early > 1 {
		expiry += ledger.RequestLifeMs
	}
	return expiry
}

// lapsed notes that the members refuse the request as expired. It returns an error once signing again has not helped.
func (l *lifetime) lapsed(expiresMs int64) error {
	if ledger.Expired(expiresMs, time.Now().UnixMilli()) {
		return nil
	}
	if l.early == 0 {
		l.since = time.Now()
	}
	l.early++
	if l.early < 3 || time.Since(l.since) < slowClockPatience {
		return nil
	}
	return wire.Refuse(wire.Reason_REASON_WRONG_DAY, "the members refuse this as expired, since this machine's clock is behind theirs; set it, and try again")
}
