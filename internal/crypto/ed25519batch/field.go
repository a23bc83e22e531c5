package ed25519batch

import "encoding/binary"

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// element is an integer modulo p = 2^255 - 19, in little-endian limbs of radix 2^51.
type element [limbCount]uint64

// vector is one element per lane, indexed by limb and then by lane.
//
// Every function takes and returns limbs below 2^51 + 2^15. IFMA reads 52 bits of each factor, so none is truncated.
// An output may alias an input.
type vector [limbCount][laneCount]uint64

var (
	zero = vector{}
	one  = broadcast(element{1})
	// curveD is the curve's constant -121665/121666.
	curveD = broadcast(element{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	// doubledD is 2 * curveD.
	doubledD = broadcast(element{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	// rootOfMinusOne is 2^((p-1)/4).
	rootOfMinusOne = broadcast(
		element{0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func broadcast(value element) (v vector) {
	for lane := range laneCount {
		v.setLane(lane, value)
	}
	return v
}

func (v *vector) getLane(lane int) element {
	return element{v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]}
}

func (v *vector) setLane(lane int, value element) {
	for limb := range limbCount {
		v[limb][lane] = value[limb]
	}
}

// decodeElement reads the low 255 bits of encoded. ZIP-215 accepts a value of p or above.
func decodeElement(encoded *[32]byte) element {
	return element{
		binary.LittleEndian.Uint64(encoded[0:]) & limbMask,
		binary.LittleEndian.Uint64(encoded[6:]) >> 3 & limbMask,
		binary.LittleEndian.Uint64(encoded[12:]) >> 6 & limbMask,
		binary.LittleEndian.Uint64(encoded[19:]) >> 1 & limbMask,
		binary.LittleEndian.Uint64(encoded[24:]) >> 12 & limbMask,
	}
}

// reduceFully returns the representation of e below p. The value of e must be below 2p.
func (e element) reduceFully() element {
	// The value is at least p exactly if adding 19 carries out of bit 254.
	carry := uint64(19)
	for _, limb := range e {
		carry = (limb + carry) >> limbBits
	}
	carry *= 19
	for index, limb := range e {
		e[index], carry = (limb+carry)&limbMask, (limb+carry)>>limbBits
	}
	return e
}

func (e element) isZero() bool { return e.reduceFully() == element{} }

// raiseForSquareRoot sets out to base^((p-5)/8) = base^(2^252 - 3).
func raiseForSquareRoot(out, base *vector) {
	// onesN is base^(2^N - 1).
	var ones2, ones5, ones10, ones50, power vector
	appendOnes := func(result, high *vector, bitCount int, low *vector) {
		var shifted vector
		squareRepeatedly(&shifted, high, bitCount)
		multiply(result, &shifted, low)
	}
	appendOnes(&ones2, base, 1, base)
	appendOnes(&power, &ones2, 2, &ones2)
	appendOnes(&ones5, &power, 1, base)
	appendOnes(&ones10, &ones5, 5, &ones5)
	appendOnes(&power, &ones10, 10, &ones10)
	appendOnes(&power, &power, 20, &power)
	appendOnes(&ones50, &power, 10, &ones10)
	appendOnes(&power, &ones50, 50, &ones50)
	appendOnes(&power, &power, 100, &power)
	appendOnes(&power, &power, 50, &ones50)
	appendOnes(out, &power, 2, base)
}
