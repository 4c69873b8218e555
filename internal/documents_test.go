package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	codeBlock     = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link          = regexp.MustCompile(`\]\(([^)\s:]+)\)|<img src="([^"]+)"`)
	heading       = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// documents returns the text of each Markdown file, by its path from this folder.
func documents(t *testing.T) map[string]string {
	texts := map[string]string{}
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != ".." && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "run" || entry.Name() == "dist"):
			return fs.SkipDir
		case filepath.Ext(path) == ".md":
			text, err := os.ReadFile(path)
			texts[path] = string(text)
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return texts
}

func hasHeading(text, anchor string) bool {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		if strings.ReplaceAll(notInAnAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestEveryLinkInTheDocumentsLeadsSomewhere(t *testing.T) {
	texts := documents(t)
	for path, text := range texts {
		for _, match := range link.FindAllStringSubmatch(codeBlock.ReplaceAllString(text, ""), -1) {
			file, anchor, _ := strings.Cut(match[1]+match[2], "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, file)
			} else if anchor != "" && !hasHeading(texts[target], anchor) {
				t.Errorf("%s links to %s#%s, which has no such heading", path, file, anchor)
			}
		}
	}
}

func TestEveryJournalEntryIsDatedAndListed(t *testing.T) {
	texts := documents(t)
	dated := regexp.MustCompile(`^\d{4}-\d\d-\d\d-`)
	for path := range texts {
		name := filepath.Base(path)
		if filepath.Dir(path) != "../journal" || name == "README.md" {
			continue
		}
		if !dated.MatchString(name) {
			t.Errorf("%s must have a date at the start of its name", path)
		}
		if !strings.Contains(texts["../journal/README.md"], "("+name+")") {
			t.Errorf("%s needs a row in journal/README.md", path)
		}
	}
}

// A verifier in another language needs every key of the state, and every label that goes into a proof's hash.
func TestTheSpecificationHasEveryStateKeyAndLabel(t *testing.T) {
	specification := ""
	for path, text := range documents(t) {
		if filepath.Dir(path) == "../docs/reference/protocol" {
			specification += text
		}
	}
	for folder, used := range map[string]*regexp.Regexp{
		"ledger": regexp.MustCompile(`newTable\[[\w.]+\]\("([^"]+)"`),
		"crypto": regexp.MustCompile(`(?:\.(?:Append\w*|Challenge\w*|Bytes|Points|Scalars|transcript|FixedPoint|NewGenerators|HashToPoint)\(|transcript\.New\(|appendInts\(\w+, )"([^"]+)"`),
	} {
		found := 0
		err := filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, name := range used.FindAllSubmatch(source, -1) {
				found++
				// What follows the slash of a key stands for its id.
				if !regexp.MustCompile("[\"`]" + regexp.QuoteMeta(string(name[1])) + "[A-Z/-]*[\"`]").MatchString(specification) {
					t.Errorf("%s uses %q, which the specification lacks", path, name[1])
				}
			}
			return err
		})
		if err != nil || found == 0 {
			t.Errorf("%d names were found in %s: %v", found, folder, err)
		}
	}
}
