package link

// A Poll keeps each party's latest answer, and tells when enough of them agree. It is for one goroutine.
//
// A party counts once however often it answers, so a liar gains nothing by repeating itself. [Gather] runs a
// whole poll. A caller uses one directly only if it has its own way to ask, such as a stream with credit.
type Poll[P, A comparable] struct {
	enough  int
	answers map[P]A
	counts  map[A]int
}

// NewPoll returns a poll in which so many parties must agree.
func NewPoll[P, A comparable](enough int) *Poll[P, A] {
	return &Poll[P, A]{enough: enough, answers: map[P]A{}, counts: map[A]int{}}
}

// Add records a party's answer, in place of any earlier one.
func (p *Poll[P, A]) Add(party P, answer A) {
	p.Remove(party)
	p.answers[party] = answer
	p.counts[answer]++
}

// Remove forgets a party's answer, if it has given one.
func (p *Poll[P, A]) Remove(party P) {
	if answer, ok := p.answers[party]; ok {
		p.counts[answer]--
		delete(p.answers, party)
	}
}

// Leading returns the commonest answer, and how many more parties must give it. That is 0 once enough agree.
func (p *Poll[P, A]) Leading() (answer A, short int) {
	most := 0
	for a, count := range p.counts {
		if count > most {
			answer, most = a, count
		}
	}
	return answer, max(p.enough-most, 0)
}

// Agreed reports whether enough parties agree.
func (p *Poll[P, A]) Agreed() bool {
	_, short := p.Leading()
	return short == 0
}
