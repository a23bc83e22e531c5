package gateway

import (
	"bytes"
	"net/http"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxPooledBytes bounds a buffer that the next response reuses.
const maxPooledBytes = 1 << 20

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// getBuffer returns the buffer of the call's response, which is empty at first.
func (c *call) getBuffer() *bytes.Buffer {
	if c.buffer == nil {
		c.buffer = bufferPool.Get().(*bytes.Buffer)
	}
	return c.buffer
}

func (c *call) releaseBuffer() {
	if c.buffer != nil && c.buffer.Cap() <= maxPooledBytes {
		c.buffer.Reset()
		bufferPool.Put(c.buffer)
	}
}

// encodeJSON replaces invalid UTF-8, which a truncated error message may have.
func encodeJSON(body *bytes.Buffer, value any) {
	if err := json.MarshalWrite(body, value, jsontext.AllowInvalidUTF8(true)); err != nil {
		panic(err) // Every response has a type that can be encoded.
	}
}

// startObject writes a struct that has at least one member, without its closing brace.
func startObject(body *bytes.Buffer, value any) {
	encodeJSON(body, value)
	body.Truncate(body.Len() - 1)
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	var body bytes.Buffer
	encodeJSON(&body, value)
	body.WriteByte('\n')
	writeBody(writer, statusCode, mediaTypeJSON, body.Bytes())
}

func writeBody(writer http.ResponseWriter, statusCode int, mediaType string, parts ...[]byte) {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part)
	}
	writer.Header().Set("Content-Type", mediaType)
	writer.Header().Set("Content-Length", strconv.Itoa(byteCount))
	writer.WriteHeader(statusCode)
	for _, part := range parts {
		_, _ = writer.Write(part) // It fails only if the caller has disconnected.
	}
}
