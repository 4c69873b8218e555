package records

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

var errEncoding = errors.New(`the text is not in the encoding UTF-8; save the file as "CSV UTF-8"`)

// isGarbled reports whether text was saved in another encoding, such as Windows-1252, or UTF-16 with no byte order mark.
func isGarbled(text string) bool {
	return strings.ContainsRune(text, utf8.RuneError) || strings.Contains(strings.TrimRight(text, "\x00"), "\x00")
}

// fold returns what two spellings have in common if they differ only in case, spaces, invisible marks or Unicode form.
// The Python package has its twin, for the names inside a fitted model.
func fold(name string) string {
	// Package x/text/cases would add 300 KB to a team's program, for the one letter that takes two in capitals.
	lower := strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}, norm.NFKC.String(name))
	return norm.NFKC.String(strings.ReplaceAll(lower, "ß", "ss"))
}

// spellings are the names of some columns, classes, subgroups or categories, each with its index. An index is never taken
// for a name, since each hospital numbers them in its own way: one's 0 may be another's 1.
type spellings struct {
	exact   map[string]int
	folded  map[string]int   // ambiguous, where two names fold alike
	rounded map[float64]bool // what a spreadsheet saves of each name that is a number too long for it
	whole   bool             // each name is a whole number or a truth value, so that no decimal of a cell can be part of a code
}

const ambiguous = -1

// Excel saves a number of twelve digits or more with six of them, as in 1.23457E+11.
const leastShortened, spreadsheetDigits = 1e11, 6

// scientific matches a number as R, Python and spreadsheets write a round or a tiny one. No code has a sign within it.
var scientific = regexp.MustCompile(`^-?\d(\.\d+)?[eE][-+]\d+$`)

func spellingsOf(names []string) *spellings {
	s := &spellings{map[string]int{}, map[string]int{}, map[float64]bool{}, true}
	for i, name := range names {
		x, isNumber := numberIn(name)
		if short, _ := numberIn(strconv.FormatFloat(x, 'e', spreadsheetDigits-1, 64)); math.Abs(x) >= leastShortened && short != x {
			s.rounded[short] = true
		}
		s.whole = s.whole && isNumber && !strings.Contains(name, ".") && (name == "0" || !strings.HasPrefix(name, "0"))
		if _, repeated := s.exact[name]; repeated {
			continue
		}
		s.exact[name] = i
		key := fold(name)
		if _, taken := s.folded[key]; taken {
			i = ambiguous
		}
		s.folded[key] = i
	}
	return s
}

// find returns the name that a cell holds, or else the only one that it resembles.
func (s *spellings) find(text string) (index int, ok bool) {
	if index, ok := s.findExact(text); ok {
		return index, true
	}
	return s.findFolded(text)
}

func (s *spellings) findExact(text string) (index int, ok bool) {
	index, ok = s.exact[text]
	if !ok {
		// Data frames often hold whole numbers as floats.
		index, ok = s.exact[strings.TrimSuffix(text, ".0")]
	}
	return index, ok
}

func (s *spellings) findFolded(text string) (index int, ok bool) {
	index, ok = s.folded[fold(text)]
	if !ok {
		return s.findNumber(strings.Replace(text, ",", ".", 1))
	}
	return index, index != ambiguous
}

// findNumber returns the name that a program has saved as a number: NumPy 1 as 1.000000000000000000e+00, R 100000 as 1e+05, or a spreadsheet 1 as 1,00.
func (s *spellings) findNumber(text string) (index int, ok bool) {
	if !strings.ContainsAny(text, ".eE") {
		return 0, false
	}
	x, err := strconv.ParseFloat(text, 64)
	if err != nil || !(s.whole || scientific.MatchString(text)) || grouped.MatchString(text) || (s.rounded[x] && strings.Contains(text, "E")) {
		return 0, false
	}
	index, ok = s.exact[strconv.FormatFloat(x, 'f', -1, 64)]
	return index, ok
}

// respell returns a header in which the columns that resemble one of the names have that name.
// A column that is spelt exactly so has the name to itself.
func respell(header, names []string) []string {
	known, present, respelt := spellingsOf(names), map[string]bool{}, slices.Clone(header)
	for _, name := range header {
		if _, ok := known.exact[name]; ok {
			present[name] = true
		}
	}
	for i, name := range header {
		if index, ok := known.findFolded(name); ok && !present[names[index]] {
			respelt[i] = names[index]
		}
	}
	return respelt
}

// absent returns the error for a header that lacks a name. One that differs only in punctuation, as after R's read.csv,
// may be another column, so it is not matched. But that is no [NoColumn], or a sample would lose its labels without a word.
func absent(name string, header, names []string) error {
	letters := func(text string) string { return strings.Join(strings.FieldsFunc(fold(text), unicode.IsPunct), "") }
	for _, other := range header {
		if letters(other) == letters(name) && !slices.Contains(names, other) {
			return fmt.Errorf("there is no column named %q; if that is the column %q, rename it", name, other)
		}
	}
	return &NoColumn{name}
}

// notOneOf returns the error for a cell that has none of some names.
func notOneOf(kind string, names []string) error {
	return fmt.Errorf("not one of the %s %q; write the name itself, and no code of your own", kind, names)
}
