package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

// maxReportedProblems bounds the size of an error response.
const maxReportedProblems = 100

// requestError is the response to a request that has submitted nothing. Once a request may have submitted a payment,
// its handler returns results and never an error.
type requestError struct {
	statusCode int
	Message    string    `json:"error"`
	Problems   []problem `json:"problems,omitempty"`
}

// problem is one invalid value. It has Field for JSON and for a query parameter, and Line for XML.
type problem struct {
	Field   string `json:"field,omitempty"`
	Line    int    `json:"line,omitempty"`
	Message string `json:"message"`
}

func (e *requestError) Error() string { return e.Message }

func newError(statusCode int, format string, arguments ...any) error {
	return &requestError{statusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

func newInputError(statusCode int, problems ...problem) error {
	return &requestError{
		statusCode: statusCode, Problems: problems[:min(len(problems), maxReportedProblems)],
		Message: "the request is not valid and has submitted nothing; an earlier request may have paid its payments",
	}
}

func newFieldError(name, format string, arguments ...any) error {
	return newInputError(http.StatusUnprocessableEntity, problem{Field: name, Message: name + " " + fmt.Sprintf(format, arguments...)})
}

// writeError reports any error other than a requestError as temporary.
func writeError(writer http.ResponseWriter, err error) (statusCode int) {
	response, isRequestError := errors.AsType[*requestError](err)
	if !isRequestError {
		response = &requestError{statusCode: http.StatusServiceUnavailable, Message: err.Error()}
	}
	switch response.statusCode {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
		writer.Header().Set("Connection", "close")
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	}
	writeJSON(writer, response.statusCode, response)
	return response.statusCode
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		panic(err) // Every response has a type that can be encoded.
	}
	writeBody(writer, statusCode, mediaTypeJSON, append(body, '\n'))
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
