package chain

import (
	"fmt"
	"strings"
)

// Length limits of names, in bytes.
const (
	MaxNameLength        = 32
	MaxAccountNameLength = 34
	MaxIDLength          = 36
)

// MaxLookupIDs bounds the IDs of one request to a validator.
const MaxLookupIDs = 1000

// ValidateName checks the name of a firm, issuer or site: 1 to 32 of A-Z, a-z, 0-9 and "-".
func ValidateName(field, name string) error {
	if !isName(name, MaxNameLength) {
		return fmt.Errorf("%s %.64q must have 1 to %d of the characters A-Z a-z 0-9 -", field, name, MaxNameLength)
	}
	return nil
}

// ValidateAccount checks the form FIRM/NAME.
func ValidateAccount(field, account string) error {
	firm := GetAccountFirm(account)
	if firm == account || !isName(firm, MaxNameLength) || !isName(account[len(firm)+1:], MaxAccountNameLength) {
		return fmt.Errorf("%s %.80q must be FIRM/NAME, where NAME has 1 to %d of the characters A-Z a-z 0-9 -",
			field, account, MaxAccountNameLength)
	}
	return nil
}

// GetAccountFirm returns the FIRM part of account.
func GetAccountFirm(account string) string {
	if length := strings.IndexByte(account, '/'); length >= 0 {
		return account[:length]
	}
	return account
}

// ValidateCurrency checks for three upper-case letters.
func ValidateCurrency(currency string) error {
	if len(currency) != 3 || !hasOnlyClass(currency, classUpperCase) {
		return fmt.Errorf("currency %.16q must be three upper-case letters", currency)
	}
	return nil
}

// ValidateID checks an operation ID: 1 to 36 printable ASCII characters.
func ValidateID(id string) error {
	if len(id) == 0 || len(id) > MaxIDLength || !hasOnlyClass(id, classPrintable) {
		return fmt.Errorf("id %.64q must have 1 to %d printable ASCII characters", id, MaxIDLength)
	}
	return nil
}

// The classes of characters, as bits.
const (
	classPrintable = 1 << iota
	className
	classUpperCase
	classLowerHex
)

var characterClasses = func() (table [256]uint8) {
	for character := ' '; character <= '~'; character++ {
		table[character] = classPrintable
	}
	const upperCase = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for class, characters := range map[uint8]string{
		className: upperCase + "abcdefghijklmnopqrstuvwxyz0123456789-", classUpperCase: upperCase,
		classLowerHex: "0123456789abcdef",
	} {
		for _, character := range characters {
			table[character] |= class
		}
	}
	return table
}()

// hasOnlyClass has no branch on a character, which the digits of a random ID would mispredict.
func hasOnlyClass(text string, class uint8) bool {
	for ; len(text) >= 4; text = text[4:] {
		class &= characterClasses[text[0]] & characterClasses[text[1]] & characterClasses[text[2]] &
			characterClasses[text[3]]
	}
	for index := range len(text) {
		class &= characterClasses[text[index]]
	}
	return class != 0
}

func isLowerHex(text string) bool { return hasOnlyClass(text, classLowerHex) }

func isName(name string, maxLength int) bool {
	return len(name) > 0 && len(name) <= maxLength && hasOnlyClass(name, className)
}
