package records

import (
	"container/heap"
	"hash/maphash"
	"math/bits"
	"slices"
)

// A matching is one way to tell the same record in several sets.
type matching struct {
	name string // two that have the same give the same keys
	// keyIn returns a function that gives a record's key, which lasts until the next call.
	keyIn func(*Set) func(int) []byte
}

// KeysAtOnce is how many records a comparison holds the hashes of, at about 14 bytes each.
const KeysAtOnce = 5_000_000

// An agreement is what one matching finds of two sets.
type agreement struct {
	ofBInA             int // the records of B whose key is in A
	asOften            int // those whose key is as often in both
	onceInEach         int // the keys that are
	twiceInA, twiceInB int // the keys that occur exactly twice
}

// A Pair is two sets that are to be compared.
type Pair struct{ A, B *Set }

// A Runner calls each of some tasks, perhaps side by side, and returns when all have ended.
type Runner func(tasks []Task)

// A Task is a part of a comparison, which reads so many records.
type Task struct {
	Records int
	Run     func()
}

// InTurn is the plainest [Runner].
func InTurn(tasks []Task) {
	for _, task := range tasks {
		task.Run()
	}
}

// A comparer compares many pairs of sets.
type comparer struct {
	run        Runner
	keysAtOnce int
}

// agreements returns, for each pair, what each of its matchings finds. A set is read once for each
// different matching, and not for each pair, which would be quadratic in a hospital's challenges.
func (c comparer) agreements(pairs []Pair, matchings func(a, b *Set) []matching) [][]agreement {
	var tasks []Task
	byName, ofPair := map[string]*pass{}, make([][]*pass, len(pairs))
	for i, pair := range pairs {
		for _, m := range matchings(pair.A, pair.B) {
			if byName[m.name] == nil {
				byName[m.name] = &pass{matching: m, places: map[*Set]int{}}
			}
			byName[m.name].include(pair.A)
			byName[m.name].include(pair.B)
			ofPair[i] = append(ofPair[i], byName[m.name])
		}
	}
	for _, p := range byName {
		tasks = append(tasks, Task{p.records, func() { p.count(p.records/c.keysAtOnce + 1) }})
	}
	c.run(tasks)
	found := make([][]agreement, len(pairs))
	for i, pair := range pairs {
		for _, p := range ofPair[i] {
			a, b := p.places[pair.A], p.places[pair.B]
			between := p.between[a*len(p.places)+b]
			between.twiceInA, between.twiceInB = p.twice[a], p.twice[b]
			found[i] = append(found[i], between)
		}
	}
	return found
}

// A pass compares some sets, each with each, by one matching.
type pass struct {
	matching
	places  map[*Set]int
	records int

	between []agreement // by the places of A, and then of B
	twice   []int       // by place
}

func (p *pass) include(s *Set) {
	if _, has := p.places[s]; !has {
		place := len(p.places)
		p.places[s], p.records = place, p.records+s.Len()
	}
}

// count tells keys apart by hashes of 64 bits, under a seed that is fresh for each pass. It takes one of so many parts of them at a time.
func (p *pass) count(parts int) {
	p.between, p.twice = make([]agreement, len(p.places)*len(p.places)), make([]int, len(p.places))
	seed := maphash.MakeSeed()
	for part := range parts {
		var all merge
		for s, place := range p.places {
			if hashes := sortedHashes(p.keyIn(s), s.Len(), seed, part, parts); len(hashes) > 0 {
				heap.Push(&all, unmerged{place, hashes})
			}
		}
		for holders := []holder(nil); len(all) > 0; {
			holders = all.next(holders[:0])
			p.countKey(holders)
		}
	}
}

// A holder is a set that has some key, so many times.
type holder struct{ place, times int }

func (p *pass) countKey(holders []holder) {
	for _, a := range holders {
		if a.times == 2 {
			p.twice[a.place]++
		}
		for _, b := range holders {
			between := &p.between[a.place*len(p.twice)+b.place]
			between.ofBInA += b.times
			if a.times == b.times {
				between.asOften += b.times
			}
			if a.times == 1 && b.times == 1 {
				between.onceInEach++
			}
		}
	}
}

// A merge is a heap of the sets that have hashes left, by their least.
type merge []unmerged

type unmerged struct {
	place  int
	hashes []uint64
}

func (m merge) Len() int           { return len(m) }
func (m merge) Less(i, j int) bool { return m[i].hashes[0] < m[j].hashes[0] }
func (m merge) Swap(i, j int)      { m[i], m[j] = m[j], m[i] }
func (m *merge) Push(set any)      { *m = append(*m, set.(unmerged)) }
func (m *merge) Pop() any {
	*m = (*m)[:len(*m)-1]
	return nil
}

// next takes the least hash out of all the sets, and appends those that had it.
func (m *merge) next(holders []holder) []holder {
	for least := (*m)[0].hashes[0]; len(*m) > 0 && (*m)[0].hashes[0] == least; {
		first := &(*m)[0]
		times := leading(first.hashes, least)
		holders, first.hashes = append(holders, holder{first.place, times}), first.hashes[times:]
		if len(first.hashes) == 0 {
			heap.Pop(m)
		} else {
			heap.Fix(m, 0)
		}
	}
	return holders
}

// leading returns how many times some hashes begin with one.
func leading(hashes []uint64, hash uint64) (n int) {
	for n < len(hashes) && hashes[n] == hash {
		n++
	}
	return n
}

// sortedHashes returns those of the keys that fall in one of so many parts. Equal keys fall in the same.
func sortedHashes(keyOf func(int) []byte, records int, seed maphash.Seed, part, parts int) []uint64 {
	hashes := make([]uint64, 0, records/parts+records/parts/64)
	for i := range records {
		if hash := maphash.Bytes(seed, keyOf(i)); uint64(uint32(hash))*uint64(parts)>>32 == uint64(part) {
			hashes = append(hashes, hash)
		}
	}
	return sortHashes(hashes)
}

// sortHashes returns a sorted copy. Hashes are spread evenly, so their first bits say nearly where each belongs, which is several times as quick as comparing.
func sortHashes(hashes []uint64) []uint64 {
	width := bits.Len(uint(len(hashes) / 2))
	ends, sorted := make([]int32, 1<<width+1), make([]uint64, len(hashes))
	for _, hash := range hashes {
		ends[hash>>(64-width)+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	for _, hash := range hashes {
		end := &ends[hash>>(64-width)]
		sorted[*end] = hash
		*end++
	}
	first := int32(0)
	for _, end := range ends {
		if end-first > 1 {
			slices.Sort(sorted[first:end])
		}
		first = end
	}
	return sorted
}
