package internal

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	bugFile    = regexp.MustCompile(`^\.\./journal/bugs/([A-Z]\d+)-[^/]*\.md$`)
	bugStatus  = regexp.MustCompile(`(?m)^\*\*Status:\*\* (open|fixed|no bug found|a \[limit of the design\])`)
	bugFinder  = regexp.MustCompile(`(?m)^\*\*Status:\*\* (?:.+\n)+\n\*\*Found by:\*\* \S`)
	bugMark    = regexp.MustCompile(`(?m)^\s*(?:if bugtest\.StillOpen\(t, |@pytest\.mark\.xfail\(reason=)"(\w+)"`)
	knownIssue = regexp.MustCompile(`\]\(journal/bugs/([A-Z]\d+)-`)
)

func bugsIn(pattern *regexp.Regexp, text string) (bugs []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		bugs = append(bugs, match[1])
	}
	return bugs
}

// markedBugs returns the bugs that have a test which is marked as expected to fail.
func markedBugs(t *testing.T) (bugs []string) {
	for _, folder := range []string{".", "../python/tests"} {
		err := filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || (!strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(path, ".py")) {
				return err
			}
			text, err := os.ReadFile(path)
			bugs = append(bugs, bugsIn(bugMark, string(text))...)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return bugs
}

func TestTheKnownIssuesTheMarksAndTheJournalAgree(t *testing.T) {
	texts, statuses := documents(t), map[string]string{}
	for path, text := range texts {
		name := bugFile.FindStringSubmatch(path)
		if name == nil {
			continue
		}
		if !bugFinder.MatchString(text) {
			t.Errorf("%s must have a paragraph that begins with **Found by:**, right after its status", path)
		}
		status := bugStatus.FindStringSubmatch(text)
		if status == nil || statuses[name[1]] != "" {
			t.Errorf("%s must say whether the bug is open or fixed, and be the only file for it", path)
			continue
		}
		statuses[name[1]] = status[1]
	}
	maps.DeleteFunc(statuses, func(_, status string) bool { return status != "open" })
	open := slices.Sorted(maps.Keys(statuses))

	_, section, _ := strings.Cut(texts["../README.md"], "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for where, bugs := range map[string][]string{"the README's known issues": bugsIn(knownIssue, section), "the marked tests": markedBugs(t)} {
		slices.Sort(bugs)
		if bugs := slices.Compact(bugs); !slices.Equal(bugs, open) {
			t.Errorf("journal/bugs has these as open:\n%v\nand %s are of these:\n%v", open, where, bugs)
		}
	}
}
