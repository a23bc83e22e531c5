package gateway

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// minTokenLength is that of rand.Text, which has 128 bits of entropy.
const minTokenLength = 26

// rights is a set of permissions. Neither implies the other.
type rights uint8

const (
	rightRead rights = 1 << iota
	rightPay
)

var rightsByName = map[string]rights{"read": rightRead, "pay": rightPay, "read,pay": rightRead | rightPay}

// Tokens maps the SHA-256 hash of each bearer token to its rights, so that the time of a lookup reveals no token.
type Tokens map[[sha256.Size]byte]rights

// LoadTokens reads the token file at path. If there is none, it first creates one with a random token for each right.
func LoadTokens(path string) (Tokens, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createTokenFile(path); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, fmt.Errorf("create the token file: %w", err)
		}
	}
	text, err := keyfile.ReadSecret("token file", path)
	if err != nil {
		return nil, err
	}
	tokens, err := parseTokens(string(text))
	if err != nil {
		return nil, fmt.Errorf("token file %s: %w", path, err)
	}
	return tokens, nil
}

// createTokenFile never replaces a file, which another instance may have created and loaded meanwhile.
func createTokenFile(path string) error {
	file, err := renameio.TempFile(filepath.Dir(path), path)
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It removes only the temporary name.
	_, err = fmt.Fprintf(file, "read %s\npay %s\n", rand.Text(), rand.Text())
	if err = errors.Join(err, file.Sync()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err != nil {
		return err
	}
	return disk.SyncParentDirectory(path)
}

// parseTokens reads lines of the form "RIGHTS TOKEN". Its errors quote nothing, since any field may be a token.
func parseTokens(text string) (Tokens, error) {
	tokens := make(Tokens)
	for index, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if len(fields) != 2 || rightsByName[fields[0]] == 0 || len(fields[1]) < minTokenLength {
			return nil, fmt.Errorf(`line %d must have "read", "pay" or "read,pay", and a token of at least %d characters`,
				index+1, minTokenLength)
		}
		tokens[sha256.Sum256([]byte(fields[1]))] |= rightsByName[fields[0]]
	}
	if len(tokens) == 0 {
		return nil, errors.New("it has no token")
	}
	return tokens, nil
}

// authorizeRequest returns an error unless the bearer token of request has the required rights.
func (t Tokens) authorizeRequest(request *http.Request, required rights) error {
	if required == 0 {
		return nil
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	granted := t[sha256.Sum256([]byte(token))]
	if granted == 0 || !strings.EqualFold(scheme, "Bearer") {
		return newError(http.StatusUnauthorized, "the header Authorization must be Bearer and a token of the token file")
	}
	if granted&required != required {
		return newError(http.StatusForbidden, "the token lacks the right for %s", request.Pattern)
	}
	return nil
}
