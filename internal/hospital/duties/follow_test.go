package duties

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestFollowerTakesOnlyNewerProvedDuties(t *testing.T) {
	member, dir := identity.NewKey(), t.TempDir()
	trust := lt.Must(identity.NewTrust(&wire.Genesis{Name: "solo", Threshold: 1, Members: []*wire.Card{member.MemberCard("first", "localhost:1", "localhost:2")}}))
	cfg := &settings.Config{Name: "north", Key: filepath.Join(dir, "key"), Trust: filepath.Join(dir, "trust"), Data: dir}
	ht.WantError(t, identityfile.WriteTrust(trust, cfg.Trust), "")
	ht.WantError(t, identityfile.WriteKey(ht.Key, cfg.Key), "")
	f := NewFollower(lt.Must(site.Open(cfg)), nil, nil)
	defer f.site.Close()
	f.site.Client.Remember(link.Seen{Height: 9}) // or it would ask the members before it took a first checkpoint

	// stateProof shows a record that owes some tallies, and carries some of those.
	stateProof := func(signer *identity.Key, height uint64, owed, carried []uint64) *wire.StateProof {
		state := []merkle.Write{{Key: []byte("hospital/north"), Value: wire.Encode(&wire.Hospital{Duties: []*wire.Duty{{Panel: "p", Owed: owed}}})}}
		shown := [][]byte{state[0].Key}
		for _, number := range owed {
			key := fmt.Appendf(nil, "tally/%d", number)
			state = append(state, merkle.Write{Key: key, Value: wire.Encode(&wire.Tally{Number: number})})
			if slices.Contains(carried, number) {
				shown = append(shown, key)
			}
		}
		store := new(merkletree.Memory)
		root, writes, err := merkletree.New(store).Update(state)
		ht.WantError(t, err, "")
		store.Apply(writes)
		c := &wire.Checkpoint{Consortium: trust.ID, Height: height, TimeMs: int64(height), Root: root[:]}
		return &wire.StateProof{
			Certificate: &wire.Certificate{Checkpoint: c, Endorsements: []*wire.Endorsement{{Signature: checkpoint.Sign(signer, c)}}},
			Proof:       lt.Must(merkletree.New(store).Prove(shown)),
		}
	}
	for _, step := range []struct {
		stateProof *wire.StateProof
		refusal    string
		height     uint64
		owed       []uint64
	}{
		{stateProof(member, 5, []uint64{1, 2}, []uint64{1, 2}), "", 5, []uint64{1, 2}},
		{stateProof(member, 7, []uint64{2, 3}, []uint64{3}), "", 7, []uint64{2, 3}},
		{stateProof(member, 6, []uint64{1, 2}, []uint64{1, 2}), "", 7, []uint64{2, 3}},
		{stateProof(identity.NewKey(), 9, []uint64{4}, []uint64{4}), "signature", 7, []uint64{2, 3}},
		{stateProof(member, 9, []uint64{3, 4}, nil), "tally 4 is owed and was not sent", 7, []uint64{2, 3}},
		{new(wire.StateProof), "", 7, []uint64{2, 3}},
		{stateProof(member, 8, nil, nil), "", 8, nil},
	} {
		_, err := f.accept(t.Context(), step.stateProof, step.stateProof.GetCertificate().GetCheckpoint().GetHeight())
		ht.WantError(t, err, step.refusal)
		d, _ := f.Duties.Get()
		if owed := slices.Sorted(maps.Keys(d.Owed)); d.Height != step.height || !slices.Equal(owed, step.owed) {
			t.Errorf("owes %v at height %d, want %v at %d", owed, d.Height, step.owed, step.height)
		}
	}
}
