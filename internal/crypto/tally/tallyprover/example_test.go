package tallyprover_test

import (
	"errors"
	"fmt"
	"log"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
)

// Five hospitals of 100 records each count how many a model got right and
// wrong. Three of four members decrypt the total, and nobody sees a hospital's own.
func Example() {
	consortium := tallytest.New(4, 3)
	key := consortium.Key
	statement := func(hospital int) *tally.Statement {
		return &tally.Statement{
			Context: fmt.Appendf(nil, "submission 7, hospital %d", hospital),
			Bounds:  []uint64{100, 100},
			Constraints: []tally.Constraint{{
				Terms: []tally.Term{{Index: 0, Coefficient: 1}, {Index: 1, Coefficient: 1}},
				Total: 100,
			}},
		}
	}

	// Each hospital reports.
	var sent []tally.SentReport
	for hospital, right := range []uint64{91, 78, 85, 88, 80} {
		report, err := tallyprover.Report(key, statement(hospital), []uint64{right, 100 - right}, nil)
		if err != nil {
			log.Fatal(err)
		}
		sent = append(sent, tally.SentReport{Statement: statement(hospital), Decrypted: 2, Bytes: report})
	}

	// Each member checks the reports, sums the sealed cohort and shares the sum.
	reports, errs := key.CheckReports(sent)
	if err := errors.Join(errs...); err != nil {
		log.Fatal(err)
	}
	sum, err := key.Sum([]byte("submission 7"), reports)
	if err != nil {
		log.Fatal(err)
	}
	var published []tally.SentShare
	for _, member := range consortium.Shares {
		share, err := tallyprover.Share(member, sum)
		if err != nil {
			log.Fatal(err)
		}
		published = append(published, tally.SentShare{Member: member.Member(), Bytes: share})
	}

	// One member lies. The others are enough.
	published[1].Bytes = published[0].Bytes
	shares, errs := sum.CheckShares(published)
	fmt.Println(errors.Join(errs...))
	fmt.Println(sum.Decrypt(shares))
	// Output:
	// share of member 1: the proof fails: the share is wrong, or made for another sum, context, member or epoch
	// [422 78] <nil>
}
