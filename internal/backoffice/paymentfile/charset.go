package paymentfile

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// undecodableRune replaces bytes that are invalid in their encoding. XML forbids it, so the parser reports its line.
const undecodableRune = '\uffff'

// IsUTF8Label reports whether label names UTF-8.
func IsUTF8Label(label string) bool {
	encoding, _ := htmlindex.Get(label)
	return encoding == unicode.UTF8
}

// decodeCharset returns the XML text in input as UTF-8.
func decodeCharset(label string, input *bufio.Reader) (*bufio.Reader, error) {
	encoding, err := htmlindex.Get(label)
	if err != nil {
		return nil, &Problem{1, fmt.Sprintf("the encoding %.40q is not supported; use UTF-8", label)}
	} else if encoding == unicode.UTF8 {
		return input, nil
	}
	// htmlindex takes these labels for windows-1252.
	isASCII := slices.Contains([]string{"us-ascii", "ascii", "ansi_x3.4-1968"}, strings.ToLower(label))
	markUndecodable := runes.Map(func(character rune) rune {
		if character == utf8.RuneError || isASCII && character >= utf8.RuneSelf {
			return undecodableRune
		}
		return character
	})
	return bufio.NewReader(transform.NewReader(input, transform.Chain(encoding.NewDecoder(), markUndecodable))), nil
}

// openTextSource is newTextSource for input in charset, which may be "". A byte order mark overrides it (RFC 7303).
func openTextSource(input io.Reader, charset string) (source textSource, err error) {
	source = newTextSource(input)
	if charset != "" && !source.hasKnownEncoding {
		source.hasKnownEncoding = true
		source.Reader, err = decodeCharset(charset, source.Reader)
	}
	return source, err
}
