package records

import (
	"fmt"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

// channelsColumn returns the column in which each row names the channels of an input's files, which must be the challenge's, in its order.
// An array keeps no names, and no comparison of patients can show that all of a hospital's are in another order. It must follow the column of the files.
func (b *builder) channelsColumn(in bundle.Input) column {
	name, wanted, known := bundle.ChannelsColumn(in.Name), strings.Join(in.Channels, fileSeparator), spellingsOf(in.Channels)
	advice := "make the folder with tallyboard.patients, and give it the challenge"
	wrong := fmt.Errorf("the channels must be %.300q, in that order; %s", wanted, advice)
	check := func(text string) error {
		if files := b.cells.files[in.Name]; text == wanted || (in.Missing && files[len(files)-1] == "") {
			return nil
		}
		stated := strings.SplitN(text, fileSeparator, len(in.Channels)+1)
		for i, channel := range stated {
			if place, ok := known.find(strings.TrimSpace(channel)); !ok || place != i || len(stated) != len(in.Channels) {
				return wrong
			}
		}
		return nil
	}
	return column{name: name, verbatim: in.Missing, addText: check, ifAbsent: fmt.Errorf(
		"the table does not say which channels %s has; %s. Or, if every file has the challenge's, in its order, add a column %s with %.300q in each row", in.Name, advice, name, wanted)}
}
