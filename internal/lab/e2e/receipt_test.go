package e2e

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestChangingAnyPartOfAReceiptFailsVerify(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	saved := c.submitAll(k.linears(1, 2)...)
	data, otherData := c.score(saved[0]).Data, c.score(saved[1]).Data
	each(c.nodes(), (*local.Node).Kill) // verify needs none of them

	verify := func(data []byte, trustFile string) (string, int) {
		return c.run("verify", c.write("receipt", data), "--trust", trustFile)
	}
	if out, code := verify(data, c.TrustFile()); code != 0 {
		t.Fatalf("a good receipt was refused: %s", out)
	}
	forgeries := forge(t, data, otherData)
	t.Logf("%d forgeries of %d bytes", len(forgeries), len(data))
	for name, forged := range forgeries {
		if out, code := verify(forged, c.TrustFile()); code == 0 {
			t.Errorf("%s passed:\n%s", name, out)
		}
	}

	genesis := proto.CloneOf(c.Trust.Genesis)
	genesis.Name = "another"
	another, err := identity.NewTrust(genesis)
	ok(t, err)
	ok(t, identityfile.WriteTrust(another, c.Dir+"/another.json"))
	if out, code := verify(data, c.Dir+"/another.json"); code == 0 {
		t.Errorf("the receipt passed in another consortium:\n%s", out)
	}
}

// forge returns changed copies of a receipt, by name. Some take parts of another good receipt.
func forge(t *testing.T, data, otherData []byte) map[string][]byte {
	r, other := new(wire.Receipt), new(wire.Receipt)
	ok(t, proto.Unmarshal(data, r))
	ok(t, proto.Unmarshal(otherData, other))
	forgeries := map[string][]byte{
		"an empty file":       nil,
		"one byte fewer":      data[:len(data)-1],
		"an added field":      append(slices.Clone(data), 0x78, 1),
		"another tally":       wire.Encode(&wire.Receipt{Tally: other.Tally, StateProof: r.StateProof, Reports: r.Reports, Shares: r.Shares}),
		"another state proof": wire.Encode(&wire.Receipt{Tally: r.Tally, StateProof: other.StateProof, Reports: r.Reports, Shares: r.Shares}),
		"other reports":       wire.Encode(&wire.Receipt{Tally: r.Tally, StateProof: r.StateProof, Reports: other.Reports, Shares: r.Shares}),
		"other shares":        wire.Encode(&wire.Receipt{Tally: r.Tally, StateProof: r.StateProof, Reports: r.Reports, Shares: other.Shares}),
	}
	// The proof holds the ledger's records, the counts among them, and is small beside the reports.
	proof := r.StateProof.Proof
	for at := 0; at < len(proof); at += len(proof)/100 + 1 {
		proof[at] ^= 1
		forgeries[fmt.Sprint("byte ", at, " of the proof")] = wire.Encode(r)
		proof[at] ^= 1
	}
	changeEachField(r.ProtoReflect(), "receipt", func(change string) { forgeries[change] = wire.Encode(r) })
	return forgeries
}

// changeEachField makes one change at a time to every field under m, calls seen, and undoes it.
func changeEachField(m protoreflect.Message, path string, seen func(change string)) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		path, value := path+"."+string(field.Name()), m.Get(field)
		if field.IsList() {
			changeList(m.Mutable(field).List(), path, seen)
			continue
		}
		had := m.Has(field)
		changeValue(value, func(v protoreflect.Value) { m.Set(field, v) }, path, seen)
		m.Clear(field)
		if had {
			seen(path + " left out")
			m.Set(field, value)
		}
	}
}

func changeList(list protoreflect.List, path string, seen func(change string)) {
	for i := range list.Len() {
		changeValue(list.Get(i), func(v protoreflect.Value) { list.Set(i, v) }, fmt.Sprintf("%s[%d]", path, i), seen)
	}
	last := list.Len() - 1
	list.Append(list.NewElement())
	seen(path + " with one more")
	list.Truncate(last + 1)
	if last < 0 {
		return
	}
	first, final := list.Get(0), list.Get(last)
	if last > 0 {
		list.Set(last, first)
		seen(path + " with one twice")
		list.Set(0, final)
		seen(path + " out of order")
		list.Set(0, first)
	}
	list.Truncate(last)
	seen(path + " with one fewer")
	list.Append(final)
}

func changeValue(value protoreflect.Value, set func(protoreflect.Value), path string, seen func(change string)) {
	try := func(name string, changed any) {
		set(protoreflect.ValueOf(changed))
		seen(path + " " + name)
		set(value)
	}
	switch v := value.Interface().(type) {
	case protoreflect.Message:
		if !v.IsValid() {
			set(protoreflect.ValueOf(v.New())) // the caller clears it again
			seen(path + " filled in")
			return
		}
		changeEachField(v, path, seen)
	case []byte:
		if len(v) == 0 {
			try("filled in", []byte{1})
			return
		}
		for _, at := range []int{0, len(v) / 2, len(v) - 1} {
			changed := slices.Clone(v)
			changed[at] ^= 1
			try(fmt.Sprint("at byte ", at), changed)
		}
	case string:
		try("one longer", v+"0")
	case bool:
		try("the opposite", !v)
	case uint32:
		try("plus one", v+1)
	case uint64:
		try("plus one", v+1)
	case int64:
		try("plus one", v+1)
	default:
		panic(fmt.Sprintf("%s is a %T, which this test does not know how to change", path, v))
	}
}
