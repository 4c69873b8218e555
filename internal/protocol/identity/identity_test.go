package identity

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestQuorumsOverlapInAnHonestMember(t *testing.T) {
	if Faulty(12) != 3 || Quorum(12) != 9 {
		t.Errorf("12 members tolerate %d and need %d", Faulty(12), Quorum(12))
	}
	for n := 1; n <= MaxMembers; n++ {
		if f, q := Faulty(n), Quorum(n); 2*q-n <= f || q > n-f {
			t.Errorf("%d members: f is %d and the quorum %d", n, f, q)
		}
	}
}

func TestASignatureHoldsForOneMessageOnly(t *testing.T) {
	key, here := NewKey(), wire.Hash([]byte("here"))
	sign := func() *wire.Signed { return key.Sign(here, &wire.Report{Tally: 7}) }
	if report, author, err := Parse[wire.Report](here, wire.Encode(sign())); err != nil || report.Tally != 7 || !bytes.Equal(author, key.Public()) {
		t.Fatal(report, author, err)
	}
	refused := func(what string, err error) {
		if wire.ReasonOf(err) != wire.Reason_REASON_BAD_SIGNATURE {
			t.Errorf("%s: %v", what, err)
		}
	}
	_, err := Verify[wire.Share](here, sign()) // which has the very same encoding
	refused("as another type", err)
	_, err = Verify[wire.Report](wire.Hash([]byte("elsewhere")), sign())
	refused("in another consortium", err)
	_, err = Verify[wire.Report](here, nil)
	refused("nothing", err)
	for what, change := range map[string]func(*wire.Signed){
		"another author":    func(s *wire.Signed) { s.Author = NewKey().Public() },
		"a short author":    func(s *wire.Signed) { s.Author = s.Author[1:] },
		"another payload":   func(s *wire.Signed) { s.Payload[1]++ },
		"a short signature": func(s *wire.Signed) { s.Signature = s.Signature[1:] },
	} {
		signed := sign()
		change(signed)
		_, err := Verify[wire.Report](here, signed)
		refused(what, err)
	}
}

// If this changes, every key file and every signature so far stops working. docs/reference/protocol/primitives.md quotes it.
func TestFrozenSignature(t *testing.T) {
	signed := KeyFromSeed([32]byte{}).Sign(make([]byte, 32), &wire.Open{Challenge: "sepsis"})
	const want = "0a2088e1ecb912efd95fdb15f28974eb46bf25cce5ff6f80794cacf4515371124c6f" + "12080a06736570736973" +
		"1a40e9601b91165f6dcfff59809cf0570405690c9ded2d4b6c3f1431e5055308fc67278e76a10b10f483e1765a3cabcbe2f3bf362ed3fd37e1c8be68440f7a96df05"
	if got := hex.EncodeToString(wire.Encode(signed)); got != want {
		t.Errorf("got %s", got)
	}
}

func TestDerivedSecretsDiffer(t *testing.T) {
	key, seen := NewKey(), map[[32]byte]bool{}
	for _, secret := range [][32]byte{
		key.seed, key.Derive("a"), key.Derive("b"), key.Derive("a", nil), key.Derive("a", []byte("bc")), key.Derive("a", []byte("b"), []byte("c")), NewKey().Derive("a"),
		[32]byte(key.Signer().Seed()), [32]byte(key.VoteKey().Seed()), [32]byte(key.LinkKey().Seed()),
	} {
		if seen[secret] {
			t.Errorf("secret %d repeats an earlier one", len(seen))
		}
		seen[secret] = true
	}
}

func genesisOf(n int) *wire.Genesis {
	genesis := &wire.Genesis{Name: "test", FoundedMs: 1, Threshold: uint32(Quorum(n))}
	for i := range n {
		genesis.Members = append(genesis.Members, NewKey().MemberCard(fmt.Sprint("m", i), "a:1", "a:2"))
	}
	return genesis
}

func TestTrust(t *testing.T) {
	genesis := genesisOf(12)
	trust, err := NewTrust(genesis)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "trust.json")
	encoded, err := trust.Encode()
	if err := errors.Join(err, os.WriteFile(path, encoded, 0o600)); err != nil {
		t.Fatal(err)
	}
	if read, err := ReadTrust(path); err != nil || !bytes.Equal(read.ID, trust.ID) {
		t.Error("the trust file came back as", read, err)
	}

	const same, other, refused = "the same consortium", "another consortium", "a refusal"
	for name, test := range map[string]struct {
		want   string
		change func(g *wire.Genesis)
	}{
		"a member moves":             {same, func(g *wire.Genesis) { g.Members[0].ApiAddress = "b:1" }},
		"t is f+1":                   {refused, func(g *wire.Genesis) { g.Threshold = 4 }},
		"t is just under the quorum": {refused, func(g *wire.Genesis) { g.Threshold = 8 }},
		"members reordered":          {other, func(g *wire.Genesis) { g.Members[0], g.Members[1] = g.Members[1], g.Members[0] }},
		"another vote key":           {other, func(g *wire.Genesis) { g.Members[0].VoteKey = NewKey().Public() }},
		"t is f":                     {refused, func(g *wire.Genesis) { g.Threshold = 3 }},
		"t is over the quorum":       {refused, func(g *wire.Genesis) { g.Threshold = 10 }},
		"no members":                 {refused, func(g *wire.Genesis) { g.Members = nil }},
		"a name twice":               {refused, func(g *wire.Genesis) { g.Members[1].Name = "m0" }},
		"a key twice":                {refused, func(g *wire.Genesis) { g.Members[1].Key = g.Members[0].Key }},
		"a deal key twice":           {refused, func(g *wire.Genesis) { g.Members[1].DealKey = g.Members[0].DealKey }},
		"a deal key of zero":         {refused, func(g *wire.Genesis) { g.Members[1].DealKey = make([]byte, 32) }},
		"a short key":                {refused, func(g *wire.Genesis) { g.Members[1].Key = []byte{1} }},
		"a hospital's card":          {refused, func(g *wire.Genesis) { g.Members[1] = NewKey().Card("h0") }},
		"no port":                    {refused, func(g *wire.Genesis) { g.Members[1].LedgerAddress = "a" }},
		"a name with a newline":      {refused, func(g *wire.Genesis) { g.Name = "test\n" }},
		"founded before 1970":        {refused, func(g *wire.Genesis) { g.FoundedMs = -1e9 }},
	} {
		changed, got := proto.CloneOf(genesis), same
		test.change(changed)
		if next, err := NewTrust(changed); err != nil {
			got = refused
		} else if !bytes.Equal(next.ID, trust.ID) {
			got = other
		}
		if got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}
