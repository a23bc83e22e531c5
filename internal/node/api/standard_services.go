package api

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// buildHandler serves the API with gRPC's health and reflection services, which load balancers and tools expect.
func (s *Server) buildHandler() http.Handler {
	options, mux := ListHandlerOptions(), http.NewServeMux()
	reflector := grpcreflect.NewStaticReflector(apiv1.SettlementServiceName, grpchealth.HealthV1ServiceName)
	mux.Handle(apiv1.NewSettlementServiceHandler(s, connect.WithHandlerOptions(options...),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.ForwardedReads.interceptCall))))
	mux.Handle(grpchealth.NewHandler(healthChecker{s}, options...))
	mux.Handle(grpcreflect.NewHandlerV1(reflector, options...))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options...))
	return mux
}

// healthChecker reports the validator's readiness.
type healthChecker struct {
	server *Server
}

func (h healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case request.Service != "" && request.Service != apiv1.SettlementServiceName:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %.64q is unknown", request.Service))
	case h.server.checkReady() != nil:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
