// Package pkcs11 signs with an Ed25519 key in a PKCS#11 token. Loading a vendor's module needs cgo and a dynamic
// binary, so the program wickerline-pkcs11 does that in a child process, and this package is portable Go.
// See journal/decisions/clients/pkcs11.md.
package pkcs11

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	uriScheme = "pkcs11:"
	// URISyntax is the supported subset of RFC 7512.
	URISyntax = "pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE"
)

// tokenAttributes are those of RFC 7512 that describe a token, its slot or its library.
var tokenAttributes = []string{
	"token", "serial", "model", "manufacturer", "slot-id", "slot-description", "slot-manufacturer",
	"library-description", "library-manufacturer", "library-version",
}

// URI names a key. Every attribute that it has must match.
type URI struct {
	// TokenAttributes select the token, by their names in RFC 7512. Numbers are in their shortest decimal form.
	TokenAttributes map[string]string
	// Object and ID select the key pair.
	Object, ID          string
	ModulePath, PINPath string
}

// IsURI reports whether reference is a PKCS#11 URI and not a file.
func IsURI(reference string) bool { return strings.HasPrefix(reference, uriScheme) }

// ParseURI parses text. Its errors never quote a value, which may be a misplaced PIN.
func ParseURI(text string) (uri URI, err error) {
	path, query, _ := strings.Cut(strings.TrimPrefix(text, uriScheme), "?")
	selectors, pathErr := parseAttributes(path, ";", append([]string{"object", "id", "type"}, tokenAttributes...))
	options, queryErr := parseAttributes(query, "&", []string{"module-path", "pin-source"})
	uri = URI{
		TokenAttributes: maps.Clone(selectors), Object: selectors["object"], ID: selectors["id"],
		ModulePath: options["module-path"],
		PINPath:    strings.TrimPrefix(strings.TrimPrefix(options["pin-source"], "file:"), "//"),
	}
	maps.DeleteFunc(uri.TokenAttributes, func(name, _ string) bool { return !slices.Contains(tokenAttributes, name) })
	err = errors.Join(pathErr, queryErr, normalizeNumbers(uri.TokenAttributes))
	switch {
	case err != nil:
	case selectors["token"]+selectors["serial"]+selectors["slot-id"] == "" || uri.Object+uri.ID == "":
		err = errors.New("it must have token, serial or slot-id, and object or id")
	case !slices.Contains([]string{"", "private", "public"}, selectors["type"]):
		err = errors.New("type must be private or public")
	case !filepath.IsAbs(uri.ModulePath) || !filepath.IsAbs(uri.PINPath):
		err = errors.New("module-path and pin-source must be absolute paths")
	}
	if err != nil {
		return URI{}, fmt.Errorf("invalid PKCS#11 URI: %w; expected %s, quoted in a shell", err, URISyntax)
	}
	return uri, nil
}

// normalizeNumbers checks slot-id and library-version, whose minor version is 0 if it is left out.
func normalizeNumbers(attributes map[string]string) error {
	if text, isSet := attributes["slot-id"]; isSet {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return errors.New("slot-id must be a decimal number")
		}
		attributes["slot-id"] = strconv.FormatUint(id, 10)
	}
	if text, isSet := attributes["library-version"]; isSet {
		majorText, minorText, _ := strings.Cut(text, ".")
		major, majorErr := strconv.ParseUint(majorText, 10, 8)
		minor, minorErr := strconv.ParseUint(cmp.Or(minorText, "0"), 10, 8)
		if majorErr != nil || minorErr != nil {
			return errors.New("library-version must be MAJOR or MAJOR.MINOR")
		}
		attributes["library-version"] = fmt.Sprintf("%d.%d", major, minor)
	}
	return nil
}

func parseAttributes(text, separator string, knownNames []string) (map[string]string, error) {
	values := map[string]string{}
	for attribute := range strings.SplitSeq(text, separator) {
		name, encoded, hasValue := strings.Cut(attribute, "=")
		value, err := url.PathUnescape(encoded)
		_, isRepeated := values[name]
		switch {
		case attribute == "":
			continue
		case !hasValue:
			return nil, errors.New("an attribute is not NAME=VALUE")
		case name == "pin-value":
			return nil, errors.New("pin-value would show the PIN to other users; put it in the file of pin-source")
		case !slices.Contains(knownNames, name) || isRepeated:
			return nil, fmt.Errorf("attribute %.32q is unknown, misplaced or repeated", name)
		case err != nil:
			return nil, fmt.Errorf("attribute %s has an invalid percent-encoding", name)
		}
		values[name] = value
	}
	return values, nil
}
