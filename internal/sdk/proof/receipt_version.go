package proof

import (
	"net/http"
	"strconv"
)

const (
	// receiptVersionHeader states the highest receipt version that a client verifies. The default is 1.
	receiptVersionHeader = "Wickerline-Receipt-Version"
	// ancestryReceiptVersion has an ancestry proof in place of the block's precommits.
	ancestryReceiptVersion = 2
)

// AllowAncestry marks a request of a client that verifies ancestry proofs.
func AllowAncestry(header http.Header) {
	header.Set(receiptVersionHeader, strconv.Itoa(ancestryReceiptVersion))
}

// IsAncestryAllowed reports whether the response to a request with header may hold an ancestry proof.
func IsAncestryAllowed(header http.Header) bool {
	version, err := strconv.Atoi(header.Get(receiptVersionHeader))
	return err == nil && version >= ancestryReceiptVersion
}
