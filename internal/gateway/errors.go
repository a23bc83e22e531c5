package gateway

import (
	"errors"
	"fmt"
	"net/http"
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
	Line    int    `json:"line,omitzero"`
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

// convertError reports any error other than a requestError as temporary.
func convertError(err error) *requestError {
	if response, isRequestError := errors.AsType[*requestError](err); isRequestError {
		return response
	}
	return &requestError{statusCode: http.StatusServiceUnavailable, Message: err.Error()}
}

func writeError(writer http.ResponseWriter, response *requestError) {
	switch response.statusCode {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
		writer.Header().Set("Connection", "close")
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	}
	writeJSON(writer, response.statusCode, response)
}
