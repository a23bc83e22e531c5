package strict

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// ParseUnsigned parses a decimal integer. It refuses a leading zero, which other programs read as octal.
func ParseUnsigned(text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || len(text) > 1 && text[0] == '0' {
		return 0, fmt.Errorf("%.40q is not an unsigned 64-bit integer in decimal digits without a leading zero", text)
	}
	return value, nil
}

// ValidatePort checks that address, the value of key, ends in a colon and a port from 1 to 65535.
func ValidatePort(key, address string) error {
	separator := strings.LastIndexByte(address, ':')
	if port, err := ParseUnsigned(
		address[separator+1:],
	); separator < 0 || err != nil || port == 0 ||
		port > math.MaxUint16 {
		return fmt.Errorf("%s %.80q must be HOST:PORT, with a port from 1 to 65535 and no leading zero", key, address)
	}
	return nil
}
