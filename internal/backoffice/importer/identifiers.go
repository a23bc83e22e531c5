package importer

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// identifierLines finds the identifiers that a file repeats.
type identifierLines struct {
	// lines is keyed by a 128-bit hash of each identifier, which takes half the memory of the text.
	lines         map[[16]byte]int32
	reportProblem func(line int, column, format string, arguments ...any)
}

func hashIdentifier(identifier string) [16]byte {
	digest := sha256.Sum256([]byte(identifier))
	return [16]byte(digest[:])
}

// addIdentifier returns the line of the first occurrence of identifier if this is a later one, and otherwise 0.
func (l identifierLines) addIdentifier(line int, identifier string) (earlierLine int32) {
	digest := hashIdentifier(identifier)
	if earlierLine = l.lines[digest]; earlierLine == 0 {
		l.lines[digest] = int32(line)
	}
	return earlierLine
}

// checkPayment reports the identifiers of i that an earlier line has. It returns true for the file's first return with
// an RtrId of its original and amount.
func (l identifierLines) checkPayment(i *instruction, scheme identity.Scheme) (isFirstOfItsAmount bool) {
	isRepeated := false
	for index, key := range i.identifiers.LookupKeys {
		earlierLine := l.addIdentifier(i.Line, key)
		if earlierLine == 0 {
			continue
		}
		isRepeated = true
		name := cmp.Or(i.references.ID, i.references.UETR)
		if index > 0 || name == "" {
			name = i.references.TransactionID
			if key == scheme.DeriveEndToEndKey(i.references) {
				name = i.references.EndToEndID
			}
		}
		l.reportProblem(i.Line, "id", "id %q is already used on line %d", name, earlierLine)
	}
	if !isRepeated {
		l.checkSpellings(i, scheme)
	}
	if i.original == nil {
		return false
	}
	// A return without an RtrId, and one with the same original and amount that has one, may be two forms of one return.
	derivedID := i.deriveReturnID()
	hasReturnID := i.Operation.ID != derivedID
	if earlierLine := l.lines[hashIdentifier(fmt.Sprint(derivedID, !hasReturnID))]; earlierLine != 0 {
		l.reportProblem(i.Line, "id", "the return has the original and the amount of the one on line %d, and only one of "+
			"them has an RtrId; give each its own", earlierLine)
	}
	return l.addIdentifier(i.Line, fmt.Sprint(derivedID, hasReturnID)) == 0 && hasReturnID
}

// checkSpellings reports an identifier of i that an earlier line has in another spelling.
func (l identifierLines) checkSpellings(i *instruction, scheme identity.Scheme) {
	texts := []string{i.references.ID}
	if scheme.Declaration.Rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) == 0 {
		texts = append(texts, i.references.TransactionID)
	}
	for _, text := range texts {
		var earlierLine int32
		// The TxId may be the UETR without its hyphens.
		if form := identity.DeriveOtherForm(text); form != "" {
			if key := scheme.DeriveLookupKey(form); !slices.Contains(i.identifiers.LookupKeys, key) {
				earlierLine = l.addIdentifier(i.Line, key)
			}
		}
		if earlierLine = cmp.Or(earlierLine, l.findShownForm(i, text, scheme)); earlierLine != 0 {
			l.reportProblem(i.Line, "id", "id %q is already used on line %d", text, earlierLine)
		}
	}
	if shown := identity.DeriveShownForm(i.references.ID); shown != "" {
		l.addIdentifier(i.Line, shownFormPrefix+shown)
	}
}

// shownFormPrefix precedes the TxId that statements show for a long ID, which distinct IDs can share.
const shownFormPrefix = "shown "

// findShownForm returns an earlier line whose long ID is shown as text, or that has the TxId shown for text, or else 0.
func (l identifierLines) findShownForm(i *instruction, text string, scheme identity.Scheme) int32 {
	if shown := identity.DeriveShownForm(text); shown != "" {
		if key := scheme.DeriveLookupKey(shown); !slices.Contains(i.identifiers.LookupKeys, key) {
			return l.lines[hashIdentifier(key)]
		}
	} else if text != "" && !strings.Contains(text, "-") {
		return l.lines[hashIdentifier(shownFormPrefix+text)]
	}
	return 0
}
