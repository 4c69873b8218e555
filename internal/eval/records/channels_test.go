package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestASetMustNameTheChallengesChannelsInItsOrder(t *testing.T) {
	schema := bundleSchema(t)
	unnamed := mustLoad(t, folderOf(t, bundleTable, bundleFiles(nil)), schema)
	schema.Inputs[1].Channels = []string{"hr", "bp"}
	const wrong = `row 1 (line 2), column "stay_channels": the channels must be "hr|bp"`
	for _, c := range []struct{ header, cell, want string }{
		{"stay_channels", "hr|bp", "<nil>"},
		{"Stay_Channels", " HR | Bp", "<nil>"},
		{"stay_channels", "bp|hr", wrong},
		{"stay_channels", "hr", wrong},
		{"stay_channels", "hr|bp|", wrong},
		{"stay_channels", "hr|bp|hr|bp", wrong},
		{"stay_channels", "", wrong},
		{"other", "hr|bp", `add a column stay_channels with "hr|bp" in each row`},
	} {
		// The second patient has no stay, and so no channels.
		table := strings.NewReplacer("id,", "id,"+c.header+",", "\np,", "\np,"+c.cell+",", "\nq,", "\nq,,").Replace(bundleTable)
		set, err := Load(folderOf(t, table, bundleFiles(nil)), schema)
		if !strings.Contains(fmt.Sprint(err), c.want) || (err == nil && set.Commitment([32]byte{}) != unnamed.Commitment([32]byte{})) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
