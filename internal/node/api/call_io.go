package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"
)

const (
	// envelopeBytes precede each message of a stream.
	envelopeBytes = 5
	// minProgressBytes of a large response must leave within each ioTimeout, which is 17 kbit/s.
	minProgressBytes = 64 << 10
)

// meteredBody charges a request body to callMemory as it arrives, and turns its timeout into a refusal.
type meteredBody struct {
	io.ReadCloser
	caller *caller
	memory *callMemory
	// onEnd, if not nil, runs when the body has been read to its end.
	onEnd func()
	// checkCredential, if not nil, runs after onEnd, and its error fails the request.
	checkCredential func() error
	// chargedBytes is the charge since the last takeCharge.
	chargedBytes int
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	// Connect would read an oversized message of a stream to its end.
	if b.chargedBytes > (maxRequestBytes+envelopeBytes)*memoryPerMessageByte {
		return 0, newRefusalError(codeTooLarge, "message exceeds the limit of %d bytes", maxRequestBytes)
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	if refusal := b.memory.chargeBytes(b.caller, byteCount*memoryPerMessageByte); refusal != nil {
		return 0, convertRefusal(refusal)
	}
	b.chargedBytes += byteCount * memoryPerMessageByte
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = newRefusalError(codeOverloaded, "request body is incomplete after %s", ioTimeout)
	case errors.Is(err, io.EOF):
		if b.onEnd != nil {
			b.onEnd()
		}
		if b.checkCredential != nil {
			err = cmp.Or(b.checkCredential(), err)
		}
	}
	return byteCount, err
}

// takeCharge passes the charge for the messages read so far to the caller, which releases it.
func (b *meteredBody) takeCharge() int {
	byteCount := b.chargedBytes
	b.chargedBytes = 0
	return byteCount
}

// meteredWriter charges a response to callMemory while it is written, and gives the errors of the HTTP layer the
// body of a refusal.
type meteredWriter struct {
	http.ResponseWriter
	caller *caller
	// memory is nil for a call whose responses responseMemory counts.
	memory *callMemory
	// beforeWrite, if not nil, precedes each write.
	beforeWrite func()
	// isBodyReplaced means that the handler's own error text is dropped.
	isBodyReplaced bool
}

// httpErrorCauses describes the statuses with which net/http and Connect answer a request that is no RPC of the API.
var httpErrorCauses = map[int]string{
	http.StatusNotFound:                "the path is not that of a call, /wickerline.v1.SettlementService/CALL",
	http.StatusMethodNotAllowed:        "the method must be POST",
	http.StatusUnsupportedMediaType:    "Content-Type is not one of this call, such as application/json",
	http.StatusHTTPVersionNotSupported: "this call requires HTTP/2",
}

func (w *meteredWriter) WriteHeader(status int) {
	w.prepareWrite()
	cause, isHTTPError := httpErrorCauses[status]
	if !isHTTPError || w.Header().Get("Content-Type") == "application/json" {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	w.isBodyReplaced = true
	jsonRequest := &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {"application/json"}}}
	_ = connect.NewErrorWriter().Write(fixedStatusWriter{w.ResponseWriter, status}, jsonRequest,
		newRefusalError(codeMalformed, "%s", cause))
}

func (w *meteredWriter) Write(data []byte) (int, error) {
	w.prepareWrite()
	if w.isBodyReplaced {
		return len(data), nil
	}
	if w.memory == nil {
		return w.writeInParts(data)
	}
	if len(data) > callBaseBytes/memoryPerMessageByte { // callBaseBytes covers a smaller one.
		if refusal := w.memory.chargeBytes(w.caller, len(data)*memoryPerMessageByte); refusal != nil {
			w.caller.closeConnection() // A status or a part of the message may have been written.
			return 0, convertRefusal(refusal)
		}
		defer w.memory.releaseBytes(w.caller, len(data)*memoryPerMessageByte)
	}
	return w.ResponseWriter.Write(data)
}

// writeInParts renews the write deadline for each part of a large response, so that a slow link can carry a full block.
// responseMemory evicts a slow reader whose memory another needs.
func (w *meteredWriter) writeInParts(data []byte) (byteCount int, err error) {
	for part := range slices.Chunk(data, minProgressBytes) {
		_ = w.caller.response.SetWriteDeadline(time.Now().Add(ioTimeout))
		partBytes, err := w.ResponseWriter.Write(part)
		if byteCount += partBytes; err != nil {
			return byteCount, err
		}
	}
	return byteCount, nil
}

func (w *meteredWriter) Flush() {
	w.prepareWrite()
	_ = w.caller.response.Flush()
}

func (w *meteredWriter) prepareWrite() {
	if w.beforeWrite != nil {
		w.beforeWrite()
	}
}

// fixedStatusWriter replaces the status of a response.
type fixedStatusWriter struct {
	http.ResponseWriter
	status int
}

func (w fixedStatusWriter) WriteHeader(int) { w.ResponseWriter.WriteHeader(w.status) }
