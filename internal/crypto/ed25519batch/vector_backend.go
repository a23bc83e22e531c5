package ed25519batch

import "sync"

const (
	// A scalar has digitCount signed digits of digitBits, which is 128 bits.
	digitCount, digitBits = 32, 4
	cofactorBits          = 3
)

// splitPoint is P and 2^128 P, which turn a full scalar into two of digitCount digits.
type splitPoint [2]lanePoint

// vectorBackend uses AVX-512 IFMA.
type vectorBackend struct{}

var sumPool = sync.Pool{New: func() any { return new(multiscalarSum) }}

func (vectorBackend) decodeKey(encoded *[32]byte) *decodedKey {
	m := sumPool.Get().(*multiscalarSum)
	defer sumPool.Put(m)
	if !m.decodePoints(&m.decoded, []*[32]byte{encoded}) {
		return nil
	}
	low := m.decoded.getLane(0)
	m.doublePoint(&m.decoded, digitCount*digitBits)
	return &decodedKey{split: splitPoint{low, m.decoded.getLane(0)}}
}

func (vectorBackend) checkEquation(e *equation) bool {
	m := sumPool.Get().(*multiscalarSum)
	defer sumPool.Put(m)
	m.resetSum()
	for index := range e.commitments {
		lane := index % laneCount
		if lane == 0 && !m.decodePoints(&m.decoded, e.commitments[index:min(index+laneCount, len(e.commitments))]) {
			return false
		}
		commitment, digits := m.decoded.getLane(lane), e.coefficients[index].ToRadix16()
		m.addTerm(&commitment, digits[:digitCount])
	}
	for index, key := range e.keys {
		digits := e.weights[index].ToRadix16()
		m.addTerm(&key.split[0], digits[:digitCount])
		m.addTerm(&key.split[1], digits[digitCount:])
	}
	sum := m.finishSum()
	return sum.isIdentity()
}

// multiscalarSum adds up multiples of points, a group of eight at a time. It keeps one sum per digit index, so that
// its memory is constant and all groups share the doublings.
type multiscalarSum struct {
	temporaries
	sums       [digitCount]point
	table      multipleTable
	selected   addend
	multiple   point
	decoded    point
	group      point
	digits     [digitCount][laneCount]int8
	groupCount int
	// usedLanes counts the lanes of group that hold a term.
	usedLanes int
}

func (m *multiscalarSum) resetSum() { m.groupCount, m.usedLanes, m.group = 0, 0, identity }

// addTerm adds a multiple of term. digits are from -8 to 8, lowest first.
func (m *multiscalarSum) addTerm(term *lanePoint, digits []int8) {
	if m.usedLanes == laneCount {
		m.fillTable()
		for index := range m.sums {
			sum := &m.sums[index]
			selectMultiple(&m.selected, &m.table, &m.digits[index])
			if m.groupCount == 0 {
				m.addPoint(sum, &identity, &m.selected)
			} else {
				m.addPoint(sum, sum, &m.selected)
			}
		}
		m.groupCount, m.usedLanes = m.groupCount+1, 0
	}
	m.group.setLane(m.usedLanes, term)
	for index, digit := range digits {
		m.digits[index][m.usedLanes] = digit
	}
	m.usedLanes++
}

func (m *multiscalarSum) fillTable() {
	m.prepareAddend(&m.table[0], &m.group)
	previous := &m.group
	for index := 1; index < len(m.table); index++ {
		m.addPoint(&m.multiple, previous, &m.table[0])
		m.prepareAddend(&m.table[index], &m.multiple)
		previous = &m.multiple
	}
}

// finishSum returns the sum of the terms, times the cofactor.
func (m *multiscalarSum) finishSum() lanePoint {
	m.fillTable()
	total := &m.multiple
	*total = identity
	for index := digitCount - 1; index >= 0; index-- {
		clear(m.digits[index][m.usedLanes:])
		selectMultiple(&m.selected, &m.table, &m.digits[index])
		m.addPoint(total, total, &m.selected)
		if m.groupCount > 0 {
			m.prepareAddend(&m.selected, &m.sums[index])
			m.addPoint(total, total, &m.selected)
		}
		if index > 0 {
			m.doublePoint(total, digitBits)
		}
	}
	for width := laneCount / 2; width > 0; width /= 2 {
		for lane := range width {
			upper := total.getLane(width + lane)
			m.group.setLane(lane, &upper)
		}
		m.prepareAddend(&m.selected, &m.group)
		m.addPoint(total, total, &m.selected)
	}
	m.doublePoint(total, cofactorBits)
	return total.getLane(0)
}
