package hospital

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital asks all members again after so long without a coin, and then ever more rarely. Shares of
// two sharings do not mix, so when the members change, neither those before nor those after may be enough.
const firstCoinPatience, longestCoinPatience = 3 * time.Second, 20 * time.Second

// tossCoin returns the coin that picks the sample of some committed results, with its proof.
// It waits for no member beyond the first quorum whose shares are good. It returns errConflict if the members have answered for other results.
func (t *task) tossCoin(ctx context.Context, digest []byte) (coin.Value, *wire.Coin, error) {
	defer steps.Time("coin")()
	request := &wire.Request{Is: &wire.Request_Commitment{Commitment: t.form.Commit(t.key, digest)}}
	for tries := 0; ; tries++ {
		form := t.form
		if latest, ok := t.sharings.Load(form.Enrolment.KeyEpoch); ok {
			form.Key = latest.(*tally.Key)
		}
		c := &coinCollector{
			hospital: t.hospital, sharing: ledger.Sharing(form.Key), answers: map[int]*wire.Signed{},
			ahead: link.NewPoll[int, bool](t.faulty() + 1),
			asked: &wire.CoinAnswer{Tally: form.Tally.Number, Seat: form.Enrolment.Seat, Digest: digest},
			toss:  ledger.SampleToss(form.Consortium, form.Key, form.Tally, form.Enrolment.Seat, digest),
		}
		asking, cancel := context.WithTimeout(ctx, wait.Backoff(tries, firstCoinPatience, longestCoinPatience))
		err := t.broadcaster.ask(asking, form.Tally.Number, request, c.take)
		cancel()
		if err == nil && c.proof != nil {
			return c.value, &wire.Coin{Sharing: c.sharing, Proof: c.proof}, nil
		}
		if ctx.Err() != nil || errors.Is(err, errConflict) {
			return coin.Value{}, nil, cmp.Or(ctx.Err(), err)
		}
		if err := t.readSharing(ctx, form.Enrolment.KeyEpoch); err != nil {
			t.log.Debug("waiting for a coin", "tally", form.Tally.Number, "reason", err)
		}
	}
}

// readSharing learns from the ledger how a key is shared now.
func (h *hospital) readSharing(ctx context.Context, epoch uint32) error {
	_, err := wait.Shared(ctx, &h.reading, fmt.Sprint(epoch), func() (*tally.Key, error) {
		self, _, err := h.readSelf(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		key, err := self.Key(epoch)
		if err == nil {
			h.sharings.Store(epoch, key)
		}
		return key, err
	})
	return err
}

// A coinCollector gathers the shares of one toss under one sharing. It is for one goroutine.
type coinCollector struct {
	*hospital
	toss    *coin.Toss
	sharing uint32
	asked   *wire.CoinAnswer // what every answer must repeat

	answers   map[int]*wire.Signed // by route
	unchecked []tally.SentShare
	senders   []int // the route of each of those
	good      []*coin.Share
	ahead     *link.Poll[int, bool] // the routes that answered under a later sharing

	value coin.Value
	proof []byte
}

// take reports whether the coin is complete, or cannot be under this sharing. A member for which it
// returns an error is asked again. One whose share is false is not.
func (c *coinCollector) take(route int, reply *wire.Answer) (enough bool, _ error) {
	// The share's own proof says whose it is. The signature matters only as evidence against a liar.
	signed := reply.GetCoinAnswer()
	answer, err := wire.Decode[wire.CoinAnswer](signed.GetPayload())
	if err != nil {
		return false, err
	}
	member := identity.ByKey(identity.PastAndPresent(c.client.Trust().Latest()), signed.GetAuthor())
	switch {
	case answer.Tally != c.asked.Tally || answer.Seat != c.asked.Seat || !bytes.Equal(answer.Digest, c.asked.Digest):
		return false, errors.New("this answers another commitment")
	case answer.Sharing > c.sharing:
		c.ahead.Add(route, true)
		return c.ahead.Agreed(), nil
	case answer.Sharing < c.sharing || member == nil:
		return false, errors.New("this member is behind")
	}
	c.answers[route] = signed
	c.unchecked, c.senders = append(c.unchecked, tally.SentShare{Member: member.Id, Bytes: answer.Share}), append(c.senders, route)
	if len(c.good)+len(c.unchecked) < identity.Quorum(len(c.members)) {
		return false, nil
	}

	shares, errs := c.toss.CheckShares(c.unchecked)
	for i, share := range shares {
		if errs[i] != nil {
			c.exposeCoinShare(c.answers[c.senders[i]], errs[i])
			continue
		}
		c.good = append(c.good, share)
	}
	c.unchecked, c.senders = nil, nil
	c.value, c.proof, err = c.toss.Combine(c.good)
	return err == nil, nil
}

// exposeCoinShare puts a member's false share on record, in the background. The ledger takes one for each member.
func (h *hospital) exposeCoinShare(signed *wire.Signed, flaw error) {
	if _, err := identity.Verify[wire.CoinAnswer](h.trust.ID, signed); err != nil {
		return
	}
	if _, done := h.exposed.LoadOrStore(string(signed.Author), true); done {
		return
	}
	h.log.Warn("a member signed a false share of a coin", "reason", flaw)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		defer cancel()
		err := h.client.Post(ctx, &wire.Entry{Step: &wire.Entry_FalseCoinShare{FalseCoinShare: signed}})
		if err != nil && wire.ReasonOf(err) == wire.Reason_REASON_UNSPECIFIED {
			h.exposed.Delete(string(signed.Author)) // the ledger was out of reach, so its next lie is tried
		}
	}()
}
