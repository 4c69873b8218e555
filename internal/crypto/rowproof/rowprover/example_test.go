package rowprover_test

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
)

// A hospital with 50 records proves that its right and wrong answers add up to 50.
func Example() {
	key, _ := rowproof.NewKey(group.HashToPoint("example key", nil))
	statement := &rowproof.Statement{
		Context: []byte("hospital 7, tally 1"),
		Bounds:  []uint64{50, 50},
		Constraints: []rowproof.Constraint{{
			Terms: []rowproof.Term{{Index: 0, Coefficient: 1}, {Index: 1, Coefficient: 1}},
			Total: 50,
		}},
	}
	report, _, _ := rowprover.Prove(key, statement, rowprover.Witness{Counts: []uint64{41, 9}})

	ciphertexts, err := rowproof.Verify(key, statement, report)
	fmt.Println(len(ciphertexts), err)
	// Output: 2 <nil>
}
