package backofficemodel

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/validator/mempool"
)

// fault is what the faulty validator does. With 0 it is honest.
type fault uint8

const (
	// faultWithhold accepts each batch and keeps it, and faultRefuse refuses it and keeps it.
	faultWithhold fault = iota + 1
	faultRefuse
	// faultReplayFirst and faultReplayLast answer each read with an honest answer from before the fault.
	faultReplayFirst
	faultReplayLast
	// faultDeny says that it has none of the requested data, which the empty message does.
	faultDeny
	faultCount
)

// faultyValidator is a proxy before an honest server.
type faultyValidator struct {
	listener net.Listener

	mutex sync.Mutex
	fault fault
	// batches holds every batch that the validator has seen, to commit at any later time.
	batches []*chain.Batch
	// answers holds the first and the last honest answer of each unary procedure.
	answers map[string][2][]byte
}

const faultyIndex = 1

func (f *faultyValidator) setFault(next fault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fault = next
}

func (f *faultyValidator) takeBatches() []*chain.Batch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	batches := f.batches
	f.batches = nil
	return batches
}

func (f *faultyValidator) interceptBatch(v *apitest.Validator, batch *chain.Batch) (isTaken bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if v.Name != "firm-001" {
		return false, nil
	}
	f.batches = append(f.batches, batch)
	if f.fault == faultRefuse {
		return true, mempool.ErrFull
	}
	return f.fault == faultWithhold, nil
}

// startProxy returns the function that stops it.
func (f *faultyValidator) startProxy(t apitest.TB, honest *apitest.Validator) (stop func()) {
	f.listener = apitest.Listen(t)
	f.answers = make(map[string][2][]byte)
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{DialContext: honest.DialContext, Protocols: protocols, DisableCompression: true}
	server := &http.Server{Protocols: protocols, Handler: &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: "localhost"})
			request.Out.Header.Del("Accept-Encoding")
		},
		Transport: transport, FlushInterval: -1, ModifyResponse: f.replaceAnswer, ErrorLog: discardingLogger,
	}}
	go func() { _ = server.Serve(f.listener) }() // It ends with the error of Close.
	return func() {
		_ = server.Close()
		transport.CloseIdleConnections()
	}
}

func (f *faultyValidator) replaceAnswer(response *http.Response) error {
	procedure := path.Base(response.Request.URL.Path)
	if response.StatusCode != http.StatusOK || strings.Contains(procedure, "Stream") {
		return nil
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	answers, isKnown := f.answers[procedure]
	switch {
	case f.fault == faultDeny:
		body = nil
	case !isKnown:
		f.answers[procedure] = [2][]byte{body, body}
	case f.fault == faultReplayFirst:
		body = answers[0]
	case f.fault == faultReplayLast:
		body = answers[1]
	default:
		f.answers[procedure] = [2][]byte{answers[0], body}
	}
	response.Header.Del("Content-Length")
	response.ContentLength = int64(len(body))
	response.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}
