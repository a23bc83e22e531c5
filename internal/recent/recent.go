// Package recent remembers the latest keys in bounded memory, without a cost for each eviction.
package recent

// Map holds two generations of entries. Rotate drops the older one once the newer one is full, so an entry lasts
// for at least one generation of further insertions. The zero value is empty.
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
