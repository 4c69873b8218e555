package consensus

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/vfs"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// A witnessed is a member's signer and its log of votes, on a database and a witness.
type witnessed struct {
	*Signer
	log  *voteLog
	file *watchedFile
	left int // how many of its messages have
}

// watchedFile keeps what each sync has made durable.
type watchedFile struct {
	vfs.File
	synced  []byte
	syncing func() error // or nil
}

func (f *watchedFile) contents() []byte {
	return lt.Must(io.ReadAll(io.NewSectionReader(f, 0, offsetOf(2))))
}

func (f *watchedFile) SyncData() error {
	f.synced = f.contents()
	if f.syncing != nil {
		return f.syncing()
	}
	return nil
}

// startOn starts a member on a database that holds these values, and a witness that holds these bytes.
func startOn(t *testing.T, key *identity.Key, values statedb.Values, witness []byte) *witnessed {
	db, disk := newDisk(t), vfs.NewMem()
	lt.Must(0, db.PutAll(values))
	lt.Must(lt.Must(disk.Create("witness")).Write(bytes.Clone(witness)))
	w := lt.Must(openWitnessOn(disk, "witness"))
	m := &witnessed{Signer: openSigner(t, db, key), file: &watchedFile{File: w.file}}
	w.file, m.file.synced = m.file, m.file.contents()
	lt.Must(0, m.Tell(w))
	m.log = lt.Must(openVoteLog(db, m.Signer, 0, func(cmtconsensus.Message) { m.left++ }))
	return m
}

func (m *witnessed) values() statedb.Values {
	values := statedb.Values{signerKey: lt.Must(m.db.Value(signerKey))}
	for page := range 10 {
		values[pageKey(page)] = lt.Must(m.db.Value(pageKey(page)))
	}
	return values
}

// cast takes a vote for a block the way that consensus does.
func (m *witnessed) cast(round int32, kind cmtproto.SignedMsgType) error {
	hash := bytes.Repeat([]byte{'A'}, 32)
	v := &cmtproto.Vote{Type: kind, Height: 1, Round: round, ValidatorAddress: m.key.PubKey().Address()}
	v.BlockID = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	lt.Must(0, m.SignVote(m.chain, v))
	return m.log.WriteSync(logged{Msg: &cmtconsensus.VoteMessage{Vote: lt.Must(types.VoteFromProto(v))}}.entry())
}

// tornWrites returns what a loss of power may leave of each sector that has changed, the whole write last.
func tornWrites(old, new []byte) (all [][]byte) {
	const sector = 512
	all = [][]byte{old}
	for at := 0; at < len(new); at += sector {
		if bytes.Equal(old[at:at+sector], new[at:at+sector]) {
			continue
		}
		for _, before := range all {
			all = append(all, slices.Concat(before[:at], new[at:at+sector], before[at+sector:]))
		}
	}
	return all
}

// Each vote is cut off by a loss of power, with any part of its writes done. The database may have gone back to any earlier vote as well.
func TestAWitnessAndItsDatabaseMayTearInAnyWay(t *testing.T) {
	key := identity.NewKey()
	m := startOn(t, key, statedb.Values{}, nil)
	history, lastPrecommit := []statedb.Values{m.values()}, 0 // the database after each vote
	for i := range 6 {
		kind, oldFile := []cmtproto.SignedMsgType{prevote, precommit}[i%2], m.file.synced
		lt.Must(0, m.cast(int32(i/2), kind))
		history = append(history, m.values())
		files := tornWrites(oldFile, m.file.synced)
		for torn, file := range files {
			if kind == precommit && torn == len(files)-1 {
				lastPrecommit = i + 1 // it may have left
			}
			for votes, values := range history {
				again := startOn(t, key, values, file)
				isBehind, kept := again.IsBehindWitness(), again.log.pages
				if isBehind && votes >= i {
					t.Fatalf("a loss of power in vote %d passes for a rollback", i+1)
				}
				if !isBehind && (kept < lastPrecommit || !bytes.Equal(again.values()[signerKey], history[kept][signerKey])) {
					t.Fatalf("cut off in vote %d, a database of %d votes passes for intact with %d", i+1, votes, kept)
				}
			}
		}
		// With the power on, even a rollback of one vote shows.
		if !startOn(t, key, history[i], m.file.contents()).IsBehindWitness() {
			t.Errorf("a rollback of vote %d goes unnoticed", i+1)
		}
	}
}

func TestAPrecommitsWitnessIsSyncedBesideItsDatabaseOnlyIfACopyCouldMendThat(t *testing.T) {
	peers := func(size int) func(*witnessed) error {
		return func(m *witnessed) error {
			return m.log.Write(types.EventDataRoundState{Step: strings.Repeat("x", size)})
		}
	}
	for name, c := range map[string]struct {
		between []func(*witnessed) error
		isSpare bool
	}{
		"some votes":          {[]func(*witnessed) error{peers(10_000)}, true},
		"too much for a slot": {[]func(*witnessed) error{peers(spareBytes)}, false},
		"an unsynced page":    {slices.Repeat([]func(*witnessed) error{peers(logPageBytes / 2)}, 2), false},
		"an unsynced block": {[]func(*witnessed) error{
			func(m *witnessed) error { return m.log.WriteSync(cmtconsensus.EndHeightMessage{}) }}, false},
	} {
		m := startOn(t, identity.NewKey(), statedb.Values{}, nil)
		lt.Must(0, m.cast(0, prevote))
		for _, step := range c.between {
			lt.Must(0, step(m))
		}
		syncs := 0
		m.file.syncing = func() error { syncs++; return nil }
		lt.Must(0, m.cast(0, precommit))
		if isSpare := spareIn(m.file.synced[offsetOf(0):]) != nil; syncs != 1 || isSpare != c.isSpare || isSpare == bytes.HasPrefix(m.file.synced, m.testimony().encode()) {
			t.Errorf("after %s, the witness was synced %d times, with a spare: %t", name, syncs, isSpare)
		}
	}
}

func TestAWitnessIsSyncedWhileTheDatabaseIs(t *testing.T) {
	m, began := startOn(t, identity.NewKey(), statedb.Values{}, nil), make(chan struct{})
	m.file.syncing = func() error { close(began); return nil }
	lt.Must(0, m.witness.follow(&spare{Said: testimony{At: position{1, 0, precommitStep}}, Follows: "a write"}, func() error {
		select {
		case <-began:
			return nil
		case <-time.After(time.Minute):
			return errors.New("the witness waits for the database")
		}
	}))
}

func TestNoVoteLeavesThatTheWitnessHasFailedToKeep(t *testing.T) {
	m := startOn(t, identity.NewKey(), statedb.Values{}, nil)
	lt.Must(0, m.cast(0, prevote))
	before := m.file.contents()
	m.file.syncing = func() error { return io.ErrShortWrite }
	if err := m.cast(0, precommit); err == nil || !strings.Contains(err.Error(), "witness") || m.left != 1 {
		t.Errorf("%d votes have left, and the error is %v", m.left, err)
	}
	// The next start replays that vote, and so must first put it in the witness.
	if again := startOn(t, identity.NewKey(), m.values(), before); !bytes.HasPrefix(again.file.synced, m.testimony().encode()) {
		t.Error("a start leaves the witness behind the database")
	}
}

func TestAResetWitnessKeepsNoSpare(t *testing.T) {
	key := identity.NewKey()
	m := startOn(t, key, statedb.Values{}, nil)
	lt.Must(0, errors.Join(m.cast(0, prevote), m.cast(0, precommit)))
	emptied := startOn(t, key, statedb.Values{}, m.file.synced)
	if !emptied.IsBehindWitness() || emptied.ResetWitness() != nil || startOn(t, key, statedb.Values{}, emptied.file.synced).IsBehindWitness() {
		t.Error("a witness must know of its spare until it is reset, and no longer")
	}
}

func TestAWitnessThatHasOnlyItsHeadOpens(t *testing.T) {
	path, said := filepath.Join(t.TempDir(), "witness"), testimony{At: position{7, 0, precommitStep}}
	lt.Must(0, os.WriteFile(path, said.encode(), 0o600))
	for range 2 {
		w := lt.Must(OpenWitness(path))
		if w.garbled || w.said != said {
			t.Errorf("it says %v", w.said)
		}
		lt.Must(0, w.Close())
	}
}

func TestAProposalLeavesWithNoSyncAndIsStoredWithItsPrevote(t *testing.T) {
	m := startOn(t, identity.NewKey(), statedb.Values{}, nil)
	hash := bytes.Repeat([]byte{'A'}, 32)
	proposal := types.NewProposal(1, 0, -1, types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}})
	signed := proposal.ToProto()
	lt.Must(0, m.SignProposal(m.chain, signed))
	proposal.Signature = signed.Signature
	lt.Must(0, m.log.WriteSync(logged{Msg: &cmtconsensus.ProposalMessage{Proposal: proposal}}.entry()))
	if m.left != 1 || m.values()[signerKey] != nil {
		t.Error("the proposal has not left, or has waited for the disk")
	}
	if m.cast(0, prevote) != nil || !bytes.Contains(m.values()[pageKey(0)], signed.Signature) {
		t.Error("a restart would lack the proposal for which this member has voted")
	}
}
