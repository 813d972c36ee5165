package leader

import (
	"context"
	"math"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	apiv1 "drainless/api/v1"
)

// RefuseUnknownFields is an interceptor of the operator API. An unknown field is an
// option that this release would ignore, or store without any bound on its size. It also
// refuses a number that JSON cannot express.
func RefuseUnknownFields(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if !strings.HasPrefix(info.FullMethod, "/"+apiv1.OperatorService_ServiceDesc.ServiceName+"/") {
		return handle(ctx, request)
	}
	err := protorange.Range(request.(proto.Message).ProtoReflect(), func(values protopath.Values) error {
		if values.Index(-1).Step.Kind() == protopath.UnknownAccessStep {
			return status.Errorf(codes.InvalidArgument, "%s has a field that this controller's release lacks; upgrade the controllers first", values.Path[:len(values.Path)-1])
		}
		if number, isDouble := values.Index(-1).Value.Interface().(float64); isDouble && (math.IsNaN(number) || math.IsInf(number, 0)) {
			return status.Errorf(codes.InvalidArgument, "%s is %v, expected a finite number", values.Path, number)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return handle(ctx, request)
}
