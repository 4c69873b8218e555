package member

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/dkg"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/replica"
	"github.com/tallyboard/tallyboard/internal/tally"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// keyholder takes part in key generation, and holds this member's key shares. They live in memory
// only: the ledger and the identity key give them again.
type keyholder struct {
	key     *identity.Key
	replica *replica.Replica
	courier *courier
	log     *slog.Logger

	mu     sync.Mutex
	shares map[uint32]*tally.KeyShare // by epoch
}

func newKeyholder(key *identity.Key, replica *replica.Replica, courier *courier, log *slog.Logger) *keyholder {
	return &keyholder{key: key, replica: replica, courier: courier, log: log, shares: map[uint32]*tally.KeyShare{}}
}

// share returns this member's share of a sealed cohort's sum. It is the only use of a key share,
// and only checked reports can make a sum (rule 4).
func (k *keyholder) share(epoch uint32, sum *tally.Sum) ([]byte, error) {
	keyShare, err := k.keyShare(epoch)
	if err != nil {
		return nil, err
	}
	return keyShare.Share(sum)
}

func (k *keyholder) keyShare(epoch uint32) (*tally.KeyShare, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if keyShare := k.shares[epoch]; keyShare != nil {
		return keyShare, nil
	}
	ceremony, err := read(k.replica, func(v *ledger.View) (*dkg.Ceremony, error) { return v.KeyCeremony(epoch) })
	if err != nil {
		return nil, err
	}
	keyShare, err := ceremony.Share(k.key.DealKey())
	if err == nil {
		k.shares[epoch] = keyShare
	}
	return keyShare, err
}

func (k *keyholder) run(ctx context.Context) {
	var reviewed uint32 // the newest epoch whose finished ceremony this member has nothing to add to
	for sleep(ctx, 100*time.Millisecond) {
		advanced := k.replica.Advanced()
		ceremony, epoch, err := k.unfinished(reviewed)
		if err != nil {
			k.log.Warn("reading the key generation", "error", err)
		}
		if ceremony != nil {
			if k.speak(ctx, ceremony) {
				continue
			}
			reviewed = max(reviewed, epoch)
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// unfinished returns the ceremony under way, or else the one behind a key newer than reviewed, with
// that key's epoch: a member that was away may have a complaint to make even after the end.
func (k *keyholder) unfinished(reviewed uint32) (ceremony *dkg.Ceremony, epoch uint32, err error) {
	err = k.replica.Read(func(v *ledger.View) error {
		agenda, err := v.Agenda()
		if err != nil {
			return err
		}
		if agenda.Ceremony != 0 {
			ceremony, err = v.Ceremony(agenda.Ceremony)
			return err
		}
		roster, err := v.Roster()
		if err == nil && roster.KeyEpoch > reviewed {
			epoch = roster.KeyEpoch
			ceremony, err = v.KeyCeremony(epoch)
		}
		return err
	})
	return ceremony, epoch, err
}

// speak sends this member's next message in a ceremony, and reports whether there was one.
func (k *keyholder) speak(ctx context.Context, ceremony *dkg.Ceremony) bool {
	message := ceremony.Next(k.key.DealKey(), nil)
	if message == nil {
		return false
	}
	dealing := &wire.Dealing{Ceremony: uint32(ceremony.Config().Epoch), Message: &wire.Dealing_Review{Review: message.Review}}
	if message.Deal != nil {
		dealing.Message = &wire.Dealing_Deal{Deal: message.Deal}
	}
	signed := k.key.SignEntry(k.replica.Trust.ID, &wire.Entry{Step: &wire.Entry_Dealing{Dealing: dealing}})
	if err := k.courier.send(wire.Encode(signed)).wait(ctx); err != nil {
		k.log.Debug("a message in key generation did not count", "error", err)
	}
	return true
}

// read returns what a function reads from the latest state.
func read[T any](r *replica.Replica, get func(*ledger.View) (T, error)) (value T, err error) {
	err = r.Read(func(v *ledger.View) error {
		value, err = get(v)
		return err
	})
	return value, err
}
