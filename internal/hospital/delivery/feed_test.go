package delivery

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAFeedNeedsNoCreditAndEndsWithoutItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follows := make(chan *wire.Follow, 10)
		b := broadcasterTo(t, func(ctx context.Context, request *wire.Request) error {
			if request.GetFollow() != nil {
				follows <- request.GetFollow()
			}
			return hang(ctx, request)
		})
		m, p := b.present().members[0], b.present().routes[0].stream.(*pipe)
		for tally := range uint64(2 * testCredit) {
			go b.Ask(t.Context(), tally, new(wire.Request), Consent{}, nil)
		}
		synctest.Wait()
		var taken []int
		ended, errEnough := make(chan error, 1), errors.New("enough")
		follow := func() {
			ended <- b.Follow(t.Context(), m, link.Seen{Height: 7}, func(a *wire.Assignment) error {
				taken = append(taken, len(a.Announced))
				if len(a.Announced) == 2 {
					return errEnough
				}
				return nil
			})
		}
		say := func(request uint64, sizes ...int) {
			answers := &wire.Answers{Credit: testCredit}
			for _, size := range sizes {
				answers.Answers = append(answers.Answers, &wire.Answer{Request: request, Assignment: &wire.Assignment{Announced: slices.Repeat([]*wire.Announced{{}}, size)}})
			}
			p.answers <- answers
			synctest.Wait()
		}

		go follow()
		if asked := <-follows; asked.Stop || asked.Seen.Height != 7 || p.limit.Load() != link.MaxRequest {
			t.Errorf("it asked %v, with a limit of %d", asked, p.limit.Load())
		}
		say(testCredit, 1, 2, 3)
		if err := <-ended; !errors.Is(err, errEnough) || !(<-follows).Stop || p.life.Err() != nil || p.limit.Load() != link.MaxAnswerBytes {
			t.Errorf("it ended with %v, and its stream with %v and a limit of %d", err, p.life.Err(), p.limit.Load())
		}

		go follow()
		<-follows
		say(testCredit, 4) // from the first feed
		say(testCredit+2, 5)
		p.answers <- &wire.Answers{Answers: []*wire.Answer{{Request: testCredit + 2, Failure: link.FailureOf(link.Busy("full", time.Second))}}}
		if err := <-ended; link.RetryAfter(err) != time.Second || !slices.Equal(taken, []int{1, 2, 5}) {
			t.Errorf("it took %v, and ended with %v", taken, err)
		}

		go follow()
		synctest.Wait()
		p.Close()
		if err := <-ended; err == nil {
			t.Error("a feed outlasted its stream")
		}
	})
}

func TestAFollowerThatWaitsHoldsUpNoAnswerAndKeepsLittle(t *testing.T) {
	for _, c := range []struct{ assignments, bytes int }{{mostWaiting + 2, 0}, {2, link.MaxRequest * 2 / 3}} {
		synctest.Test(t, func(t *testing.T) {
			b := broadcasterTo(t, func(ctx context.Context, request *wire.Request) error {
				if request.GetFollow() != nil {
					return hang(ctx, request)
				}
				return nil
			})
			resume, ended := make(chan struct{}), make(chan error)
			go func() {
				ended <- b.Follow(t.Context(), b.present().members[0], link.Seen{}, func(*wire.Assignment) error {
					<-resume
					return nil
				})
			}()
			for range c.assignments {
				synctest.Wait()
				b.present().routes[0].stream.(*pipe).answer(&wire.Answer{Assignment: &wire.Assignment{StateProof: &wire.StateProof{Proof: make([]byte, c.bytes)}}})
			}
			err := b.Ask(t.Context(), 1, new(wire.Request), Consent{}, func(int, *wire.Answer) (bool, error) { return true, nil })
			close(resume)
			if why := <-ended; err != nil || !errors.Is(why, errBehind) {
				t.Errorf("the request ended with %v, and the feed with %v", err, why)
			}
		})
	}
}

// A follower can wait for seconds, and does so just when the line has failed. Requests are numbered afresh on the next stream.
func TestAFeedWhoseStreamHasFailedTakesNoAnswerFromTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := broadcasterTo(t, func(ctx context.Context, request *wire.Request) error {
			if request.GetFollow() != nil {
				return hang(ctx, request)
			}
			return nil
		})
		resume := make(chan struct{})
		go b.Follow(t.Context(), b.present().members[0], link.Seen{}, func(*wire.Assignment) error {
			<-resume
			return nil
		})
		synctest.Wait()
		first := b.present().routes[0].stream.(*pipe)
		first.answer(&wire.Answer{Assignment: new(wire.Assignment)})
		synctest.Wait()
		first.Close()
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { close(resume) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := b.Ask(ctx, 1, new(wire.Request), Consent{}, func(int, *wire.Answer) (bool, error) { return true, nil }); err != nil {
			t.Errorf("the member has answered, and the request ended with: %v", err)
		}
		time.Sleep(time.Second)
	})
}
