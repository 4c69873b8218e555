package member_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
)

func TestAMemberThatCannotWriteItsWitnessDoesNotStart(t *testing.T) {
	c := lt.Must(local.LayOut(t.TempDir(), "", local.Plan{Members: 4}))
	defer c.Close()
	config := lt.Must(member.ReadConfig(c.Members[0].Config()))
	byDefault, named := filepath.Join(filepath.Dir(config.Key), "witness"), filepath.Join(t.TempDir(), "elsewhere")
	for setting, folder := range map[string]string{"": byDefault, named: named} {
		config.Witness = setting
		lt.Must(0, errors.Join(os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600))) // which stops even root
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, err := range []error{member.Found(config), member.Run(ctx, config, slog.New(slog.DiscardHandler))} {
			if err == nil || !strings.Contains(err.Error(), "let it write to the folder "+folder) {
				t.Errorf("with the setting %q: %v", setting, err)
			}
		}
	}
}
