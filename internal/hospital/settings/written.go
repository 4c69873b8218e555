package settings

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/BurntSushi/toml"
)

// This file tells a limit that is written as false, 0 or nothing from one that is left out.

// Allowances has a value for each of the [Limits] that is true or false.
type Allowances[T any] struct {
	ExactCounts         T `toml:"allow_exact_counts"`
	UnprovedModels      T `toml:"allow_unproved_models"`
	LargeModels         T `toml:"allow_large_models"`
	RecognisableRecords T `toml:"allow_recognisable_records"`
	LookAlikeRecords    T `toml:"allow_look_alike_records"`
	OtherSubgroups      T `toml:"allow_other_subgroups"`
	OutgrownKey         T `toml:"allow_outgrown_key"`
	OneRowPerPatient    T `toml:"one_row_per_patient"`
}

// onTerms is how many of those, from the first, a challenge's terms alone decide.
const onTerms = 3

func (a *Allowances[T]) each() []*T {
	return []*T{&a.ExactCounts, &a.UnprovedModels, &a.LargeModels, &a.RecognisableRecords, &a.LookAlikeRecords, &a.OtherSubgroups, &a.OutgrownKey, &a.OneRowPerPatient}
}

// allowances are in the same order.
func (l *Limits) allowances() []*bool {
	return []*bool{&l.AllowExactCounts, &l.AllowUnprovedModels, &l.AllowLargeModels, &l.AllowRecognisableRecords, &l.AllowLookAlikeRecords, &l.AllowOtherSubgroups, &l.AllowOutgrownKey, &l.OneRowPerPatient}
}

// written are the limits that the top of a file or one table has. The others are nil.
type written struct {
	Allowances[*bool]
	MaxEpsilon *float64 `toml:"max_epsilon"`
	MaxDelta   *float64 `toml:"max_delta"`
	IDColumn   *string  `toml:"id_column"`
}

func isWrittenAsZero[T comparable](setting *T) bool { return setting != nil && *setting == *new(T) }

// complete gives the limits their refusals. Its error is for any other value that would pass for a line that is left out.
func (w written) complete(l *Limits) error {
	for i, setting := range w.each() {
		*l.Refused.each()[i] = isWrittenAsZero(*setting)
	}
	switch {
	case isWrittenAsZero(w.MaxEpsilon) || isWrittenAsZero(w.MaxDelta):
		return errors.New("max_epsilon and max_delta must be above 0; to leave a challenge, write report = false in its table")
	case isWrittenAsZero(w.IDColumn):
		return errors.New(`id_column must name a column, such as "id"`)
	}
	return nil
}

// readWritten completes settings that have been decoded from this text.
func (c *Config) readWritten(text string) error {
	var file struct {
		written
		Challenges []struct {
			written
			RequireApproval *bool `toml:"require_approval"`
		} `toml:"challenge"`
	}
	if _, err := toml.Decode(text, &file); err != nil {
		return err
	}
	for i, table := range file.Challenges {
		c.Challenges[i].liftsApproval = isWrittenAsZero(table.RequireApproval)
		if err := table.complete(&c.Challenges[i].Limits); err != nil {
			return fmt.Errorf("the challenge %s: %w", c.Challenges[i].Name, err)
		}
	}
	return file.complete(&c.Limits)
}

// under returns a table's limits, with those of the top for the lines that it leaves out.
func (l Limits) under(top Limits) Limits {
	allowed, refused := l.allowances(), l.Refused.each()
	for i := range allowed {
		if !*allowed[i] && !*refused[i] {
			*allowed[i], *refused[i] = *top.allowances()[i], *top.Refused.each()[i]
		}
	}
	l.MaxEpsilon, l.MaxDelta, l.IDColumn = cmp.Or(l.MaxEpsilon, top.MaxEpsilon), cmp.Or(l.MaxDelta, top.MaxDelta), cmp.Or(l.IDColumn, top.IDColumn)
	if l.UnusualColumns == nil {
		l.UnusualColumns = top.UnusualColumns
	}
	return l
}

// TakesBack reports whether l may refuse records that earlier limits allowed, for a reason that the challenge's terms do not show.
func (l Limits) TakesBack(earlier Limits) bool {
	for i := onTerms; i < len(l.allowances()); i++ {
		if (*earlier.allowances()[i] && !*l.allowances()[i]) || (*l.Refused.each()[i] && !*earlier.Refused.each()[i]) {
			return true
		}
	}
	return false
}
