package labcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/probe"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// The demonstration attacks the same patients in two challenges.
const exactChallenge, noisyChallenge = "exposed", "protected"

func probePatients() []probe.Record { return probe.Population(1) }

func probeChallenges() []local.Challenge {
	return []local.Challenge{
		probe.Challenge(exactChallenge, challenge.NoNoise(), probePatients()),
		probe.Challenge(noisyChallenge, &challenge.Noise{Epsilon: 8, Teams: 300, ScoresPerTeam: 600}, probePatients()),
	}
}

func (t *tour) probe(ctx context.Context) error {
	t.say("Encryption hides each hospital's counts, but a team chooses the bin into which each patient falls, and the total is public. "+
		"Here five hospitals hold %d patients whose outcomes are coin tosses. One team knows their ages, and sends its %d models of the day to learn who died. "+
		"Another knows nobody, and halves the range of each measurement in turn. First, in a challenge with exact counts:", probe.Patients, ledger.DailyQuota)
	guessed, _, err := t.attack(ctx, exactChallenge)
	if err != nil {
		return err
	}
	if guessed < 1 {
		return errors.New("the attack failed on exact counts, so it shows nothing; please report it")
	}
	t.say("So a challenge must choose, and a hospital joins one with exact counts only if its settings allow that by name. " +
		"In the usual kind, each hospital adds noise inside its encrypted report, and all scores share one privacy budget. The same attacks:")
	guessed, read, err := t.attack(ctx, noisyChallenge)
	if err != nil {
		return err
	}
	if guessed > 0.65 || read > 1 {
		return errors.New("the attack worked in spite of the noise, which is a serious bug; please report it")
	}
	t.say("That is as good as tossing a coin. Noise costs sharpness: little on a million records, and too much on these few. " +
		"\"tallyboard challenge check\" tells an organiser how much.")
	return nil
}

// attack returns the share of the outcomes that one team guessed, and how many whole records another read.
func (t *tour) attack(ctx context.Context, name string) (guessed float64, read int, err error) {
	var teams []probe.Team
	for _, role := range []string{"guesser", "reader"} {
		team := probe.Team{Client: t.consortium.Client, Key: identity.NewKey(), Challenge: name}
		if err := team.Client.Invite(ctx, name, team.Key.TeamCard(name+"-"+role)); err != nil {
			return 0, 0, err
		}
		teams = append(teams, team)
	}
	var (
		patients = probePatients()
		claimed  []probe.Record
		attacks  errgroup.Group
	)
	attacks.Go(func() (err error) {
		guessed, err = teams[0].GuessOutcomes(ctx, patients)
		return err
	})
	attacks.Go(func() (err error) {
		claimed, err = teams[1].ReadRecords(ctx)
		return err
	})
	if err := attacks.Wait(); err != nil {
		return 0, 0, err
	}
	right := slices.DeleteFunc(slices.Clone(claimed), func(r probe.Record) bool { return !slices.Contains(patients, r) })
	fmt.Fprintf(t.out, "\n    outcomes guessed right: %.0f%%\n    whole records read: %d, of %d tried\n", 100*guessed, len(right), len(claimed))
	for _, r := range right[:min(len(right), 2)] {
		fmt.Fprintf(t.out, "      such as: aged %d months, pressure %d, pulse %d, %s\n", r.Age, r.Measurements[0], r.Measurements[1], []string{"survived", "died"}[r.Outcome])
	}
	return guessed, len(right), nil
}
