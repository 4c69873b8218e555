package tallyboard_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tallyboard/tallyboard"
)

// A team submits a model, waits for its score, and keeps the receipt.
// The files are those that "tallyboard up" makes in the folder tallyboard-local.
func ExampleTeam() {
	trust, err := tallyboard.ReadTrust("trust.json")
	if err != nil {
		log.Fatal(err)
	}
	team, err := tallyboard.NewTeam(trust, "teams/team-1.key")
	if err != nil {
		log.Fatal(err)
	}
	defer team.Close()
	model, err := os.ReadFile("samples/mortality/linear.onnx")
	if err != nil {
		log.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	saved, err := team.Submit(ctx, tallyboard.Entry{Challenge: "mortality", Title: "a first try", Model: model})
	if err != nil {
		log.Fatal(err)
	}
	score, err := team.Wait(ctx, saved.ID)
	if err != nil {
		log.Fatal(err)
	}
	if err := os.WriteFile("first.receipt", score.Receipt, 0o644); err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(score.Hospitals), "hospitals; better than chance:", score.Metrics["auroc"].Low > 0.5)

	_, err = team.Submit(ctx, tallyboard.Entry{Challenge: "mortality", Model: []byte("not a model")})
	if refusal, ok := errors.AsType[*tallyboard.Refusal](err); ok {
		fmt.Println("refused:", refusal.Reason)
	}
	// Output:
	// 5 hospitals; better than chance: true
	// refused: bad_model
}

// A team asks whether one model's Brier score is really lower than another's.
func ExampleTeam_Compare() {
	trust, err := tallyboard.ReadTrust("trust.json")
	if err != nil {
		log.Fatal(err)
	}
	team, err := tallyboard.NewTeam(trust, "teams/team-1.key")
	if err != nil {
		log.Fatal(err)
	}
	defer team.Close()
	var entries []tallyboard.Entry
	for _, name := range []string{"linear", "trees"} {
		model, err := os.ReadFile("samples/mortality/" + name + ".onnx")
		if err != nil {
			log.Fatal(err)
		}
		entries = append(entries, tallyboard.Entry{Challenge: "mortality", Model: model})
	}

	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	saved, err := team.Compare(ctx, entries[0], entries[1])
	if err != nil {
		log.Fatal(err)
	}
	score, err := team.Wait(ctx, saved.ID)
	if err != nil {
		log.Fatal(err)
	}
	brier := score.Comparison["brier"]
	fmt.Println("the difference is known to within 0.02:", brier.Low < brier.Value && brier.Value < brier.Low+0.02)
	// Output:
	// the difference is known to within 0.02: true
}

// A journal checks the receipt that came with a paper. That takes no network, and no trust in the authors.
func ExampleTrust_Verify() {
	trust, err := tallyboard.ReadTrust("trust.json")
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := os.ReadFile("paper.receipt")
	if err != nil {
		log.Fatal(err)
	}
	score, err := trust.Verify(receipt, nil)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s was scored on %s at %d hospitals\n", score.Team, score.Challenge, len(score.Hospitals))

	receipt[len(receipt)/2] ^= 1
	_, err = trust.Verify(receipt, nil)
	fmt.Println("refused with one bit changed:", errors.Is(err, tallyboard.ErrBadReceipt))
	// Output:
	// team-1 was scored on mortality at 5 hospitals
	// refused with one bit changed: true
}
