package history

import "sync"

const (
	maxCacheBytes = 128 << 20
	// cacheSlotBytes estimates the memory of a cached block without content.
	cacheSlotBytes = 128
)

// blockCache holds a value per height, which costs as much to compute as the whole block. Other firms choose the order
// in which a query visits blocks, such as that of expiry or amount, so one cached block would not be enough.
type blockCache[T any] struct {
	mutex     sync.Mutex
	values    map[uint64]T
	byteCount int
}

// loadValue returns the cached value of height, or else that of compute, which also estimates its size.
func (c *blockCache[T]) loadValue(height uint64, compute func(height uint64) (T, int, error)) (T, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value, isCached := c.values[height]; isCached {
		return value, nil
	}
	value, byteCount, err := compute(height)
	if err != nil {
		return value, err
	}
	if c.values == nil || c.byteCount > maxCacheBytes {
		c.values = make(map[uint64]T)
		c.byteCount = 0
	}
	c.values[height] = value
	c.byteCount += cacheSlotBytes + byteCount
	return value, nil
}
