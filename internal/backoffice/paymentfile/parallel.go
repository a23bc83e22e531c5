package paymentfile

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
)

// encoding/xml reads about 25 MB/s, which would bound an import. So the reader only cuts out the text of each
// transaction, and several decoders parse a batch of those texts. See journal/decisions/clients/iso20022-elements.md.
const (
	maxBatchBytes = 2 << 20
	maxParsers    = 8
)

// xmlSource is the input of the main decoder, from which the reader can take the content of an element.
type xmlSource struct {
	*bufio.Reader
	// lastBytes holds the two bytes that the decoder has read last.
	lastBytes [2]byte
	// skippedLineCount counts the line breaks that the decoder has not seen.
	skippedLineCount int
}

func (s *xmlSource) ReadByte() (byte, error) {
	next, err := s.Reader.ReadByte()
	s.lastBytes = [2]byte{s.lastBytes[1], next}
	return next, err
}

// opaqueSections holds the start, after "<", and the end of each construct in which "<" starts no tag.
var opaqueSections = [][2]string{{"!--", "-->"}, {"![CDATA[", "]]>"}, {"?", "?>"}}

// appendThrough appends the input up to and including the next end.
func (s *xmlSource) appendThrough(text []byte, end string) ([]byte, error) {
	for start := len(text); !bytes.HasSuffix(text[start:], []byte(end)); {
		piece, err := s.ReadSlice(end[len(end)-1])
		text = append(text, piece...)
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return text, err
		}
	}
	return text, nil
}

// isAtEndTag reports whether the "<" with which the input continues starts an end tag of name, with any prefix.
func (s *xmlSource) isAtEndTag(name string) bool {
	const maxTagBytes = 256
	next, _ := s.Peek(maxTagBytes) // A read error recurs in the next read.
	if len(next) < 2 || next[1] != '/' {
		return false
	}
	tag, _, _ := bytes.Cut(next[2:], []byte(">"))
	prefix, hasName := bytes.CutSuffix(bytes.TrimRight(tag, " \t\r\n"), []byte(name))
	return hasName && (len(prefix) == 0 || prefix[len(prefix)-1] == ':')
}

// appendContent appends the content of the element with name, whose start tag the decoder has just read. It leaves the
// end tag, or the end of the input, to the decoder.
func (s *xmlSource) appendContent(text []byte, name string) (_ []byte, err error) {
	start := len(text)
	for isDone := s.lastBytes[0] == '/'; !isDone && err == nil; {
		if text, err = s.appendThrough(text, "<"); err != nil {
			break
		}
		_ = s.UnreadByte() // It follows a read, and precedes a Peek, which would forbid it.
		text = text[:len(text)-1]
		if isDone = s.isAtEndTag(name); !isDone {
			text, err = s.appendMarkupStart(text)
		}
	}
	s.skippedLineCount += bytes.Count(text[start:], []byte("\n"))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return text, err
}

// appendMarkupStart appends the "<" with which the input continues, and all of an opaque section.
func (s *xmlSource) appendMarkupStart(text []byte) ([]byte, error) {
	next, _ := s.Peek(len("<![CDATA["))
	for _, section := range opaqueSections {
		if bytes.HasPrefix(next[1:], []byte(section[0])) {
			text = append(text, next[:1+len(section[0])]...)
			_, _ = s.Discard(1 + len(section[0]))
			return s.appendThrough(text, section[1])
		}
	}
	_, err := s.Discard(1)
	return append(text, '<'), err
}

// rawTransaction is the text of a transaction, and later its tree.
type rawTransaction struct {
	// text is a whole element. line is that of the file's start tag, and contentLine that of the end of that tag.
	text              []byte
	line, contentLine int

	element         *chain.Element
	contentErr, err error
}

// parseTransactions sets the tree or an error of each transaction.
func parseTransactions(transactions []rawTransaction, typeName string) {
	if len(transactions) == 1 {
		transactions[0].parseText(typeName)
		return
	}
	var parsers sync.WaitGroup
	for chunk := range slices.Chunk(transactions, 1+len(transactions)/min(runtime.GOMAXPROCS(0), maxParsers)) {
		parsers.Go(func() {
			for index := range chunk {
				chunk[index].parseText(typeName)
			}
		})
	}
	parsers.Wait()
}

func (t *rawTransaction) parseText(typeName string) {
	decoder := xml.NewDecoder(bytes.NewReader(t.text))
	token, _ := decoder.Token() // The reader has written this start tag.
	start := token.(xml.StartElement)
	t.element, t.contentErr, t.err = readKnownElement(decoder, &start, typeName)
	if syntaxError, isMalformed := errors.AsType[*xml.SyntaxError](t.err); isMalformed {
		t.err = newMalformedProblem(t.contentLine+syntaxError.Line-1, syntaxError)
	} else if t.err != nil {
		t.err = &Problem{t.line, t.err.Error()}
	}
}
