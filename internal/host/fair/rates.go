package fair

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

// remembered is how many parties' rates are kept. One that is forgotten starts afresh.
const remembered = 8192

// Rates limits each party's use of what is never given back, such as disk or room on the ledger.
type Rates struct {
	perSecond rate.Limit
	burst     int

	mu     sync.Mutex
	owners *simplelru.LRU[string, *rate.Limiter]
}

// NewRates returns rates that allow each party burst at once, and perSecond in the long run.
func NewRates(perSecond float64, burst int) *Rates {
	owners, _ := simplelru.NewLRU[string, *rate.Limiter](remembered, nil) // fails only for no room
	return &Rates{perSecond: rate.Limit(perSecond), burst: burst, owners: owners}
}

// Take takes n and returns 0, or takes nothing and returns how long owner must wait.
// With n = 0 it tells whether owner has anything left.
func (r *Rates) Take(owner string, n int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	limiter, now := r.limiterOf(owner), time.Now()
	if short := float64(max(n, 1)) - limiter.TokensAt(now); short > 0 {
		return max(time.Duration(short/float64(r.perSecond)*float64(time.Second)), 1)
	}
	limiter.AllowN(now, n)
	return 0
}

// Charge takes one for something that owner has had already, even if that leaves it in debt.
// So it gains nothing by asking for many things at once.
func (r *Rates) Charge(owner string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limiterOf(owner).Reserve()
}

// Reserve takes n, up to a burst, even if that leaves owner in debt, and returns how long it must wait to be out of that.
func (r *Rates) Reserve(owner string, n int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.limiterOf(owner).ReserveN(time.Now(), min(n, r.burst)).Delay()
}

func (r *Rates) limiterOf(owner string) *rate.Limiter {
	limiter, ok := r.owners.Get(owner)
	if !ok {
		limiter = rate.NewLimiter(r.perSecond, r.burst)
		r.owners.Add(owner, limiter)
	}
	return limiter
}
