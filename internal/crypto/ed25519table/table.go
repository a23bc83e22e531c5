package ed25519table

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/math/fp25519"
)

const (
	// signedScalarBits covers a scalar below the group order, and the carry of its signed digits.
	signedScalarBits = 254
	// A key's table takes 129 KiB and 43 additions, and the base point's 1.2 MiB and 26.
	keyDigitBits, baseDigitBits = 6, 10
)

// addend is an affine point that is prepared for addition. It has (y+x)/2, (y-x)/2 and dxy.
type addend struct{ halfSum, halfDifference, scaledProduct fp25519.Elt }

// term is a point to add or to subtract.
type term struct {
	*addend
	isNegative bool
}

// table holds d * 2^(digitBits*i) times a point, for each digit index i and each d from 1 to 2^(digitBits-1).
type table struct {
	digitBits int
	addends   []addend
}

var getBaseTable = sync.OnceValue(func() *table { return buildTable(edwards25519.NewGeneratorPoint(), baseDigitBits) })

var (
	one  = fp25519.Elt{1}
	half = divideIntegers(1, 2)
	// curveD is the curve's constant.
	curveD = divideIntegers(-121665, 121666)
)

func divideIntegers(dividend, divisor int) (quotient fp25519.Elt) {
	var factor fp25519.Elt
	binary.LittleEndian.PutUint32(factor[:], uint32(max(dividend, -dividend)))
	if dividend < 0 {
		fp25519.Neg(&factor, &factor)
	}
	binary.LittleEndian.PutUint32(quotient[:], uint32(divisor))
	fp25519.Inv(&quotient, &quotient)
	fp25519.Mul(&quotient, &quotient, &factor)
	return quotient
}

func buildTable(origin *edwards25519.Point, digitBits int) *table {
	digitCount, rowLength := (signedScalarBits+digitBits-1)/digitBits, 1<<(digitBits-1)
	points := make([]point, 0, digitCount*rowLength)
	unit, multiple := new(edwards25519.Point).Set(origin), new(edwards25519.Point)
	for range digitCount {
		multiple.Set(edwards25519.NewIdentityPoint())
		for range rowLength {
			x, y, z, _ := multiple.Add(multiple, unit).ExtendedCoordinates()
			points = append(points, point{x: fp25519.Elt(x.Bytes()), y: fp25519.Elt(y.Bytes()), z: fp25519.Elt(z.Bytes())})
		}
		unit.Add(multiple, multiple)
	}
	convertToAffine(points)
	t := &table{digitBits: digitBits, addends: make([]addend, len(points))}
	for index := range points {
		p, prepared := &points[index], &t.addends[index]
		fp25519.Mul(&prepared.scaledProduct, &p.x, &p.y)
		fp25519.Mul(&prepared.scaledProduct, &prepared.scaledProduct, &curveD)
		fp25519.AddSub(&p.y, &p.x)
		fp25519.Mul(&prepared.halfSum, &p.y, &half)
		fp25519.Mul(&prepared.halfDifference, &p.x, &half)
	}
	return t
}

// appendTerms appends the terms whose sum is factor times the table's point.
func (t *table) appendTerms(terms []term, factor *edwards25519.Scalar) []term {
	var encoded [36]byte
	copy(encoded[:], factor.Bytes())
	rowLength, carry := 1<<(t.digitBits-1), 0
	for rowStart, bit := 0, 0; rowStart < len(t.addends); rowStart, bit = rowStart+rowLength, bit+t.digitBits {
		digit := int(binary.LittleEndian.Uint32(encoded[bit/8:])>>(bit%8))&(2*rowLength-1) + carry
		carry = (digit + rowLength) >> t.digitBits
		if digit -= carry << t.digitBits; digit != 0 {
			terms = append(terms, term{&t.addends[rowStart+max(digit, -digit)-1], digit < 0})
		}
	}
	return terms
}

// prefetchTerms reads every cache line of terms, in a loop that is short enough for the misses to overlap.
//
//go:noinline
func prefetchTerms(terms []term) (sum byte) {
	for _, added := range terms {
		sum += added.halfSum[0] + added.scaledProduct[fp25519.Size-1]
	}
	return sum
}

// point is a curve point in extended coordinates: the affine ones are x/z and y/z, and t = xy/z.
type point struct{ x, y, z, t fp25519.Elt }

// setSum sets p to the sum of terms. The formula is that of Hisil, Wong, Carter and Dawson (2008), which holds for
// all points of this curve. The comments give their names of the values, each of which is halved here.
func (p *point) setSum(terms []term) {
	prefetchTerms(terms)
	*p = point{y: one, z: one}
	var a, b, c, d fp25519.Elt
	for _, added := range terms {
		sumFactor, differenceFactor, g, f := &added.halfSum, &added.halfDifference, &d, &c
		if added.isNegative {
			sumFactor, differenceFactor = differenceFactor, sumFactor
			g, f = f, g
		}
		fp25519.AddSub(&p.y, &p.x)
		fp25519.Mul(&c, &p.t, &added.scaledProduct)
		fp25519.Mul(&a, &p.x, differenceFactor)
		fp25519.Mul(&b, &p.y, sumFactor)
		d = p.z
		fp25519.AddSub(&d, &c) // G and F.
		fp25519.AddSub(&b, &a) // H and E.
		fp25519.Mul(&p.z, f, g)
		fp25519.Mul(&p.x, &a, f)
		fp25519.Mul(&p.y, &b, g)
		fp25519.Mul(&p.t, &a, &b)
	}
}

// convertToAffine divides x, y and z of each point by its z, with one inversion in all. It overwrites t.
func convertToAffine(points []point) {
	var inverse fp25519.Elt
	product := one
	for index := range points {
		p := &points[index]
		p.t = product
		fp25519.Mul(&product, &product, &p.z)
	}
	fp25519.Inv(&product, &product)
	for index := len(points) - 1; index >= 0; index-- {
		p := &points[index]
		fp25519.Mul(&inverse, &product, &p.t)
		fp25519.Mul(&product, &product, &p.z)
		for _, coordinate := range [...]*fp25519.Elt{&p.x, &p.y, &p.z} {
			fp25519.Mul(coordinate, coordinate, &inverse)
			fp25519.Modp(coordinate)
		}
	}
}

// hasEncoding reports whether encoded is the canonical encoding of p, which convertToAffine has converted. It requires
// z = 1, so that coordinates that are all zero do not pass.
func (p *point) hasEncoding(encoded [32]byte) bool {
	canonical := [32]byte(p.y)
	canonical[31] |= p.x[0] << 7
	return canonical == encoded && p.z == one
}
