package hospital

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Other areas use a hospital through this package alone.
type (
	Config     = settings.Config
	Challenge  = settings.Challenge
	Training   = settings.Training
	Enrolment  = enrolment.Enrolment
	Exposure   = enrolment.Exposure
	Page       = enrolment.Page
	Withdrawal = enrolment.Withdrawal
)

// AnyTeam and AnyColumn are those of package settings.
const AnyTeam, AnyColumn = settings.AnyTeam, settings.AnyColumn

// Ready is [enrolment.Ready].
const Ready = enrolment.Ready

// DefaultMaxEpsilon and DefaultMaxDelta are those of package settings.
const DefaultMaxEpsilon, DefaultMaxDelta = settings.DefaultMaxEpsilon, settings.DefaultMaxDelta

// ReadConfig is [settings.ReadConfig].
func ReadConfig(path string) (*Config, error) { return settings.ReadConfig(path) }

// Enrol is [enrolment.Enrol].
func Enrol(ctx context.Context, cfg *Config, accepted []string, tell func(*Exposure)) ([]Enrolment, error) {
	return enrolment.Enrol(ctx, cfg, accepted, tell)
}

// Pages is [enrolment.Pages].
func Pages(ctx context.Context, cfg *Config) ([]*Page, error) { return enrolment.Pages(ctx, cfg) }

// Assess is [enrolment.Assess].
func Assess(ctx context.Context, cfg *Config) ([]*Exposure, error) { return enrolment.Assess(ctx, cfg) }

// Exclusion is [enrolment.Exclusion].
func Exclusion(duty *wire.Duty) string { return enrolment.Exclusion(duty) }

// Withdraw is [enrolment.Withdraw].
func Withdraw(ctx context.Context, cfg *Config, ids []string) ([]Withdrawal, error) {
	return enrolment.Withdraw(ctx, cfg, ids)
}

// Foresee is [enrolment.Foresee].
func Foresee(ctx context.Context, spec *wire.ChallengeSpec, sample *records.Set, joined Challenge) (*enrolment.Foresight, error) {
	return enrolment.Foresee(ctx, spec, sample, joined)
}

// WithdrawalPatience is [enrolment.WithdrawalPatience].
const WithdrawalPatience = enrolment.WithdrawalPatience

// Rejoin is [enrolment.Rejoin].
func Rejoin(ctx context.Context, cfg *Config, challenge string) (wasRetired bool, _ error) {
	return enrolment.Rejoin(ctx, cfg, challenge)
}
