package recordlog

import "hash/crc32"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// ChecksummedRange says that ComputeChecksum(frame[Start:End]) is Checksum.
type ChecksummedRange struct {
	Start, End int
	Checksum   uint32
}

// computePayloadChecksum reads only the bytes outside knownRanges, which are ascending and disjoint.
func computePayloadChecksum(frame []byte, knownRanges []ChecksummedRange) (checksum uint32) {
	offset := FrameHeaderBytes
	for _, known := range knownRanges {
		checksum = crc32.Update(checksum, castagnoliTable, frame[offset:known.Start])
		checksum = shiftChecksum(checksum, known.End-known.Start) ^ known.Checksum
		offset = known.End
	}
	return crc32.Update(checksum, castagnoliTable, frame[offset:])
}

// The polynomials 1 and x^8 in the bit order of a checksum, whose highest bit is the constant term.
const polynomialOne, polynomialByteShift uint32 = 1 << 31, 1 << (31 - 8)

// shiftChecksum multiplies checksum by x^(8 * byteCount). A CRC is linear, so the checksum of a concatenation is that
// of its first part, shifted by the length of the second, XOR that of the second.
func shiftChecksum(checksum uint32, byteCount int) uint32 {
	for power := polynomialByteShift; byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			checksum = multiplyPolynomials(checksum, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return checksum
}

// multiplyPolynomials returns the product over GF(2), modulo the Castagnoli polynomial.
func multiplyPolynomials(left, right uint32) (product uint32) {
	for ; left != 0; left <<= 1 {
		product ^= left / polynomialOne * right
		right = right>>1 ^ right&1*crc32.Castagnoli
	}
	return product
}
