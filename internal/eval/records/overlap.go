package records

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Overlap returns how many of b's records are also in a.
//
// If both sets have ids, the ids decide. Otherwise two records are the same
// when they agree in every feature that both schemas name, in whatever order.
// That errs towards finding an overlap: sets that share only a few coarse
// columns need ids to show that their patients differ.
func Overlap(a, b *Set) int { return Overlaps([]Pair{{a, b}}, InTurn)[0] }

// Overlaps is [Overlap] for each of some pairs.
func Overlaps(pairs []Pair, run Runner) []int { return comparer{run, KeysAtOnce}.overlaps(pairs) }

func (c comparer) overlaps(pairs []Pair) []int {
	ofBInA := func(found agreement) int { return found.ofBInA }
	counts := mostOf(c.agreements(pairs, identify), ofBInA)
	// Two sets of 20 million have hashes that collide once in 50,000 tries, which would keep a hospital out. That does not happen twice.
	var doubted []Pair
	for i, n := range counts {
		if n > 0 {
			doubted = append(doubted, pairs[i])
		}
	}
	again := mostOf(c.agreements(doubted, identify), ofBInA)
	for i, n := range counts {
		if n > 0 {
			counts[i], again = min(n, again[0]), again[1:]
		}
	}
	return counts
}

// mostOf returns, for each pair, the most that is counted by any of its matchings.
func mostOf(agreements [][]agreement, count func(agreement) int) []int {
	most := make([]int, len(agreements))
	for i, ofPair := range agreements {
		for _, found := range ofPair {
			most[i] = max(most[i], count(found))
		}
	}
	return most
}

// SamePatients reports whether a and b hold the same records, in any order, and each as often. It tells them as [Overlap] does,
// so it is false for sets that have neither ids nor a feature in common.
func SamePatients(a, b *Set) bool { return comparer{InTurn, KeysAtOnce}.samePatients(a, b) }

func (c comparer) samePatients(a, b *Set) bool {
	return a.Len() == b.Len() && slices.ContainsFunc(c.agreements([]Pair{{a, b}}, identify)[0], func(found agreement) bool { return found.asOften == a.Len() })
}

// identify returns the ways in which two sets can be compared, which may be none.
func identify(a, b *Set) []matching {
	if a.hasIDs() && b.hasIDs() {
		return []matching{{"ids", (*Set).idKey}}
	}
	return identifyByFeatures(a, b)
}

// identifyByFeatures compares categories by their places, and where two challenges list them differently, by their names too.
// One challenge may give the same categories other names, and another may put the same names in another order.
func identifyByFeatures(a, b *Set) []matching {
	if a.Stored != nil && b.Stored != nil {
		return []matching{{"digests", (*Set).digestKey}}
	}
	shared := sharedFeatures(a, b)
	if len(shared) == 0 {
		return nil
	}
	ways := []matching{byFeatures(shared, nil)}
	unlike := slices.DeleteFunc(slices.Clone(shared), func(name string) bool { return !listedUnlike(a, b, name) })
	if len(unlike) > 0 {
		ways = append(ways, byFeatures(shared, unlike))
	}
	return ways
}

// byFeatures returns the matching that has [Set.featureKey].
func byFeatures(names, byName []string) matching {
	return matching{fmt.Sprintf("%q %q", names, byName), func(s *Set) func(int) []byte { return s.featureKey(names, byName) }}
}

func (s *Set) digestKey() func(int) []byte {
	return func(i int) []byte { return s.Stored.digests[i][:] }
}

func listedUnlike(a, b *Set, feature string) bool {
	return !slices.Equal(a.Schema.Columns[feature].Categories, b.Schema.Columns[feature].Categories)
}

// LookAlikes returns how many records of a and b agree in every shared feature, whatever their ids, or 0 if chance
// could explain that many. It finds the same patients under new ids, which [Overlap] takes for different ones.
//
// It counts only rows that are unique in their own set. If the sets hold different patients, the number of those to
// expect is at most twice the geometric mean of how many rows occur exactly twice in each, however coarse the columns.
func LookAlikes(a, b *Set) int { return AllLookAlikes([]Pair{{a, b}}, InTurn)[0] }

// AllLookAlikes is [LookAlikes] for each of some pairs.
func AllLookAlikes(pairs []Pair, run Runner) []int {
	return comparer{run, KeysAtOnce}.lookAlikes(pairs)
}

func (c comparer) lookAlikes(pairs []Pair) []int {
	return mostOf(c.agreements(pairs, likenesses), agreement.beyondChance)
}

// likenesses returns the ways in which two sets' records can look alike.
func likenesses(a, b *Set) []matching {
	ways := identifyByFeatures(a, b)
	// One feature's categories may have other names, and another's another order. So the rest are also compared alone, which
	// is safe only here, where chance is allowed for.
	if len(ways) > 1 {
		rest := slices.DeleteFunc(sharedFeatures(a, b), func(name string) bool { return listedUnlike(a, b, name) })
		ways = append(ways, byFeatures(rest, nil))
	}
	return ways
}

func (found agreement) beyondChance() int {
	// Doubling that bound, and adding to each count, leaves room for luck in small sets.
	const slack = 5
	if float64(found.onceInEach) <= 4*math.Sqrt(float64(found.twiceInA+slack)*float64(found.twiceInB+slack)) {
		return 0
	}
	return found.onceInEach
}

func sharedFeatures(a, b *Set) []string {
	inB := b.featurePlaces()
	return slices.DeleteFunc(slices.Sorted(slices.Values(a.Schema.Features)), func(name string) bool {
		_, shared := inB[name]
		return !shared
	})
}

func (s *Set) featurePlaces() map[string]int {
	places := make(map[string]int, len(s.Schema.Features))
	for place, name := range s.Schema.Features {
		places[name] = place
	}
	return places
}

// CheckIDs refuses a set in which two rows have the same id. Intervals and the privacy
// budget both take each row to be another patient. The error is a [*RowError].
func (s *Set) CheckIDs() error {
	// A map of all the ids would double the set's memory, so it takes only those whose hash occurs twice.
	seed, hashes, repeated := maphash.MakeSeed(), make([]uint64, len(s.IDs)), map[uint64]bool{}
	for i, id := range s.IDs {
		hashes[i] = maphash.String(seed, plainID(id))
	}
	slices.Sort(hashes)
	for i := 1; i < len(hashes); i++ {
		if hashes[i] == hashes[i-1] {
			repeated[hashes[i]] = true
		}
	}
	rows := map[string]int{}
	for i, id := range s.IDs {
		id = plainID(id)
		if !repeated[maphash.String(seed, id)] {
			continue
		}
		if first, seen := rows[id]; seen {
			return &RowError{Row: i + 1, Column: s.Schema.idColumn(), Err: fmt.Errorf("it repeats the id of row %d; keep one row for each patient", first)}
		}
		rows[id] = i + 1
	}
	return nil
}

// A recordKey is a hash of what identifies a record.
type recordKey = [sha256.Size]byte

func (s *Set) hasIDs() bool { return s.IDs != nil || s.IDHashes != nil }

func (s *Set) idKey() func(int) []byte {
	var hash recordKey
	return func(i int) []byte {
		hash = s.idHash(i)
		return hash[:]
	}
}

func (s *Set) idHash(i int) recordKey {
	if s.IDHashes != nil {
		return s.IDHashes[i]
	}
	return sha256.Sum256([]byte(plainID(s.IDs[i])))
}

// plainID returns an id that is a whole number in one spelling. A data frame drops the zeros in front of such an id, and may add ".0".
// Spark writes a large one as 4.0012345E7, and R a round one as 1e+05.
func plainID(id string) string {
	if strings.ContainsAny(id, ".+") && strings.ContainsAny(id, "eE") && strings.Trim(id, "0123456789.eE+") == "" {
		if x, err := strconv.ParseFloat(id, 64); err == nil && x == math.Trunc(x) && x < 1<<53 {
			return strconv.FormatFloat(x, 'f', 0, 64)
		}
	}
	digits := id
	if whole, fraction, _ := strings.Cut(id, "."); strings.Trim(fraction, "0") == "" {
		digits = whole
	}
	if digits == "" || strings.Trim(digits, "0123456789") != "" {
		return id
	}
	return cmp.Or(strings.TrimLeft(digits, "0"), "0")
}

// AppendIDHashes appends the hashes of the ids of the records from first to before end.
func (s *Set) AppendIDHashes(hashes [][sha256.Size]byte, first, end int) [][sha256.Size]byte {
	for i := first; i < end; i++ {
		hashes = append(hashes, s.idHash(i))
	}
	return hashes
}

// featureKey returns a function that identifies a record by the named features. In those of byName, a category counts by its name and not its place.
func (s *Set) featureKey(names, byName []string) func(int) []byte {
	places, positions, categories := s.featurePlaces(), make([]int, len(names)), make([][][]byte, len(names))
	for i, name := range names {
		positions[i] = places[name]
		if slices.Contains(byName, name) {
			for _, category := range s.Schema.Columns[name].Categories {
				categories[i] = append(categories[i], categoryKey(category))
			}
		}
	}
	buf, width := make([]byte, 4*len(names)), s.Schema.Width()
	if len(byName) == 0 {
		return func(i int) []byte {
			row := s.Features[i*width:][:width]
			for feature, position := range positions {
				binary.BigEndian.PutUint32(buf[4*feature:], math.Float32bits(canonical(row[position])))
			}
			return buf
		}
	}
	return func(i int) []byte {
		row := s.Row(i)
		buf = buf[:0]
		for feature, position := range positions {
			if v := row[position]; categories[feature] == nil || math.IsNaN(float64(v)) {
				buf = appendFeature(buf, v)
			} else {
				buf = append(buf, categories[feature][int(v)]...)
			}
		}
		return buf
	}
}

// categoryKey returns what stands for a category in a record's key. Another challenge may take the same cell for a number or for a gap,
// so such a name stands for that. Any other, in lower case, follows an infinity, which no feature holds.
func categoryKey(name string) []byte {
	if meansMissing(name) {
		return appendFeature(nil, float32(math.NaN()))
	}
	if x, ok := numberIn(name); ok && !math.IsInf(float64(float32(x)), 0) {
		return appendFeature(nil, float32(x))
	}
	return appendString(appendFeature(nil, float32(math.Inf(1))), strings.ToLower(name))
}
