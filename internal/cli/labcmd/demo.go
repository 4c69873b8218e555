package labcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	demoChallenge = "mortality"
	demoReceipt   = "score.receipt"
	demoModel     = "joint.onnx"
	demoForgery   = "forged.receipt"

	// A machine with less than either gets the small consortium.
	fullDemoCores = 8
	fullDemoGiB   = 6
)

var (
	fullDemo  = local.Sizes{Members: 12, Hospitals: 40, Teams: 3, Records: 2000}
	smallDemo = local.Sizes{Members: 4, Hospitals: 10, Teams: 3, Records: 2000} // the fewest of which one can be left out
)

// tour is one run of the demonstration. Each command that it shows is run by this binary, as typed.
type tour struct {
	out         io.Writer
	binary, dir string
	sizes       local.Sizes
	consortium  *local.Consortium
}

func (a *app) demo() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Score a few models and train one, on a consortium that lasts a minute, and explain each step",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			t := &tour{out: a.Stdout}
			if a.JSON {
				t.out = a.Stderr
			}
			t.binary, err = a.FrontProgram()
			if err != nil {
				return err
			}
			t.dir, err = os.MkdirTemp("", "tallyboard-demo-")
			if err != nil {
				return err
			}
			err = t.run(cmd.Context())
			if cmd.Context().Err() != nil {
				err = errors.New("interrupted")
			} else if err != nil {
				return fmt.Errorf("%w\nThe nodes have been stopped. Their logs are kept in %s", err, t.dir)
			}
			if err := errors.Join(err, os.RemoveAll(t.dir)); err != nil {
				return err
			}
			return a.Print(map[string]int{"members": t.sizes.Members, "hospitals": t.sizes.Hospitals}, writeNextSteps)
		},
	}
}

func (t *tour) run(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	t.say("Tallyboard scores medical AI models on hospitals' records, which nobody else ever sees. " +
		"This is the real system on one machine: only the records are synthetic.")
	t.chooseSizes()
	t.consortium, err = local.LayOutSample(t.dir, t.binary, t.sizes, probeChallenges()...)
	if err != nil {
		return err
	}
	defer t.consortium.Close()
	t.liar().Wrapper = rogue.Command
	for i, step := range []struct {
		heading string
		take    func(context.Context) error
	}{
		{"Start a consortium", t.start},
		{"Submit models", t.submit},
		{"Read the leaderboard", t.leaderboard},
		{"Check a receipt", t.verify},
		{"Try to cheat", t.tamper},
		{"Try to read patients' records", t.probe},
		{"Train a model together", t.train},
		{"Catch a hospital that lies", t.catchLiar},
	} {
		fmt.Fprintf(t.out, "\n== %d. %s ==\n", i+1, step.heading)
		if err := step.take(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *tour) chooseSizes() {
	cores, freeGiB := runtime.GOMAXPROCS(0), 0.0
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			freeGiB = float64(*memory.MemAvailableBytes) / (1 << 30)
		}
	}
	t.sizes = fullDemo
	if cores < fullDemoCores || freeGiB < fullDemoGiB {
		t.sizes = smallDemo
		t.say("This machine has %d cores and %.0f GiB of free memory, so it gets a small consortium. With %d cores and %d GiB, it would get %d members and %d hospitals.",
			cores, freeGiB, fullDemoCores, fullDemoGiB, fullDemo.Members, fullDemo.Hospitals)
	}
}

func (t *tour) start(ctx context.Context) error {
	t.say("%d institutions, the members, keep a shared ledger and make one encryption key together. Nobody holds that key, and it takes %d of them to use it. "+
		"%d hospitals hold %d labelled records for each challenge. Every member and hospital is a process, with its own key and folder.",
		t.sizes.Members, t.consortium.Trust.Genesis.Threshold, t.sizes.Hospitals, t.sizes.Hospitals*t.sizes.Records)
	fmt.Fprintln(t.out)
	began := time.Now()
	if err := t.consortium.Up(ctx, func(step string) { fmt.Fprintf(t.out, "    %s\n", step) }); err != nil {
		return err
	}
	fmt.Fprintf(t.out, "    ready after %.0f s\n", time.Since(began).Seconds())
	return nil
}

func (t *tour) submit(ctx context.Context) error {
	t.say("Three teams each send an ONNX model. Every hospital runs it, counts its right and wrong answers, encrypts the counts, " +
		"and proves that they are exactly its integer form's results on the records that it enrolled. The members add up the encrypted counts, and decrypt only the total. The last team waits for its score.")
	_, models := t.consortium.Samples(demoChallenge)
	for i, model := range models {
		args := []string{"submit", t.short(model), "--challenge", demoChallenge,
			"--key", t.short(t.consortium.Teams[i].KeyFile), "--title", strings.TrimSuffix(filepath.Base(model), ".onnx")}
		if i == len(models)-1 {
			args = append(args, "--wait", "--receipt", demoReceipt)
		}
		if err := t.show(ctx, args...); err != nil {
			return err
		}
	}
	for number := range uint64(len(models)) {
		status, err := t.consortium.Client.TallyStatus(ctx, number+1)
		if err == nil {
			_, err = t.consortium.Client.WaitPublished(ctx, status.ID, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tour) leaderboard(ctx context.Context) error {
	t.say("Anyone can read the scores. No hospital's own result is among them.")
	return t.show(ctx, "leaderboard", "--challenge", demoChallenge)
}

func (t *tour) verify(ctx context.Context) error {
	t.say("A receipt is one file with all the evidence for a score. Checking it takes no network, and nothing but the members' public keys, which are in trust.json. " +
		"The team also has the model, with which it checks that the hospitals really ran it.")
	_, models := t.consortium.Samples(demoChallenge)
	return t.show(ctx, "verify", demoReceipt, "--trust", "trust.json", "--model", t.short(models[len(models)-1]))
}

func (t *tour) tamper(ctx context.Context) error {
	t.say("Here is the same receipt, with one bit changed in one hospital's encrypted report.")
	data, err := os.ReadFile(filepath.Join(t.dir, demoReceipt))
	if err != nil {
		return err
	}
	forged, err := wire.Decode[wire.Receipt](data)
	if err != nil {
		return err
	}
	report := forged.Reports[0]
	report[len(report)/2] ^= 1
	if err := os.WriteFile(filepath.Join(t.dir, demoForgery), wire.Encode(forged), 0o644); err != nil {
		return err
	}
	err = t.show(ctx, "verify", demoForgery, "--trust", "trust.json")
	if err == nil {
		return errors.New("the changed receipt was accepted, which is a serious bug; please report it")
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != cli.ExitFailed {
		return err
	}
	t.say("It is refused, as it would be after a change to any other bit.")
	return nil
}

func (t *tour) train(ctx context.Context) error {
	t.say("The hospitals also hold training records. In each round of a job they encrypt and prove a gradient, with noise for differential privacy, " +
		"and the members decrypt only the total. The ledger takes the step, and starts the next round. The result is an ONNX file, which is scored like any other.")
	key := t.short(t.consortium.Teams[0].KeyFile)
	for _, args := range [][]string{
		{"train", t.short(t.consortium.SampleJob(demoChallenge)), "--key", key, "--out", demoModel},
		{"submit", demoModel, "--challenge", demoChallenge, "--key", key, "--title", "joint", "--wait"},
	} {
		if err := t.show(ctx, args...); err != nil {
			return err
		}
	}
	return nil
}

// liar is the smallest hospital. It tells the truth until the last step.
func (t *tour) liar() *local.Node { return t.consortium.Hospitals[len(t.consortium.Hospitals)-1] }

func (t *tour) catchLiar(ctx context.Context) error {
	t.say("Now %s wants to change a team's score. It runs an altered model, so its counts are false but possible: they are in range, "+
		"and add up to the records that it enrolled. It encrypts them, and makes every proof as well as it can.", t.liar().Name)
	if err := rogue.Tell(t.liar().Folder, rogue.Favour); err != nil {
		return err
	}
	_, models := t.consortium.Samples(demoChallenge)
	err := t.show(ctx, "submit", t.short(models[0]), "--challenge", demoChallenge, "--key", t.short(t.consortium.Teams[1].KeyFile), "--wait")
	if err != nil {
		return err
	}
	if lie, err := t.consortium.Client.Lie(ctx, 1); err != nil || lie.Liar.Name != t.liar().Name {
		return errors.Join(errors.New("the false counts were not caught, which is a serious bug; please report it"), err)
	}
	t.say("Its proof of inference failed at the members. The score leaves it out, with a few others so that no subtraction shows its counts, and its signed report is on record.")
	return t.show(ctx, "consortium", "show")
}

// show prints a command and runs it in the consortium's folder.
func (t *tour) show(ctx context.Context, args ...string) error {
	fmt.Fprintf(t.out, "\n  $ tallyboard %s\n", strings.Join(args, " "))
	cmd := exec.CommandContext(ctx, t.binary, args...)
	cmd.Dir = t.dir
	cmd.Env = append(os.Environ(), "TALLYBOARD_TRUST=trust.json", "TALLYBOARD_PROXY=", client.StateVariable+"="+filepath.Join(t.dir, "state"))
	output, err := cmd.CombinedOutput()
	text := string(output)
	for line := range strings.Lines(text) {
		fmt.Fprintln(t.out, strings.TrimRight("    "+line, " \n"))
	}
	if err != nil {
		return fmt.Errorf("tallyboard %s: %w", args[0], err)
	}
	return nil
}

func (t *tour) short(path string) string {
	return strings.TrimPrefix(path, t.consortium.Dir+string(filepath.Separator))
}

func (t *tour) say(format string, args ...any) {
	fmt.Fprintln(t.out)
	cli.Wrap(t.out, "", fmt.Sprintf(format, args...))
}

func writeNextSteps(w io.Writer) {
	fmt.Fprint(w, `
Every process has stopped, and its folder is gone. From here:

  bin/tallyboard up	keeps a consortium running, to try models of your own on
  bin/tallyboard bench workloads/smoke.json	puts one under load, and checks every score
  docs/explanation/architecture.md	explains how it works
`)
}
