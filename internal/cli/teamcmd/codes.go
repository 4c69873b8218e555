package teamcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/textfile"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
)

func (a *app) challengeCodes() *cobra.Command {
	return cli.Group("codes", "Make and withdraw the codes with which teams join", a.codesMake(), a.codesList(), a.codesWithdraw())
}

func (a *app) codesMake() *cobra.Command {
	cmd := &cobra.Command{Use: "make [NAME]", Short: "Write invitation codes to a file, one on each line and each good for one team"}
	name := cli.ChallengeArgument(cmd)
	count := cmd.Flags().Int("count", 1, "how many codes to make")
	days := cmd.Flags().Int("days", 14, "for how many days they are good")
	out := cmd.Flags().String("out", "codes.txt", "the new `FILE` to write")
	a.Online(cmd, "organiser", func(ctx context.Context, c *cli.Connection, _ []string) error {
		if *days < 1 || *days > ledger.MaxCodeDays {
			return fmt.Errorf("--days must be from 1 to %d", ledger.MaxCodeDays)
		}
		if err := cli.CheckNew(*out); err != nil {
			return err
		}
		admitted, _, err := c.Challenge(ctx, *name)
		if err != nil {
			return err
		}
		expires := time.Now().UTC().AddDate(0, 0, *days).Truncate(time.Second)
		// The file is begun first, so that no codes are issued for a folder that cannot be written.
		err = durable.Write(*out, 0o600, func(w io.Writer) error {
			codes, err := c.IssueCodes(ctx, *name, *count, expires)
			for i := 0; err == nil && i < len(codes); i++ {
				_, err = fmt.Fprintln(w, codes[i].Text())
			}
			return err
		})
		if err != nil {
			return err
		}
		if noise := admitted.Spec.Noise; noise != nil && int(admitted.Teams)+*count > int(noise.Teams) {
			a.Note("warning: the privacy budget is for %d teams, and %d are invited. A code reserves no place, so the last to come will be refused.", noise.Teams, admitted.Teams)
		}
		defer a.Note(`Send each team one line, for "tallyboard join". Whoever has a code can use it.`)
		return a.Print(map[string]any{"challenge": *name, "count": *count, "expires": expires, "file": *out}, func(w io.Writer) {
			fmt.Fprintf(w, "codes\t%d for %s, in %s (secret)\nexpire\t%s\n", *count, *name, *out, expires.Format(cli.TimeFormat))
		})
	})
	return cmd
}

// codeInfo is what has become of the code on a line of a file.
type codeInfo struct {
	Line      int              `json:"line"`
	Challenge string           `json:"challenge"`
	State     ledger.CodeState `json:"state"`
	Team      string           `json:"team,omitempty"`
	Expires   time.Time        `json:"expires"`
}

func (a *app) codesList() *cobra.Command {
	cmd := &cobra.Command{Use: "list FILE", Short: "Say which of a file's codes have been used, and by whom", Args: cobra.ExactArgs(1)}
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, args []string) error {
		text, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		infos := []*codeInfo{}
		var reads errgroup.Group
		reads.SetLimit(cli.PostsAtOnce)
		for i, line := range strings.Split(string(textfile.Decode(text)), "\n") {
			if strings.TrimSpace(line) == "" {
				continue
			}
			info := &codeInfo{Line: i + 1}
			infos = append(infos, info)
			reads.Go(func() error {
				if err := info.read(ctx, c, line); err != nil {
					return fmt.Errorf("%s, line %d: %w", args[0], info.Line, err)
				}
				return nil
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		return a.Print(infos, func(w io.Writer) {
			fmt.Fprintln(w, "LINE\tCHALLENGE\tSTATE\tTEAM\tEXPIRES")
			for _, info := range infos {
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", info.Line, info.Challenge, info.State, cmp.Or(info.Team, "-"), info.Expires.Format(cli.TimeFormat))
			}
		})
	})
	return cmd
}

func (info *codeInfo) read(ctx context.Context, c *cli.Connection, text string) error {
	code, err := invitation.Parse(text)
	if err != nil {
		return err
	}
	record, state, err := c.Code(ctx, code)
	if err != nil {
		return err
	}
	info.Challenge, info.State, info.Team, info.Expires = record.Challenge, state, record.Team, time.UnixMilli(record.ExpiresMs).UTC()
	return nil
}

func (a *app) codesWithdraw() *cobra.Command {
	cmd := &cobra.Command{Use: "withdraw [NAME]", Short: "End one unused code, or all of a challenge's; teams that have joined stay"}
	name := cli.ChallengeArgument(cmd)
	text := cmd.Flags().String("code", "", "the `CODE` to withdraw")
	all := cmd.Flags().Bool("all", false, "withdraw every unused code made so far")
	a.Online(cmd, "organiser", func(ctx context.Context, c *cli.Connection, _ []string) error {
		if *all == (*text != "") {
			return errors.New("give either --code or --all")
		}
		what, err := withdrawCodes(ctx, c, *name, *text)
		if err != nil {
			return err
		}
		return a.Print(map[string]any{"challenge": *name, "all": *all}, func(w io.Writer) { fmt.Fprintf(w, "%s of %s is withdrawn\n", what, *name) })
	})
	return cmd
}

// withdrawCodes withdraws one code, or all if the text is empty, and says which.
func withdrawCodes(ctx context.Context, c *cli.Connection, challenge, text string) (string, error) {
	if text == "" {
		return "every unused code", c.WithdrawAllCodes(ctx, challenge)
	}
	code, err := invitation.Parse(text)
	if err != nil {
		return "", err
	}
	return "this code", c.WithdrawCode(ctx, challenge, code)
}
