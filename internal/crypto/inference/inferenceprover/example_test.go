package inferenceprover_test

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// A hospital proves how many of its patients with the disease a model finds. The model
// says yes above the age of 60. Errors are left out.
func Example() {
	ctx, key := context.Background(), new(group.Point).ScalarBaseMult(group.RandomScalar())
	schema := inference.Schema{Features: []intmodel.Range{{Min: 0, Max: 120}}, Rows: []int{2}}

	// Once, the hospital commits to its records.
	ages, diseased := []int32{34, 71, 58, 80, 45, 66}, []int{0, 1, 1, 1, 0, 0}
	var seed [32]byte
	rand.Read(seed[:])
	set, _ := inferenceprover.Enrol(ctx, nil, schema, []byte("hospital 3"), ages, diseased, seed, 1)

	// For each model, it commits to every outcome, and only then gets its coin.
	program, _ := compile.Model(&intmodel.Model{
		Features: schema.Features, Heads: []intmodel.Head{{Scores: 1, Cuts: []int64{60}, Negative: 1}},
		Layers: []intmodel.Layer{{Kind: intmodel.Linear, Units: []intmodel.Unit{{Inputs: []int32{0}, Weights: []int64{1}}}}},
	})
	model, _ := inference.NewModel(schema, program, []inference.Count{{Rows: []int{1}, Outcomes: []int{1}}})
	subject := inference.Subject{Context: []byte("tally 7, seat 3"), Enrolment: set.Enrolment(), Model: model, Strides: schema.Strides(6, 3)}
	commitment, _ := set.Commit(ctx, subject, 1)
	statement := &inference.Statement{Subject: subject, Key: [32]byte(key.Bytes())}
	rand.Read(statement.Coin[:]) // the members toss this, for commitment.Digest()

	for _, found := range []uint64{2, 3} {
		randomness := []group.Scalar{*group.RandomScalar()}
		statement.Ciphertexts = group.AppendCiphertexts(nil, group.Encrypt(group.NewTable(key), []uint64{found}, randomness))
		proof, err := inferenceprover.Prove(ctx, statement, commitment, randomness, 1)
		fmt.Println(found, "found:", err == nil && inference.Verify(statement, proof) == nil)
	}
	// Output:
	// 2 found: true
	// 3 found: false
}
