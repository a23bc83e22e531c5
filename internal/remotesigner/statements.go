package remotesigner

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const maxStatementBytes = 1024

// statementTags start the messages that the signer signs without its log. Ed25519 signs a message whole, and every
// message of the chain starts with its own tag, whose only zero byte is its last. So none of these signatures is valid
// for a ballot, a governance change, a descriptor or a batch. A compact block is signed only with its proposal.
var statementTags = []string{
	wire.TagSkip,
	chain.TagReadStatement,
	transport.TagIdentity,
	chain.TagAPIAddress,
	credential.TagAuthorityKey,
	credential.TagServerKey,
	// The server's side of a handshake of the API (RFC 8446, section 4.4.3).
	strings.Repeat(" ", 64) + "TLS 1.3, server CertificateVerify\x00",
}

func checkStatement(message []byte, tags ...string) error {
	hasTag := func(tag string) bool { return bytes.HasPrefix(message, []byte(tag)) }
	if len(message) > maxStatementBytes || !slices.ContainsFunc(tags, hasTag) {
		return fmt.Errorf(
			"the signer does not sign a message of %d bytes that starts with %.40q",
			len(message),
			message,
		)
	}
	return nil
}
