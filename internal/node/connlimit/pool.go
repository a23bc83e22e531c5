package connlimit

import (
	"container/list"
	"io"
	"sync"
)

// trustedWeight is how many connections of a trusted group count as one of another group.
const trustedWeight = 16

// Group names connections that share one part of a Pool.
type Group struct {
	// Owner is a signer, or the result of GetSource.
	Owner string
	// IsActive separates an owner's connections that make progress from those that send nothing.
	IsActive  bool
	IsTrusted bool
	// isStarted separates the handshakes that have had their turn from the waiting ones, which arrive at any rate.
	isStarted bool
}

// Pool holds a bounded number of connections. It never refuses a new one: when it is full, it closes the
// oldest connection of the key with the most in the largest group. A group thus loses connections only to smaller
// groups and to itself.
type Pool struct {
	capacity int

	mutex        sync.Mutex
	groups       map[Group]*list.List // Of *Slot, oldest first.
	slotCount    int
	lastSequence uint64
	evictedCount uint64
}

// Slot is one connection's share of a Pool.
type Slot struct {
	pool       *Pool
	connection io.Closer
	key        string
	// evicted is closed when the pool closes the connection.
	evicted chan struct{}

	// The pool's mutex guards these. element is nil after the slot has left the pool.
	group    Group
	element  *list.Element
	sequence uint64
}

// NewPool returns an empty pool for capacity connections.
func NewPool(capacity int) *Pool { return &Pool{capacity: capacity, groups: map[Group]*list.List{}} }

// Add puts connection in group. If another must make room for it, that one is closed before Add returns.
func (p *Pool) Add(connection io.Closer, group Group) *Slot {
	return p.AddWithKey(connection, group, "")
}

// AddWithKey is Add for a group whose part is shared among keys.
func (p *Pool) AddWithKey(connection io.Closer, group Group, key string) *Slot {
	slot := &Slot{pool: p, connection: connection, key: key, evicted: make(chan struct{})}
	p.mutex.Lock()
	p.insertSlot(slot, group)
	var victim *Slot
	if p.slotCount > p.capacity {
		victim = p.findVictim()
		p.removeSlot(victim)
		p.evictedCount++
	}
	p.mutex.Unlock()
	if victim != nil {
		close(victim.evicted)
		_ = victim.connection.Close()
	}
	return slot
}

// CountEvictions returns the number of connections that the pool has closed.
func (p *Pool) CountEvictions() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.evictedCount
}

func (p *Pool) insertSlot(slot *Slot, group Group) {
	if p.groups[group] == nil {
		p.groups[group] = list.New()
	}
	p.slotCount++
	p.lastSequence++
	slot.group, slot.sequence, slot.element = group, p.lastSequence, p.groups[group].PushBack(slot)
}

func (p *Pool) removeSlot(slot *Slot) {
	slots := p.groups[slot.group]
	if slots.Remove(slot.element); slots.Len() == 0 {
		delete(p.groups, slot.group)
	}
	p.slotCount--
	slot.element = nil
}

func (p *Pool) findVictim() (victim *Slot) {
	largestSize := 0
	for group, slots := range p.groups {
		size, oldest := slots.Len(), slots.Front().Value.(*Slot)
		if group.isStarted { // Its part must outlast a round trip at the rate of handshakes.
			size = (size + 1) / 2
		}
		if !group.IsTrusted {
			size *= trustedWeight
		}
		if size > largestSize || size == largestSize && oldest.sequence < victim.sequence {
			victim, largestSize = oldest, size
		}
	}
	if victim.key == "" {
		return victim
	}
	countsByKey := map[string]int{}
	for element := p.groups[victim.group].Back(); element != nil; element = element.Prev() {
		slot := element.Value.(*Slot)
		if countsByKey[slot.key]++; countsByKey[slot.key] >= countsByKey[victim.key] {
			victim = slot
		}
	}
	return victim
}

// SetActive makes the connection the newest of its owner's active or inactive ones.
func (s *Slot) SetActive(isActive bool) { s.moveToGroup(isActive, false) }

func (s *Slot) moveToGroup(isActive, isStarted bool) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if s.element != nil {
		s.pool.removeSlot(s)
		s.pool.insertSlot(s, Group{s.group.Owner, isActive, s.group.IsTrusted, isStarted})
	}
}

// Release takes the connection out of the pool without closing it. It may be called more than once.
func (s *Slot) Release() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if s.element != nil {
		s.pool.removeSlot(s)
	}
}
