package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// After a disaster one member may be the only one with the newest state, and nobody can take that on its word.
// A state is signed only after it is stored, so the latest on a disk may have no certificate. Each block is therefore
// stored with the newest certificate, and with the values that it overwrites. A restart finds a certified
// state a block or two back, and the means to read it.

const certificateKey = "certificate"

var errNoCertified = errors.New("this member can give no certified state")

// undoKey names the values that a block overwrote. A later block takes its place.
func undoKey(height uint64) string { return fmt.Sprintf("undo/%02d", height%window) }

// wayBack returns the values to store before the block that has just been run.
func (r *Replica) wayBack() (statedb.Values, error) {
	s, err := r.hold(r.latest)
	if err != nil {
		return nil, err
	}
	defer s.snapshot.Release()
	undo := binary.BigEndian.AppendUint64(nil, r.outcome.Checkpoint.Height)
	for _, w := range r.outcome.Writes {
		old, err := s.memo.Get(w.Key)
		if err != nil {
			return nil, err
		}
		undo = appendField(appendField(undo, w.Key), old)
	}
	values := statedb.Values{undoKey(r.outcome.Checkpoint.Height): undo}
	if newest := r.newestCertificate(); newest != nil {
		values[certificateKey] = wire.Encode(newest)
	}
	return values, nil
}

// newestCertificate returns the last that this start has made, without its handovers, or nil.
func (r *Replica) newestCertificate() *wire.Certificate {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.certified == nil {
		return nil
	}
	s, signed := r.certified, r.certified.certificate.Endorsements
	// This may be the last certificate on a disk that ends at the handover, and then only those who stay are believed.
	if leavers := identity.Leavers(s.membership.Reconfiguration.GetChange()); len(leavers) > 0 {
		members := slices.Clone(s.membership.Roster.Members)
		slices.SortStableFunc(members, func(a, b *wire.Member) int {
			return slices.Index(leavers, a.Card.Name) - slices.Index(leavers, b.Card.Name)
		})
		if staying := r.certify(s, members); staying != nil {
			signed = slices.SortedFunc(slices.Values(staying.Endorsements), func(a, b *wire.Endorsement) int { return cmp.Compare(a.Member, b.Member) })
		}
	}
	return &wire.Certificate{Checkpoint: s.at, Endorsements: signed}
}

// StoreCertificate syncs the newest certificate. It would otherwise wait for the next block, which on a quiet ledger is minutes away.
func (r *Replica) StoreCertificate() error {
	r.storing.Lock()
	defer r.storing.Unlock()
	newest := r.newestCertificate()
	if stored, _ := r.storedCertificate(); newest.GetCheckpoint().GetHeight() <= stored.GetCheckpoint().GetHeight() {
		return nil
	}
	return KeepCertificate(r.DB, newest)
}

// Certificate returns the newest of this member's history, which may be from before this start, or nil.
func (r *Replica) Certificate() *wire.Certificate {
	certificate := r.newestCertificate()
	if certificate == nil {
		certificate, _ = r.storedCertificate() // the database reports its own damage
	}
	if len(certificate.GetEndorsements()) == 0 {
		return nil
	}
	at, handovers := certificate.Checkpoint, r.Membership().Handovers
	certificate.Handovers, certificate.Recoveries = handovers[:min(len(handovers), int(at.Roster))], r.generation.At(at.Height)
	return certificate
}

// appendField keeps nil, which is a key that was absent, apart from an empty value.
func appendField(data, field []byte) []byte {
	if field == nil {
		return append(data, 0)
	}
	return append(binary.AppendUvarint(data, uint64(len(field))+1), field...)
}

// cutField reads what appendField wrote. The database has checked those bytes.
func cutField(data []byte) (field, rest []byte) {
	size, n := binary.Uvarint(data)
	if size == 0 {
		return nil, data[n:]
	}
	return data[n:][:size-1], data[n:][size-1:]
}

// storedCertificate returns the newest certificate on the disk, without its handovers.
func (r *Replica) storedCertificate() (*wire.Certificate, error) {
	stored, err := r.DB.Value(certificateKey)
	if stored == nil {
		return nil, errors.Join(errNoCertified, err)
	}
	return wire.Decode[wire.Certificate](stored)
}

// CertifiedSnapshot is [Replica.Snapshot] for the state of the stored certificate. The first part has its signatures.
func (r *Replica) CertifiedSnapshot(send func(*wire.SnapshotPart) error) error {
	certificate, err := r.storedCertificate()
	if err != nil {
		return err
	}
	s, err := r.hold(r.latest)
	if err != nil {
		return err
	}
	defer s.snapshot.Release()
	earlier := rewound{s.snapshot, map[string][]byte{}}
	for height := s.at.Height; height > certificate.Checkpoint.Height; height-- {
		stored, err := r.DB.Value(undoKey(height))
		undo, found := bytes.CutPrefix(stored, binary.BigEndian.AppendUint64(nil, height))
		if !found {
			return errors.Join(errNoCertified, err)
		}
		for len(undo) > 0 {
			var key []byte
			key, undo = cutField(undo)
			earlier.old[string(key)], undo = cutField(undo)
		}
	}
	return sendState(&wire.SnapshotPart{Checkpoint: certificate.Checkpoint, Endorsements: certificate.Endorsements}, earlier, send)
}

// A rewound is a state as it was some blocks earlier.
type rewound struct {
	later *statedb.Snapshot
	old   map[string][]byte // what those blocks overwrote; nil for a key that was absent
}

// nodes is [merkletree.Tree.Nodes].
func (s rewound) nodes(visit func(node []byte) error) error {
	return s.later.InOrder(func(later merkle.Reader) error { return merkletree.New(overwritten{later, s.old}).Nodes(visit) })
}

// An overwritten is a store in which some keys have their old values.
type overwritten struct {
	later merkle.Reader
	old   map[string][]byte
}

func (s overwritten) Get(key []byte) ([]byte, error) {
	if value, changed := s.old[string(key)]; changed {
		return value, nil
	}
	return s.later.Get(key)
}

// records visits the records in the order of their keys, until visit returns false.
func (s rewound) records(visit func(key, value []byte) bool) error {
	var changed []string
	for _, stored := range slices.Sorted(maps.Keys(s.old)) {
		if key, isRecord := strings.CutPrefix(stored, merkletree.ValuePrefix); isRecord {
			changed = append(changed, key)
		}
	}
	going := true
	visitChanged := func() {
		value := s.old[merkletree.ValuePrefix+changed[0]]
		going = value == nil || visit([]byte(changed[0]), value)
		changed = changed[1:]
	}
	err := s.later.Entries(nil, func(key, value []byte) bool {
		for going && len(changed) > 0 && changed[0] < string(key) {
			visitChanged()
		}
		if going && (len(changed) == 0 || changed[0] != string(key)) {
			going = visit(key, value)
		}
		return going
	})
	for err == nil && going && len(changed) > 0 {
		visitChanged()
	}
	return err
}

// KeepCertificate stores the certificate of a state that [Restore] has filled a database with, so that it can be passed on.
func KeepCertificate(db *statedb.DB, certificate *wire.Certificate) error {
	return db.Put(certificateKey, wire.Encode(certificate))
}
