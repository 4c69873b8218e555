package teamcmd

import (
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// keepIntegerModel saves what was submitted, unless that is the team's own file. A later program may convert that file otherwise.
func (a *app) keepIntegerModel(file []byte, named, receipt string, inputs []string) {
	if !proving.IsInteger(file) {
		return
	}
	var err error
	path := strings.TrimSuffix(receipt, ".receipt") + ".model"
	if named == "" && cli.CheckNew(receipt) != nil && !durable.Holds(path, file) {
		named, err = a.copyAside(path, inputs)
	}
	if err == nil {
		path, err = a.Save(cli.Output{Named: named, Usual: path, Perm: 0o600, Write: durable.Bytes(file)})
	}
	if err != nil {
		a.Note("warning: the integer model could not be saved: %v. Send it again with another --keep, which takes no quota.", err)
		return
	}
	a.Note("The integer model that is scored is in %s.", path)
}

// copyAside frees the name of the integer model beside a receipt that the user is replacing, so that the two still go together.
// It returns that name, or "" if the file is anything else, or is one of the inputs.
func (a *app) copyAside(path string, inputs []string) (string, error) {
	earlier, err := readModel(path)
	if err != nil || !proving.IsInteger(earlier) || slices.ContainsFunc(inputs, func(input string) bool { return durable.Holds(input, earlier) }) {
		return "", nil
	}
	aside, err := durable.WriteApart(strings.TrimSuffix(path, ".model")+".earlier.model", 0o600, durable.Bytes(earlier), nil)
	if err != nil {
		return "", err
	}
	a.Note("The integer model that was in %s is now in %s.", path, aside)
	return path, nil
}
