package api

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	codeMalformed     = apiv1.RefusalCode_REFUSAL_CODE_MALFORMED
	codeTooLarge      = apiv1.RefusalCode_REFUSAL_CODE_TOO_LARGE
	codeWrongChain    = apiv1.RefusalCode_REFUSAL_CODE_WRONG_CHAIN
	codeBadSignature  = apiv1.RefusalCode_REFUSAL_CODE_BAD_SIGNATURE
	codeNotAuthorized = apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED
	codeExpired       = apiv1.RefusalCode_REFUSAL_CODE_EXPIRED
	codeOverloaded    = apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED
	codeNotReady      = apiv1.RefusalCode_REFUSAL_CODE_NOT_READY
	codeBehind        = apiv1.RefusalCode_REFUSAL_CODE_BEHIND
	codePruned        = apiv1.RefusalCode_REFUSAL_CODE_PRUNED
	codeInternal      = apiv1.RefusalCode_REFUSAL_CODE_INTERNAL
)

var refusalKinds = map[apiv1.RefusalCode]struct {
	rpcCode     connect.Code
	isRetryable bool
	advice      string
}{
	codeMalformed: {connect.CodeInvalidArgument, false, "do not retry it unchanged"},
	codeTooLarge:  {connect.CodeInvalidArgument, false, "do not retry it unchanged"},
	codeWrongChain: {
		connect.CodeInvalidArgument,
		false,
		"do not retry it here; check the genesis file and the endpoint",
	},
	codeBadSignature:  {connect.CodeInvalidArgument, false, "do not retry it unchanged"},
	codeNotAuthorized: {connect.CodePermissionDenied, false, "do not retry it unchanged"},
	codeExpired:       {connect.CodeFailedPrecondition, false, "retry the same operations under a later deadline"},
	codeOverloaded:    {connect.CodeResourceExhausted, true, "retry with backoff"},
	codeNotReady:      {connect.CodeUnavailable, true, "retry on another validator or later"},
	codeBehind:        {connect.CodeUnavailable, true, "retry on another validator or later"},
	codePruned:        {connect.CodeOutOfRange, false, "do not retry it here; ask a validator that keeps more history"},
	codeInternal:      {connect.CodeInternal, true, "retry on another validator"},
}

func newRefusal(code apiv1.RefusalCode, format string, arguments ...any) *apiv1.Refusal {
	kind := refusalKinds[code]
	return &apiv1.Refusal{
		Code:      code,
		Message:   fmt.Sprintf(format, arguments...) + "; " + kind.advice,
		Retryable: kind.isRetryable,
	}
}

// convertRefusal returns the RPC error that carries refusal as its detail.
func convertRefusal(refusal *apiv1.Refusal) error {
	err := connect.NewError(refusalKinds[refusal.Code].rpcCode, errors.New(refusal.Message))
	if detail, detailErr := connect.NewErrorDetail(refusal); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}

func newRefusalError(code apiv1.RefusalCode, format string, arguments ...any) error {
	return convertRefusal(newRefusal(code, format, arguments...))
}

func newStoppingError() error { return newRefusalError(codeNotReady, "validator is stopping") }

// reportInternalError logs err, which may name local paths, and returns a refusal without it.
func (s *Server) reportInternalError(action string, err error) *apiv1.Refusal {
	s.errorLogLimit.Do(func() { s.config.Logger.Error("API request failed", "action", action, "error", err) })
	return newRefusal(codeInternal, "validator could not %s", action)
}
