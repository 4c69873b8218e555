package link

import (
	"context"
	"errors"
	"slices"
	"testing"
)

func TestGather(t *testing.T) {
	errDown := errors.New("down")
	answer := func(ctx context.Context, candidate string) (string, error) {
		switch candidate {
		case "down":
			return "", errDown
		case "paused":
			<-ctx.Done()
			return "", ctx.Err()
		}
		return candidate, nil
	}
	same := func(answer string) string { return answer }
	for _, c := range []struct {
		name       string
		candidates []string
		key        func(string) string
		want       []string
		err        error
	}{
		{"a liar and a paused member are passed over", []string{"b", "paused", "a", "a"}, same, []string{"a", "a"}, nil},
		{"without a key any answers count", []string{"a", "down", "b", "paused"}, nil, []string{"a", "b"}, nil},
		{"it does not wait for a call that cannot make up the number", []string{"down", "paused", "down"}, nil, nil, errDown},
		{"answers that differ are not enough", []string{"a", "b", "c"}, same, nil, errDisagreement},
	} {
		got, err := Gather(t.Context(), c.candidates, 2, c.key, answer)
		slices.Sort(got)
		if !slices.Equal(got, c.want) || !errors.Is(err, c.err) {
			t.Errorf("%s: got %v, %v", c.name, got, err)
		}
	}
}
