package teamcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

// roundPatience is how long a round may take before a wait says what it is waiting for.
const roundPatience = 3 * time.Second

// trainedFiles is where a job's results go.
type trainedFiles struct {
	Model   string `json:"model"`
	Receipt string `json:"receipt"`
}

func trainedFlags(cmd *cobra.Command) *trainedFiles {
	files := new(trainedFiles)
	cmd.Flags().StringVarP(&files.Model, "out", "o", "", "the `FILE` for the model (default CHALLENGE-JOB.onnx)")
	cmd.Flags().StringVar(&files.Receipt, "receipt", "", "the `FILE` for the receipt (default: beside the model)")
	return files
}

// saveTrained checks a job's receipt, saves that and the model, and leaves their paths in files.
func (a *app) saveTrained(ctx context.Context, c *cli.Connection, id []byte, usual string, files *trainedFiles) (trained *jobreceipt.Trained, err error) {
	name := cmp.Or(files.Model, usual)
	if ending := filepath.Ext(name); ending != ".receipt" {
		name = strings.TrimSuffix(name, ending)
	}
	files.Receipt, err = a.Save(cli.Output{
		Named: files.Receipt, Usual: name + ".receipt", Perm: 0o644,
		Write: func(file io.Writer) (err error) {
			trained, err = c.JobReceipt(ctx, id, file)
			return err
		},
		IsSame: func(file io.Reader) bool {
			earlier, err := jobreceipt.Verify(c.Trust(), file)
			return err == nil && earlier.Job == trained.Job && earlier.ModelHash == trained.ModelHash
		},
	})
	if err != nil {
		return nil, err
	}
	files.Model, err = a.Save(cli.Output{Named: files.Model, Usual: usual, Perm: 0o644, Write: durable.Bytes(trained.Model)})
	return trained, err
}

// awaitModel saves what a job has finished, and then fails if it stopped early.
func (a *app) awaitModel(ctx context.Context, c *cli.Connection, id []byte, files *trainedFiles) error {
	job, err := c.WaitJob(ctx, id, a.jobProgress())
	if err != nil {
		return err
	}
	if !job.HasWeights {
		return fmt.Errorf("the job stopped before it had any weights: %s", job.Stopped)
	}
	a.Note("checking all %d rounds", job.Rounds)
	trained, err := a.saveTrained(ctx, c, id, fmt.Sprintf("%s-%.8s.onnx", job.Challenge, job.Job), files)
	if err != nil {
		return fmt.Errorf("saving the model and its receipt: %w; try again with \"tallyboard train wait %s\"", err, job.Job)
	}
	var failed error
	if trained.Rounds < trained.Planned {
		failed = fmt.Errorf("the job stopped after %d of %d rounds: %s", trained.Rounds, trained.Planned, job.Stopped)
	}
	result := struct {
		*trainedFiles
		*jobreceipt.Trained
		*cli.Failure
	}{files, trained, a.FailureOf(failed)}
	err = a.Print(result, func(w io.Writer) {
		writeTrained(w, trained)
		fmt.Fprintf(w, "\nThe model is in %s. Try it with \"tallyboard model check\", and then submit it. Its receipt was checked in full, and is in %s.\n", files.Model, files.Receipt)
		writeAllCautions(w, trained.NotProved)
	})
	return errors.Join(failed, err)
}

// jobProgress notes each round once, and more about one that is slow.
func (a *app) jobProgress() func(*client.Job) {
	var (
		round uint32
		since = time.Now()
		said  string
	)
	return func(job *client.Job) {
		if job.Round > round {
			round, since = job.Round, time.Now()
			a.Confirm("round %d of %d", round, job.Planned)
		}
		if news := jobStage(job); news != said && time.Since(since) > roundPatience {
			said = news
			a.Note("%s", news)
		}
	}
}

func writeTrained(w io.Writer, t *jobreceipt.Trained) {
	fmt.Fprintf(w, "job\t%s\nchallenge\t%s\nteam\t%s\n", t.Job, t.Challenge, t.Team)
	fmt.Fprintf(w, "rounds\t%d of %d\n", t.Rounds, t.Planned)
	if t.Stopped != "" {
		fmt.Fprintf(w, "stopped\t%s\n", t.Stopped)
	}
	fmt.Fprintf(w, "learnt from\t%d records at %d hospitals\n", t.Records, len(t.Hospitals))
	if t.Epsilon != nil {
		fmt.Fprintf(w, "privacy\tepsilon %.3g, delta %g\n", *t.Epsilon, t.Delta)
	} else {
		fmt.Fprintln(w, "privacy\tno noise: each round's exact sum is public")
	}
	fmt.Fprintf(w, "model\t%d parameters, SHA-256 %s\n", t.Parameters, t.ModelHash)
	if t.LogitsDividedBy != 0 {
		fmt.Fprintf(w, "logits\tdivided by %d, or the weights would be too large to prove; classes are the same, but risks are nearer to where the class changes\n", t.LogitsDividedBy)
	}
	if t.LogitsMultipliedBy != 0 {
		fmt.Fprintf(w, "logits\tmultiplied by %d, or the scores would vary too little to prove; classes are the same, but risks are surer than what was learnt\n", t.LogitsMultipliedBy)
	}
}

// verifyJob checks a job's receipt and, unless modelFile is empty, that this is its model.
func (a *app) verifyJob(trust *identity.Trust, file io.Reader, modelFile string) error {
	trained, err := jobreceipt.Verify(trust, file)
	if err != nil {
		return a.printRejection(err)
	}
	if modelFile != "" {
		model, err := readModel(modelFile)
		if err != nil {
			return err
		}
		if err := trained.CheckFile(modelFile, model); err != nil {
			return a.printRejection(err)
		}
	}
	result := struct {
		Valid bool `json:"valid"`
		*jobreceipt.Trained
	}{true, trained}
	return a.Print(result, func(w io.Writer) {
		writeValid(w, trust, trained.Steps)
		writeTrained(w, trained)
		writeAllCautions(w, trained.NotProved)
	})
}
