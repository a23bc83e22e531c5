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
	firm, name, _ := strings.Cut(account, "/")
	if !isName(firm, MaxNameLength) || !isName(name, MaxAccountNameLength) {
		return fmt.Errorf("%s %.80q must be FIRM/NAME, where NAME has 1 to %d of the characters A-Z a-z 0-9 -",
			field, account, MaxAccountNameLength)
	}
	return nil
}

// GetAccountFirm returns the FIRM part of account.
func GetAccountFirm(account string) string {
	firm, _, _ := strings.Cut(account, "/")
	return firm
}

// ValidateCurrency checks for three upper-case letters.
func ValidateCurrency(currency string) error {
	if len(currency) != 3 || !isInRange(currency, 'A', 'Z') {
		return fmt.Errorf("currency %.16q must be three upper-case letters", currency)
	}
	return nil
}

// ValidateID checks an operation ID: 1 to 36 printable ASCII characters.
func ValidateID(id string) error {
	if len(id) == 0 || len(id) > MaxIDLength || !isInRange(id, ' ', '~') {
		return fmt.Errorf("id %.64q must have 1 to %d printable ASCII characters", id, MaxIDLength)
	}
	return nil
}

func isInRange(text string, lowest, highest byte) bool {
	for index := range len(text) {
		if text[index] < lowest || text[index] > highest {
			return false
		}
	}
	return true
}

var isNameCharacter = func() (table [256]bool) {
	for _, character := range []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-") {
		table[character] = true
	}
	return table
}()

func isName(name string, maxLength int) bool {
	for index := range len(name) {
		if !isNameCharacter[name[index]] {
			return false
		}
	}
	return len(name) > 0 && len(name) <= maxLength
}
