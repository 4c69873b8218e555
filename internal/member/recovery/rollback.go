package recovery

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A snapshot of a whole machine passes for the original, and takes its witness back with it. Only others then remember what came later.
// Anyone may show a member a certificate, at any time, and it draws three conclusions from one that its history lacks:
//
//   - It signs nothing more up to that height.
//   - If its own signature is there, its folder is old, and it must join again.
//   - If it holds another block at that height, the ledger has forked. It never votes in this generation again, nor answers.
//
// Each takes a quorum's signatures, with an honest present member's among them. So liars can make none up, and can only
// show a loss that is real. A certificate of a generation that a recovery has ended counts for nothing.

// These names end in a generation's id, so a recovery leaves them behind.
const (
	reminderKey = "reminder in " // the highest certificate that this member lacked when it was shown, or the proof of a fork
	forkKey     = "forked in "   // a height at which there are two blocks
)

func (r *Recovery) inGeneration(key string) string {
	return fmt.Sprintf("%s%x", key, r.Replica.Generation().ID())
}

const goneBack = "this member's disk has gone back in time"

var errForked = wire.Refuse(wire.Reason_REASON_FORK, "this member holds another block at that height, and has stopped")

// Reminded takes a certificate from anyone. It returns a refusal only if that is true, and this member holds another block in its place.
func (r *Recovery) Reminded(certificate *wire.Certificate) error {
	conflicts, err := r.heedCertificate(certificate)
	if err != nil {
		r.Fail(err)
	}
	if conflicts {
		return errForked
	}
	return nil
}

// heedCertificate passes over a false certificate, which is its sender's lie. The member must stop for any error.
func (r *Recovery) heedCertificate(certificate *wire.Certificate) (conflicts bool, _ error) {
	at, own, its := certificate.GetCheckpoint(), r.Replica.Generation(), checkpoint.Generation(certificate.GetRecoveries())
	head, signed := r.Replica.Head(), r.Replica.MayHaveSigned()
	later := len(its) > len(own)
	conflicts = !later && at.GetHeight() <= head.Height && r.Replica.IsOfOtherHistory(at)
	if at == nil || !its.Follows(own) || (!later && !conflicts && at.Height <= head.Height) {
		return false, nil
	}
	signers, err := r.signersOf(certificate)
	if signers == nil {
		return false, err
	}
	if conflicts || (later && !r.canFollow(its, at.Height)) {
		return conflicts, r.haltAtFork(min(at.Height, head.Height), certificate)
	}
	if !later {
		err = r.keepReminder(certificate)
	}
	if err == nil && (later || at.Height > signed) && identity.ByKey(signers, r.Replica.Key.Public()) != nil {
		err = r.provedOld(fmt.Sprintf("it has signed block %d, and lacks it", at.Height))
	}
	return false, err
}

// signersOf returns nil unless a quorum has signed a certificate. If that has handed over since, more than f of the signers must
// still be in office, since the keys of those who left may have leaked.
func (r *Recovery) signersOf(certificate *wire.Certificate) (signers []*wire.Member, _ error) {
	trust, err := r.trust()
	if err != nil {
		return nil, err
	}
	verifier, at := checkpoint.NewVerifier(trust), certificate.Checkpoint
	if verifier.Certificate(checkpoint.Since(certificate, trust.Epoch())) != nil {
		return nil, nil
	}
	if at.Roster < trust.Epoch() && !r.isCertified(&wire.SnapshotPart{Checkpoint: at, Endorsements: certificate.Endorsements}) {
		return nil, nil
	}
	for _, e := range certificate.Endorsements {
		signers = append(signers, identity.MemberByID(verifier.Trust().RosterAt(at.Roster), e.Member))
	}
	return signers, nil
}

// heedVotes looks in a peer's answer for a vote that this member has forgotten.
func (r *Recovery) heedVotes(answer *wire.LastVotes) error {
	if r.Intact() && len(answer.Votes) > 0 && r.Signer.HasForgotten(answer.Votes[0]) {
		return r.provedOld("a peer holds a vote that it has forgotten")
	}
	return nil
}

// provedOld takes an intact folder for a copy. A member that may be voting already must start again, to go through the stages of a join.
func (r *Recovery) provedOld(why string) error {
	r.judging.Lock()
	defer r.judging.Unlock()
	if !r.Intact() {
		return nil
	}
	r.Log.Warn(goneBack, "because", why)
	// The stamp may be renewed at this very moment, so the database says it too.
	if err := errors.Join(r.distrustFolder(), r.Replica.DB.Put(intactKey, []byte(noGeneration))); err != nil || !r.mayVote {
		return err
	}
	return fmt.Errorf("the data folder is old; %w", ErrStartAgain)
}

// keepReminder stores a certificate from beyond the head, so that no restart lets this member sign below it.
func (r *Recovery) keepReminder(certificate *wire.Certificate) error {
	r.judging.Lock()
	defer r.judging.Unlock()
	if r.isForked() || certificate.Checkpoint.Height <= r.remindedOf() {
		return nil
	}
	r.Signer.Spend(certificate.Checkpoint.Height)
	r.reminder.Store(certificate)
	return r.Replica.DB.Put(r.inGeneration(reminderKey), wire.Encode(certificate))
}

func (r *Recovery) remindedOf() uint64 { return r.reminder.Load().GetCheckpoint().GetHeight() }

// reviewReminder compares the stored certificate with the block that has since come in its place.
func (r *Recovery) reviewReminder() error {
	if r.isForked() || r.remindedOf() > r.Replica.Head().Height {
		return nil
	}
	_, err := r.heedCertificate(r.reminder.Load())
	return err
}

// haltAtFork ends this member's part in its generation, in one write. The proof is for its peers, and may be nil.
func (r *Recovery) haltAtFork(height uint64, proof *wire.Certificate) error {
	r.judging.Lock()
	defer r.judging.Unlock()
	if r.isForked() {
		return nil
	}
	r.forkedAt.Store(max(height, 1))
	r.Signer.Withhold()
	r.setIntact(false)
	values := statedb.Values{r.inGeneration(forkKey): binary.AppendUvarint(nil, r.forkedAt.Load())}
	if proof != nil {
		values[r.inGeneration(reminderKey)] = wire.Encode(proof)
	}
	if err := r.Replica.DB.PutAll(values); err != nil {
		return err
	}
	r.Log.Error(r.Problem())
	return fmt.Errorf("the ledger has forked; %w", ErrStartAgain)
}

func (r *Recovery) isForked() bool { return r.forkedAt.Load() > 0 }

func (r *Recovery) forkProblem() string {
	return fmt.Sprintf(`the ledger has stopped, since it has forked: quorums have signed different histories by block %d, as happens when disks go back to snapshots. `+
		`Copy every data folder, agree on the history to keep, empty the folders that hold the other, and run "tallyboard member recover"; %s`, r.forkedAt.Load(), seeTheGuide)
}

// recallProofs reads what earlier starts were shown.
func (r *Recovery) recallProofs() error {
	fork, noFork := r.Replica.DB.Value(r.inGeneration(forkKey))
	reminder, noReminder := r.Replica.DB.Value(r.inGeneration(reminderKey))
	height, _ := binary.Uvarint(fork)
	r.forkedAt.Store(height)
	if err := errors.Join(noFork, noReminder); err != nil || reminder == nil {
		return err
	}
	certificate, err := wire.Decode[wire.Certificate](reminder)
	r.reminder.Store(certificate)
	r.Signer.Spend(r.remindedOf())
	return err
}
