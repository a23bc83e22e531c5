package client

import (
	"io"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// bodyCapture is a connect.HTTPClient that passes on the body of a request, and never answers.
type bodyCapture chan io.Reader

func (c bodyCapture) Do(request *http.Request) (*http.Response, error) {
	c <- groupBodyReads(request).Body
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestRequestsOfOneGroupAreReadTogether(t *testing.T) {
	group, bodies := new(writeGroup), make(bodyCapture)
	service := apiv1.NewSettlementServiceClient(bodies, "http://localhost",
		connect.WithAcceptCompression("gzip", nil, nil))
	stream, err := service.SubmitStream(withWriteGroup(t.Context(), group))
	require.NoError(t, err)
	body, buffer := <-bodies, make([]byte, 1000)
	requests := []*apiv1.SubmitStreamRequest{{Batch: make([]byte, 400)}, {}, {Batch: make([]byte, 700), MinHeight: 1}}
	group.announceRequests(requests)
	announcedBytes := int(group.unreadBytes.Load())
	go func() {
		for _, request := range requests {
			_ = stream.Send(request) // A failure ends the reads below.
		}
	}()
	for _, expectedCount := range []int{len(buffer), announcedBytes - len(buffer)} {
		count, err := body.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, expectedCount, count)
	}
}
