package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// The HTTP/2 transport sends a frame for each read of a request body, and Connect writes each message in two parts.
// A singly signed transfer would so cost two packets, and two wake-ups of three goroutines in the validator.

// envelopePrefixBytes precede each message of a stream.
const envelopePrefixBytes = 5

// writeGroup counts the bytes that a stream's writer is about to write without a pause.
type writeGroup struct{ unreadBytes atomic.Int64 }

type writeGroupKey struct{}

// withWriteGroup returns the context of a call whose body is read in groups.
func withWriteGroup(ctx context.Context, group *writeGroup) context.Context {
	return context.WithValue(ctx, writeGroupKey{}, group)
}

// announceRequests precedes the writes of requests, which must not be compressed.
func (g *writeGroup) announceRequests(requests []*apiv1.SubmitStreamRequest) {
	byteCount := 0
	for _, request := range requests {
		byteCount += envelopePrefixBytes + proto.Size(request)
	}
	g.unreadBytes.Add(int64(byteCount))
}

// groupBodyReads returns request, or a copy with a groupedBody if its context has a writeGroup.
func groupBodyReads(request *http.Request) *http.Request {
	group, hasGroup := request.Context().Value(writeGroupKey{}).(*writeGroup)
	if !hasGroup || request.Body == nil {
		return request
	}
	grouped := *request
	grouped.Body = groupedBody{request.Body, group}
	return &grouped
}

type groupedBody struct {
	io.ReadCloser
	group *writeGroup
}

// Read returns once buffer is full or every announced byte has been read.
func (b groupedBody) Read(buffer []byte) (int, error) {
	for totalCount := 0; ; {
		count, err := b.ReadCloser.Read(buffer[totalCount:])
		totalCount += count
		if b.group.unreadBytes.Add(-int64(count)) <= 0 || totalCount == len(buffer) || err != nil {
			return totalCount, err
		}
	}
}
