package fair

import (
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Memory is the capacity of this process's memory, in bytes. It has no limit until the process sets one.
var Memory = NewCapacity(math.MaxInt)

// A Capacity is shared by several pools and rooms, whose own sizes may add up to more. When it is full, the pool
// that holds most of it gives way, and within that pool the party that holds most.
type Capacity struct {
	mu    sync.Mutex // for all its pools too
	size  int
	used  int // by the rooms, and by what the pools are charged
	rooms int // the rooms' part of that
	// crowds is what the parties of crowded pools are spared, and what [Capacity.Hold] has been told of. It leaves the pools less, but never less than floor.
	crowds, floor int
	stretch       int     // see Stretch
	pools         []*Pool // those that are charged for something
}

// NewCapacity returns a capacity of this size.
func NewCapacity(size int) *Capacity { return &Capacity{size: size, stretch: 1} }

// Limit sets the capacity's size, and the least that is left for its pools. Its rooms must fit in the difference.
func (b *Capacity) Limit(size, floor int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.size, b.floor = size, floor
}

// Stretch makes each later pool so many times the size that it asks for. Call it before any other goroutine uses the capacity.
func (b *Capacity) Stretch(times int) { b.stretch = times }

// Stretched returns what a size that suits the least capacity becomes in this one.
func (b *Capacity) Stretched(size int) int { return size * b.stretch }

// Pool returns a pool of this size within the capacity.
func (b *Capacity) Pool(size int) *Pool { return b.PoolSparing(size, 0) }

// PoolSparing is [Capacity.Pool] for parties that cannot be made up. What each holds, up to spared, is outside the capacity.
// So nothing that happens in another pool can take that from it.
func (b *Capacity) PoolSparing(size, spared int) *Pool {
	return &Pool{capacity: b, size: b.Stretched(size), spared: spared}
}

// MostSpared is how many parties a crowded pool spares at once. One that comes after those is charged for all that it holds, and can be evicted.
const MostSpared = 1024

// CrowdedPool is [Capacity.PoolSparing] for parties that may be very many. What they are each spared cannot be evicted, but
// it is taken from what the capacity has for all its pools. Beyond that, they are spared so much more among them.
func (b *Capacity) CrowdedPool(size, sparedEach, sparedTogether int) *Pool {
	return &Pool{capacity: b, size: b.Stretched(size), spared: sparedEach, sparedTogether: sparedTogether, crowded: true}
}

// Hold takes from the pools what can neither wait nor be evicted, until release is called.
func (b *Capacity) Hold(size int) (release func()) {
	add := func(size int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.crowds += size
		b.trim()
	}
	add(size)
	return func() { add(-size) }
}

// free is negative if the pools must give something up.
func (b *Capacity) free() int {
	return b.size - b.used - min(b.crowds, max(b.size-b.rooms-b.floor, 0))
}

func (b *Capacity) trim() {
	for b.free() < 0 && len(b.pools) > 0 {
		b.victim(0).giveWay()
	}
}

func (b *Capacity) charge(p *Pool, size int) {
	if size != 0 && p.charged == 0 {
		b.pools = append(b.pools, p)
	}
	p.charged += size
	b.used += size
	if size != 0 && p.charged == 0 {
		b.pools = slices.DeleteFunc(b.pools, func(other *Pool) bool { return other == p })
	}
}

// victim returns the claim that must give way first, among the pools that are charged more than so much, or nil.
func (b *Capacity) victim(above int) *Claim {
	var largest *Pool
	for _, p := range b.pools {
		if p.charged > above {
			largest, above = p, p.charged
		}
	}
	if largest == nil {
		return nil
	}
	return largest.root.victim()
}

// A Room is a part of a capacity for work that cannot be evicted. Whoever enters it waits for those who came before,
// and then takes what it needs from the pools.
type Room struct {
	capacity *Capacity
	size     int
	free     *semaphore.Weighted
}

// Room returns a room of this size.
func (b *Capacity) Room(size int) *Room {
	return &Room{capacity: b, size: size, free: semaphore.NewWeighted(int64(size))}
}

// EnterAfter takes so much of the room, or all of it if that is less, until leave is called.
// It calls gather once the wait is over, for the caller to take what it needs out of a cache before that gives way.
func (r *Room) EnterAfter(ctx context.Context, size int, gather func()) (leave func(), _ error) {
	size = min(size, r.size)
	if err := r.free.Acquire(ctx, int64(size)); err != nil {
		return nil, err
	}
	gather()
	return r.take(size), nil
}

// TryEnter takes so much of the room if that needs no wait, and if all rooms together then have at most a quarter of the capacity.
// It is for work that can do without, so the room need not fit beside the pools' floor when the others are full.
func (r *Room) TryEnter(size int) (leave func(), entered bool) {
	r.capacity.mu.Lock()
	isQuiet := r.capacity.rooms+size <= r.capacity.size/4
	r.capacity.mu.Unlock()
	if !isQuiet || !r.free.TryAcquire(int64(size)) {
		return nil, false
	}
	return r.take(size), true
}

// take is for one who has been let in.
func (r *Room) take(size int) (leave func()) {
	r.capacity.reserve(size)
	return func() {
		r.capacity.reserve(-size)
		r.free.Release(int64(size))
	}
}

// Do runs work within so much of the room.
func (r *Room) Do(ctx context.Context, size int, work func() error) error {
	leave, err := r.EnterAfter(ctx, size, func() {})
	if err != nil {
		return err
	}
	defer leave()
	return work()
}

func (b *Capacity) reserve(size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used += size
	b.rooms += size
	b.trim()
}
