package link

import "testing"

func TestAPollCountsEachPartyOnceByItsLatestAnswer(t *testing.T) {
	p := NewPoll[string, string](3)
	want := func(answer string, short int) {
		t.Helper()
		if a, s := p.Leading(); a != answer || s != short || p.Agreed() != (short == 0) {
			t.Errorf("%q leads and is %d short, want %q and %d", a, s, answer, short)
		}
	}
	want("", 3)
	for range 5 {
		p.Add("liar", "no")
	}
	want("no", 2)
	p.Add("ada", "yes")
	p.Add("bob", "yes")
	want("yes", 1)
	p.Add("liar", "yes")
	want("yes", 0)
	p.Remove("ada")
	p.Remove("ada")
	want("yes", 1)
	p.Add("bob", "no")
	p.Add("liar", "no")
	want("no", 1)
}
