package chain

import "math/big"

const supplyBytes = 16

// EncodeSums returns the value of a record with sums of amounts, none of which is negative.
func EncodeSums(sums ...*big.Int) string {
	var value []byte
	for _, sum := range sums {
		value = append(value, sum.FillBytes(make([]byte, supplyBytes))...)
	}
	return string(value)
}

// DecodeSum returns the sum with index in a result of EncodeSums, or 0 if value lacks it.
func DecodeSum(value string, index int) *big.Int {
	value = value[min(len(value), index*supplyBytes):]
	return new(big.Int).SetBytes([]byte(value[:min(len(value), supplyBytes)]))
}
