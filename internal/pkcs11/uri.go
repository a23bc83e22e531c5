// Package pkcs11 signs with an Ed25519 key in a PKCS#11 token. Loading a vendor's module needs cgo and a dynamic
// binary, so the program wickerline-pkcs11 does that in a child process, and this package is portable Go.
// See journal/pkcs11.md.
package pkcs11

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
)

const (
	uriScheme = "pkcs11:"
	// URISyntax is the supported subset of RFC 7512.
	URISyntax = "pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE"
)

// URI names a key. Token or Serial selects the token, and Object or ID the key pair; all that are set must match.
type URI struct {
	Token, Serial, Object, ID string
	ModulePath, PINPath       string
}

// IsURI reports whether reference is a PKCS#11 URI and not a file.
func IsURI(reference string) bool { return strings.HasPrefix(reference, uriScheme) }

// ParseURI parses text. Its errors never quote a value, which may be a misplaced PIN.
func ParseURI(text string) (uri URI, err error) {
	path, query, _ := strings.Cut(strings.TrimPrefix(text, uriScheme), "?")
	var ignored string // Tools print these attributes, which select nothing further.
	err = errors.Join(
		parseAttributes(path, ";", map[string]*string{
			"token": &uri.Token, "serial": &uri.Serial, "object": &uri.Object, "id": &uri.ID,
			"manufacturer": &ignored, "model": &ignored, "type": &ignored,
		}),
		parseAttributes(query, "&", map[string]*string{"module-path": &uri.ModulePath, "pin-source": &uri.PINPath}),
	)
	uri.PINPath = strings.TrimPrefix(strings.TrimPrefix(uri.PINPath, "file:"), "//")
	switch {
	case err != nil:
	case uri.Token == "" && uri.Serial == "" || uri.Object == "" && uri.ID == "":
		err = errors.New("it must have token or serial, and object or id")
	case !filepath.IsAbs(uri.ModulePath) || !filepath.IsAbs(uri.PINPath):
		err = errors.New("module-path and pin-source must be absolute paths")
	}
	if err != nil {
		return URI{}, fmt.Errorf("invalid PKCS#11 URI: %w; expected %s, quoted in a shell", err, URISyntax)
	}
	return uri, nil
}

func parseAttributes(text, separator string, values map[string]*string) error {
	seen := map[string]bool{}
	for attribute := range strings.SplitSeq(text, separator) {
		name, encoded, hasValue := strings.Cut(attribute, "=")
		value, err := url.PathUnescape(encoded)
		switch {
		case attribute == "":
			continue
		case !hasValue:
			return errors.New("an attribute is not NAME=VALUE")
		case name == "pin-value":
			return errors.New("pin-value would show the PIN to other users; put it in the file of pin-source")
		case values[name] == nil || seen[name]:
			return fmt.Errorf("attribute %.32q is unknown, misplaced or repeated", name)
		case err != nil:
			return fmt.Errorf("attribute %s has an invalid percent-encoding", name)
		}
		*values[name], seen[name] = value, true
	}
	return nil
}
