package tallies

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/submitter"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// keyholder takes part in key generation, and holds this member's key shares. They live in memory
// only: the ledger and the identity key give them again.
type keyholder struct {
	key       *identity.Key
	replica   *replica.Replica
	submitter *submitter.Submitter
	log       *slog.Logger

	mu     sync.Mutex
	shares map[uint32]*tally.KeyShare // by sharing
}

func newKeyholder(key *identity.Key, replica *replica.Replica, submitter *submitter.Submitter, log *slog.Logger) *keyholder {
	return &keyholder{key: key, replica: replica, submitter: submitter, log: log, shares: map[uint32]*tally.KeyShare{}}
}

// share returns this member's share of a sealed cohort's sum. It is the only use of a key share,
// and only checked reports can make a sum.
func (k *keyholder) share(sum *tally.Sum) ([]byte, error) {
	keyShare, err := k.keyShare(uint32(sum.Epoch()))
	if err != nil {
		return nil, err
	}
	return keyShare.Share(sum)
}

func (k *keyholder) keyShare(sharing uint32) (*tally.KeyShare, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if keyShare := k.shares[sharing]; keyShare != nil {
		return keyShare, nil
	}
	ceremony, err := replica.Get(k.replica, func(v *ledger.View) (*dkg.Ceremony, error) { return v.Ceremony(sharing) })
	if err != nil {
		return nil, err
	}
	keyShare, err := ceremony.Share(k.key.DealKey())
	if err == nil {
		k.shares[sharing] = keyShare
	}
	return keyShare, err
}

func (k *keyholder) run(ctx context.Context) {
	reviewed := map[uint32]bool{} // finished ceremonies to which this member has nothing to add
	for wait.For(ctx, 100*time.Millisecond) {
		advanced, spoke := k.replica.Advanced(), false
		ceremonies, err := k.unfinished(reviewed)
		if err != nil {
			k.log.Warn("reading the key generation", "error", err)
		}
		for _, ceremony := range ceremonies {
			if k.speak(ctx, ceremony) {
				spoke = true
			} else if key := ceremony.Key(); key != nil {
				reviewed[ledger.Sharing(key)] = true
			}
		}
		if spoke {
			continue
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// unfinished returns the ceremony under way, and those behind each key's present shares that are not
// reviewed: a member that was away may have a complaint to make even after the end.
func (k *keyholder) unfinished(reviewed map[uint32]bool) (ceremonies []*dkg.Ceremony, err error) {
	err = k.replica.Read(func(v *ledger.View) error {
		agenda, agendaErr := v.Agenda()
		roster, rosterErr := v.Roster()
		if err := errors.Join(agendaErr, rosterErr); err != nil {
			return err
		}
		numbers := []uint32{agenda.Ceremony}
		for epoch := range roster.KeyEpoch {
			key, err := v.Key(epoch + 1)
			if err != nil {
				return err
			}
			numbers = append(numbers, ledger.Sharing(key))
		}
		for _, number := range numbers {
			if number == 0 || reviewed[number] {
				continue
			}
			ceremony, err := v.Ceremony(number)
			if err != nil {
				return err
			}
			ceremonies = append(ceremonies, ceremony)
		}
		return nil
	})
	return ceremonies, err
}

// speak sends this member's next message in a ceremony, and reports whether there was one.
func (k *keyholder) speak(ctx context.Context, ceremony *dkg.Ceremony) bool {
	var previous *tally.KeyShare
	if key := ceremony.Config().Previous; key != nil {
		previous, _ = k.keyShare(ledger.Sharing(key)) // a newcomer has none, and only reviews
	}
	message := ceremony.Next(k.key.DealKey(), previous)
	if message == nil {
		return false
	}
	dealing := &wire.Dealing{Ceremony: uint32(ceremony.Config().Epoch), Message: &wire.Dealing_Review{Review: message.Review}}
	if message.Deal != nil {
		dealing.Message = &wire.Dealing_Deal{Deal: message.Deal}
	}
	if err := k.submitter.Post(&wire.Entry{Step: &wire.Entry_Dealing{Dealing: dealing}}).Wait(ctx); err != nil {
		k.log.Debug("a message in key generation did not count", "error", err)
	}
	return true
}
