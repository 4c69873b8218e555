package fair

import lru "github.com/hashicorp/golang-lru/v2"

// cachedValues bounds a cache of very small values.
const cachedValues = 4096

// A Cache keeps what can be had again, in a pool of its own. The oldest values give way.
type Cache[K comparable, V any] struct {
	pool   *Pool
	values *lru.Cache[K, cached[V]]
}

type cached[V any] struct {
	value V
	claim *Claim
}

// NewCache returns a cache of this size within a capacity.
func NewCache[K comparable, V any](b *Capacity, size int) *Cache[K, V] {
	values, _ := lru.NewWithEvict(cachedValues, func(_ K, c cached[V]) { c.claim.Release() }) // it refuses only a size below 1
	return &Cache[K, V]{pool: b.Pool(size), values: values}
}

// Get returns a value, if the cache has it.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	found, ok := c.values.Get(key)
	return found.value, ok
}

// Add keeps a value of this size, if there is room once older ones have gone.
func (c *Cache[K, V]) Add(key K, value V, size int) {
	for size <= c.pool.size && !c.values.Contains(key) {
		if claim := c.pool.Claim(Owner{""}, size, func() { go c.Remove(key) }); claim != nil {
			held, _ := c.values.ContainsOrAdd(key, cached[V]{value, claim})
			if held {
				claim.Release()
			} else if !claim.Grow(0) { // it was evicted before it could be found
				c.Remove(key)
			}
			return
		}
		if _, _, removed := c.values.RemoveOldest(); !removed {
			return
		}
	}
}

// Remove forgets a value.
func (c *Cache[K, V]) Remove(key K) { c.values.Remove(key) }
