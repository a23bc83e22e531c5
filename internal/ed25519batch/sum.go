package ed25519batch

const (
	// A scalar has digitCount signed digits of digitBits, which is 128 bits.
	digitCount, digitBits = 32, 4
	cofactorBits          = 3
)

// term is a point with a scalar of digitCount digits from -8 to 8, lowest first.
type term struct {
	point  *lanePoint
	digits []int8
}

// multiscalarSum adds up multiples of points, a group of eight at a time. It keeps one sum per digit index, so that
// its memory is constant and all groups share the doublings.
type multiscalarSum struct {
	temporaries
	sums       [digitCount]point
	table      multipleTable
	selected   addend
	multiple   point
	group      point
	digits     [digitCount][laneCount]int8
	groupCount int
	// usedLanes counts the lanes of group that hold a term.
	usedLanes int
}

func (m *multiscalarSum) resetSum() { m.groupCount, m.usedLanes, m.group = 0, 0, identity }

func (m *multiscalarSum) addTerm(t term) {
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
	m.group.setLane(m.usedLanes, t.point)
	for index, digit := range t.digits[:digitCount] {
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
