package teamcmd

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func (a *app) receipt() *cobra.Command {
	cmd := &cobra.Command{Use: "receipt SUBMISSION", Short: "Fetch, check and save the receipt for a score, or for a step of a centred round", Args: cobra.ExactArgs(1)}
	out := cmd.Flags().StringP("out", "o", "", "the `FILE` to write (default CHALLENGE-NUMBER.receipt)")
	// Over 988 hospitals, without proofs of inference, a short receipt was 101 kB and the full one 17.6 MB. It is off because a short one takes the
	// hospitals' proofs on the members' word. Give it where the full one is too large to fetch or pass on. See journal/2027-01-04-width.md for the
	// design, and journal/2027-01-04-earlier-figures.md for the figures.
	short := cmd.Flags().Bool("short", false, "fetch the short receipt, which proves the decryption and takes the hospitals' proofs on the members' word")
	// They are a fifth to a half of a receipt, and only the model can check them. It is off because a saved receipt may be checked with the model later.
	// Give it if that will never be so. See journal/2027-01-10-only-the-bytes-that-a-reader-checks.md.
	withoutInference := cmd.Flags().Bool("without-inference", false, "leave out the proofs of inference, which only the model can check")
	modelFile := modelFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("short", "without-inference")
	cmd.MarkFlagsMutuallyExclusive("model", "without-inference")
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, args []string) error {
		save := func(fetched *client.Receipt) error {
			saved, err := a.saveReceipt(c, fetched, *out)
			if err != nil {
				return err
			}
			return a.Print(saved, saved.write)
		}
		status, err := cli.FindScore(ctx, c, args[0])
		if number, _ := strconv.ParseUint(args[0], 10, 64); number != 0 && wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
			if step, noStep := c.StepReceipt(ctx, number); noStep == nil {
				return save(step)
			}
		}
		if err != nil {
			return err
		}
		if status.Stage == ledger.Entered && status.Final.Finalist != 0 {
			status, err = c.TallyStatus(ctx, status.Final.Finalist)
		}
		if err != nil {
			return err
		}
		if err := status.Err(); err != nil {
			return err
		}
		if status.Score == nil {
			return wire.Refuse(wire.Reason_REASON_NOT_OPEN, "submission %d has no score yet (%s); wait for it with \"tallyboard status %[1]d --wait\"", status.Tally, stage(status))
		}
		if err := holdModel(ctx, c, *modelFile, status); err != nil {
			return err
		}
		fetch := c.Receipt
		if *short {
			fetch = c.ShortReceipt
		} else if *withoutInference {
			fetch = c.ReceiptWithoutInference
		}
		fetched, err := fetch(ctx, status.ID)
		if err != nil {
			return err
		}
		return save(fetched)
	})
	return cmd
}

func modelFlag(cmd *cobra.Command) *string {
	// For when to give the model, see the same flag of "tallyboard verify".
	return cmd.Flags().String("model", "", "the submitted `FILE`, with which the receipt's proofs of inference are checked too")
}

// holdModel gives the client a submission's model, if there is a path.
func holdModel(ctx context.Context, c *cli.Connection, path string, status *client.Status) error {
	if external := stepmodel.External(); status.Model == hex.EncodeToString(wire.Hash(external)) {
		c.HoldModel(external) // it is no secret, so anyone can check its proofs
	}
	if path == "" {
		return nil
	}
	file, err := readModel(path)
	if err != nil {
		return err
	}
	hash, err := hex.DecodeString(status.Model)
	if err != nil {
		return err
	}
	if status.InferenceDue && !bytes.Equal(wire.Hash(file), hash) {
		terms, err := c.Terms(ctx, status.Challenge)
		if err != nil {
			return err
		}
		file = quantize.Submitted(terms, hash, file)
	}
	if !bytes.Equal(wire.Hash(file), hash) {
		return fmt.Errorf("%s is not the model of submission %d, whose SHA-256 is %s", path, status.Tally, status.Model)
	}
	c.HoldModel(file)
	return nil
}

type savedReceipt struct {
	File string `json:"receipt"`
	*receipt.Proved
}

func (a *app) saveReceipt(c *cli.Connection, r *client.Receipt, named string) (*savedReceipt, error) {
	suffix := "receipt"
	if r.Short {
		suffix = "short.receipt"
	} else if r.WithoutInference {
		suffix = "without-inference.receipt"
	}
	path, err := a.Save(cli.Output{
		Named: named, Usual: fmt.Sprintf("%s-%d.%s", r.Challenge, r.Tally, suffix), Perm: 0o644, Write: durable.Bytes(r.Data),
		IsSame: func(file io.Reader) bool {
			earlier, err := receipt.NewVerifier(c.Trust()).VerifyStream(file, receipt.Options{AllowShort: r.Short})
			// After a recovery, a number and even a submission can be those of a score that was given up, whose receipt nobody can give again.
			return err == nil && bytes.Equal(earlier.ID, r.ID) && earlier.SealedMs == r.SealedMs
		},
	})
	if err != nil {
		return nil, fmt.Errorf("saving the receipt: %w; fetch it again with \"tallyboard receipt %d --out FILE\"", err, r.Tally)
	}
	return &savedReceipt{File: path, Proved: r.Proved}, nil
}

func (s *savedReceipt) write(w io.Writer) {
	writeProved(w, s.Proved)
	extent := "in full"
	if s.Short {
		extent = "as far as a short one goes"
	} else if s.Score != nil && s.Score.InferenceProved && !s.InferenceChecked {
		extent = "but for its proofs of inference, which need --model"
	}
	fmt.Fprintf(w, "\nThe receipt was checked %s, and is in %s. \"tallyboard verify\" checks it again, offline.\n", extent, s.File)
	writeCautions(w, s.NotProved)
}

func (a *app) verify() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify RECEIPT --trust FILE",
		Short: "Check the receipt for a score or a trained model offline, against the trust file alone",
		Args:  cobra.ExactArgs(1),
	}
	checkOffline(cmd, func(o *offline, trust *identity.Trust, opened io.Reader) error {
		file := bufio.NewReader(opened)
		if jobreceipt.Detect(file) {
			return a.verifyJob(trust, file, o.modelFile)
		}
		proved, err := o.verify(trust, file)
		if err != nil {
			return a.printRejection(err)
		}
		result := struct {
			Valid bool `json:"valid"`
			*receipt.Proved
		}{true, proved}
		return a.Print(result, func(w io.Writer) {
			writeValid(w, trust, proved.Steps)
			if proved.Short {
				fmt.Fprint(w, "It is a short receipt: the hospitals' proofs were taken on the members' word.\n\n")
			}
			writeProved(w, proved)
			writeAllCautions(w, proved.NotProved)
		})
	})
	return cmd
}

// offline is the flags of a command that checks a receipt's file.
type offline struct {
	trustFile, modelFile string
	allowShort           bool
}

func (o *offline) verify(trust *identity.Trust, file io.Reader) (_ *receipt.Proved, err error) {
	var model []byte
	if o.modelFile != "" {
		model, err = readModel(o.modelFile)
		if err != nil {
			return nil, err
		}
	}
	return receipt.NewVerifier(trust).VerifyStream(file, receipt.Options{FindModel: quantize.Finder(model), AllowShort: o.allowShort})
}

// checkOffline gives a command those flags, and has it run with the receipt that it names.
func checkOffline(cmd *cobra.Command, run func(*offline, *identity.Trust, io.Reader) error) {
	o := new(offline)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		trust, err := client.ReadTrust(o.trustFile) // to say if the signers have handed over since
		if err != nil {
			return cli.SetupError{Err: err}
		}
		file, err := os.Open(args[0])
		if err != nil {
			return fmt.Errorf("reading the receipt: %w", err)
		}
		defer file.Close()
		return run(o, trust, file)
	}
	cli.RequiredFlag(cmd, &o.trustFile, "trust", cli.TrustUsage)
	// A short receipt is small enough to send with a paper. This is off because no hospital's proof is then checked, and a script reads only the exit
	// status. Give it if the members' word for those proofs is enough. See journal/2027-01-08-what-the-board-says.md.
	cmd.Flags().BoolVar(&o.allowShort, "allow-short", false, "also accept a short receipt, in which no hospital's proof can be checked")
	cmd.Flags().Bool("full", false, "refuse a short receipt, which is the default")
	cmd.MarkFlagsMutuallyExclusive("full", "allow-short")
	// With the model, the proofs of inference are checked too, and that step no longer rests on the quorum. It is off because a receipt is public, and
	// so does not hold the model. Give it whenever you have the file. Over 988 hospitals, a linear model's receipt took 2.0 s on four cores with it, and
	// 1.3 s without. See journal/2027-01-04-proved-scores.md, and journal/2027-01-04-earlier-figures.md for the figures.
	cmd.Flags().StringVar(&o.modelFile, "model", "", "also check that this `FILE` is the one that was submitted, and with it the proofs of inference")
}

func writeProved(w io.Writer, proved *receipt.Proved) {
	if proved.Score != nil {
		writeScore(w, proved.Score)
		return
	}
	fmt.Fprintf(w, "Number %d is a step of the centred round of %s. It takes the finalists' scores and the earlier steps from the ledger, and their own receipts prove those.\n", proved.Tally, proved.Challenge)
	if proved.Ranking != nil {
		fmt.Fprintln(w, "\nTEAM\tRANKED AS\tDEVIATION\tSUBMISSION")
	}
	for _, p := range proved.Ranking {
		fmt.Fprintf(w, "%s\t%.5f\t%.5f\t%d\n", p.Team, p.Brier, p.Deviation, p.Tally)
	}
}

func writeValid(w io.Writer, trust *identity.Trust, steps []receipt.Step) {
	writeSteps(w, steps)
	fmt.Fprintf(w, "\nThe receipt is valid for %s (%s).\n\n", trust.Genesis.Name, identity.Fingerprint(trust.ID))
}

func (a *app) printRejection(err error) error {
	if tooOld, ok := errors.AsType[*version.TooOld](err); ok {
		return tooOld // which is no verdict on the receipt
	}
	failed, ok := errors.AsType[*receipt.Failure](err)
	if !ok {
		return err
	}
	result := struct {
		Valid  bool           `json:"valid"`
		Steps  []receipt.Step `json:"steps"`
		Failed string         `json:"failed_step"`
		cli.Failure
	}{false, cli.OrEmpty(failed.Passed), failed.Step, cli.Failure{Error: failed.Error() + ". " + failed.Advice(), Reason: "bad_receipt"}}
	printErr := a.Print(result, func(w io.Writer) {
		writeSteps(w, failed.Passed)
		fmt.Fprintf(w, "FAIL  %s\n", failed.Step)
	})
	return errors.Join(fmt.Errorf("%w\n%s", err, failed.Advice()), printErr)
}

func writeSteps(w io.Writer, steps []receipt.Step) {
	for _, step := range steps {
		verdict := "ok"
		if step.Unchecked {
			verdict = "note"
		}
		cli.Wrap(w, fmt.Sprintf("%-6s%-12s", verdict, step.Name), step.Detail)
	}
}
