package challenge

import (
	"strings"
	"testing"
)

func TestANewcomerIsToldTheShapesThatAdmissionWants(t *testing.T) {
	const table, label = "features = ['a', 'b', 'c']\n", "label = 'died'\nclasses = ['no', 'yes']\n"
	for terms, want := range map[string][2]string{
		table + label:                      {"[N, 3], for any", "[N, 1]: the probability that died is “yes”"},
		table + label + "missing = true\n": {"NaN where one is missing", "[N, 2]"},
		"shape = [3, 224, 224]\nlabel = 'y'\nclasses = ['a', 'b', 'c']\n":                                           {"[N, 3, 224, 224]", "[N, 3]: the probability of each"},
		table + "targets = [{label = 'stay', min = 0, max = 9}, {label = 'grade', classes = ['I', 'II', 'III']}]\n": {"[N, 3]", "[N, 4], in one output or several"},
	} {
		spec, err := read(t, "name = 'c'\norganiser = 'organiser.card'\nnoise = 'off'\n"+terms)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(Takes(spec), want[0]) || !strings.Contains(Gives(spec), want[1]) {
			t.Errorf("%s\n%s\n%s", terms, Takes(spec), Gives(spec))
		}
	}
}
