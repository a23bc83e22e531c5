package importer

import (
	"crypto/sha256"
	"fmt"

	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// identifierLines finds the identifiers that a file repeats.
type identifierLines struct {
	// lines is keyed by a 128-bit hash of each identifier, which takes half the memory of the text.
	lines         map[[16]byte]int32
	reportProblem func(line int, format string, arguments ...any)
}

func hashIdentifier(identifier string) [16]byte {
	normalized, _ := identity.NormalizeIdentifier(identifier)
	digest := sha256.Sum256([]byte(normalized))
	return [16]byte(digest[:])
}

func (l identifierLines) checkIsUnique(line int, identifier string) {
	digest := hashIdentifier(identifier)
	if earlierLine, isRepeated := l.lines[digest]; isRepeated {
		l.reportProblem(line, "id %q is already used on line %d", identifier, earlierLine)
	} else {
		l.lines[digest] = int32(line)
	}
}

// checkReturnForms reports a return without RtrId beside one with RtrId that has the same original and amount. They may
// be two forms of one return.
func (l identifierLines) checkReturnForms(i *instruction) {
	hasReturnID := i.Operation.ID != i.SecondID
	hashForm := func(hasReturnID bool) [16]byte { return hashIdentifier(fmt.Sprint(i.SecondID, "\x00", hasReturnID)) }
	if earlierLine, isFound := l.lines[hashForm(!hasReturnID)]; isFound {
		l.reportProblem(i.Line, "the return has the original and the amount of the one on line %d, and only one of "+
			"them has an RtrId; give each its own", earlierLine)
	}
	l.lines[hashForm(hasReturnID)] = int32(i.Line)
}
