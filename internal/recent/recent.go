// Package recent keeps the latest keys or values in bounded memory.
package recent

import "slices"

// Append appends value to list, and drops the oldest elements beyond maxCount. It reuses the array of list.
func Append[T any](list []T, value T, maxCount int) []T {
	list = append(list, value)
	return slices.Delete(list, 0, max(0, len(list)-maxCount))
}

// Map holds two generations of entries, so an eviction costs nothing. Rotate drops the older one once the newer one is
// full, so an entry lasts for at least one generation of further insertions. The zero value is empty.
type Map[K comparable, V any] struct {
	newer, older map[K]V
}

// Set is a Map without values.
type Set[K comparable] = Map[K, struct{}]

// Rotate starts a new generation if the newer one has generationSize entries. Call it before each group of Puts.
func (m *Map[K, V]) Rotate(generationSize int) {
	if len(m.newer) >= generationSize {
		clear(m.older)
		m.newer, m.older = m.older, m.newer
	}
}

// Put sets the value of key.
func (m *Map[K, V]) Put(key K, value V) {
	if m.newer == nil {
		m.newer = map[K]V{}
	}
	m.newer[key] = value
}

// Get returns the latest value of key, if that is still held.
func (m *Map[K, V]) Get(key K) (value V, found bool) {
	if value, found = m.newer[key]; !found {
		value, found = m.older[key]
	}
	return value, found
}

// Has reports whether key is still held.
func (m *Map[K, V]) Has(key K) bool {
	_, found := m.Get(key)
	return found
}
