package ed25519batch

// point is one curve point per lane, in extended coordinates: the affine ones are x/z and y/z, and t = xy/z.
// The formulas are those of Hisil, Wong, Carter and Dawson (2008), which hold for all points of this curve.
type point struct{ x, y, z, t vector }

// addend is a point that is prepared for addition. selectMultiple depends on the order of the fields.
type addend struct{ yPlusX, yMinusX, doubledZ, scaledT vector }

// multipleTable holds 1 to 8 times a point.
type multipleTable [8]addend

// lanePoint is one lane of a point.
type lanePoint struct{ x, y, z, t element }

// temporaries are the intermediate values of a formula. They are kept so that no call has to clear them.
type temporaries struct{ a, b, c, d, e, f, g, h vector }

var identity = point{y: one, z: one}

func (p *point) getLane(lane int) lanePoint {
	return lanePoint{p.x.getLane(lane), p.y.getLane(lane), p.z.getLane(lane), p.t.getLane(lane)}
}

func (p *point) setLane(lane int, value *lanePoint) {
	p.x.setLane(lane, value.x)
	p.y.setLane(lane, value.y)
	p.z.setLane(lane, value.z)
	p.t.setLane(lane, value.t)
}

func (s *temporaries) prepareAddend(out *addend, p *point) {
	addAndSubtract(&out.yPlusX, &out.yMinusX, &p.y, &p.x)
	addAndSubtract(&out.doubledZ, &s.a, &p.z, &p.z)
	multiply(&out.scaledT, &p.t, &doubledD)
}

// addPoint sets out to p + q.
func (s *temporaries) addPoint(out, p *point, q *addend) {
	addAndSubtract(&s.b, &s.a, &p.y, &p.x)
	multiply(&s.c, &p.t, &q.scaledT)
	multiply(&s.d, &p.z, &q.doubledZ)
	multiply(&s.b, &s.b, &q.yPlusX)
	multiply(&s.a, &s.a, &q.yMinusX)
	addAndSubtract(&s.g, &s.f, &s.d, &s.c)
	addAndSubtract(&s.h, &s.e, &s.b, &s.a)
	multiply(&out.z, &s.f, &s.g)
	multiply(&out.x, &s.e, &s.f)
	multiply(&out.y, &s.g, &s.h)
	multiply(&out.t, &s.e, &s.h)
}

// doublePoint multiplies p by 2^count. count must be positive.
func (s *temporaries) doublePoint(p *point, count int) {
	for range count {
		addAndSubtract(&s.d, &s.e, &p.x, &p.x)
		addAndSubtract(&s.c, &s.e, &p.z, &p.z)
		squareRepeatedly(&s.a, &p.x, 1)
		squareRepeatedly(&s.b, &p.y, 1)
		multiply(&s.c, &s.c, &p.z)
		multiply(&s.e, &s.d, &p.y)
		addAndSubtract(&s.h, &s.g, &s.b, &s.a)
		addAndSubtract(&s.d, &s.f, &s.c, &s.g)
		multiply(&p.y, &s.g, &s.h)
		multiply(&p.x, &s.e, &s.f)
		multiply(&p.z, &s.f, &s.g)
	}
	multiply(&p.t, &s.e, &s.h)
}

// decodePoints sets the first lanes of p to the points of encodings and the others to the identity. It reports whether
// all are on the curve. As ZIP-215 requires, it accepts y >= p, and x = 0 with the sign bit set.
func (s *temporaries) decodePoints(p *point, encodings []*[32]byte) bool {
	*p = identity
	for lane, encoded := range encodings {
		p.y.setLane(lane, decodeElement(encoded))
	}
	// x^2 = u/v, with u = y^2 - 1 and v = dy^2 + 1. The candidate root is uv^3 (uv^7)^((p-5)/8) (RFC 8032, 5.1.3).
	u, v := &s.g, &s.h
	squareRepeatedly(&s.a, &p.y, 1)
	multiply(&s.b, &s.a, &curveD)
	addAndSubtract(&s.c, u, &s.a, &one)
	addAndSubtract(v, &s.c, &s.b, &one)
	squareRepeatedly(&s.a, v, 1)
	multiply(&s.b, &s.a, v)
	multiply(&s.b, &s.b, u)
	squareRepeatedly(&s.a, &s.a, 1)
	multiply(&s.a, &s.a, &s.b)
	raiseForSquareRoot(&s.a, &s.a)
	multiply(&p.x, &s.a, &s.b)

	sum, difference, rotated := &s.b, &s.c, &s.d
	squareRepeatedly(&s.a, &p.x, 1)
	multiply(&s.a, &s.a, v)
	addAndSubtract(sum, difference, &s.a, u)
	multiply(rotated, &p.x, &rootOfMinusOne)
	for lane := range encodings {
		if !difference.getLane(lane).isZero() {
			if !sum.getLane(lane).isZero() {
				return false
			}
			p.x.setLane(lane, rotated.getLane(lane))
		}
	}
	negated := &s.b
	addAndSubtract(&s.a, negated, &zero, &p.x)
	for lane, encoded := range encodings {
		if p.x.getLane(lane).reduceFully()[0]&1 != uint64(encoded[31]>>7) {
			p.x.setLane(lane, negated.getLane(lane))
		}
	}
	multiply(&p.t, &p.x, &p.y)
	return true
}

// isIdentity also requires z != 0, so that coordinates that are all zero do not pass.
func (p *lanePoint) isIdentity() bool {
	return p.x.isZero() && !p.z.isZero() && p.y.reduceFully() == p.z.reduceFully()
}
