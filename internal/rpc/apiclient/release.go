package apiclient

import (
	"context"
	"embed"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	apiv1 "drainless/api/v1"
)

// A leader of these releases ignores the fields of a request that it does not know, so the
// client refuses such a request in its place. Later releases refuse it themselves.
const firstRelease, secondRelease = "58714f6", "1396873"

// Each line of a file has a message of that release's requests, and then its fields.
//
//go:embed releases
var releaseFiles embed.FS

// ignorableFields change nothing that a caller has asked for.
var ignorableFields = []string{"ControlGuestRequest.request_id", "ReleaseDiskRequest.grant_number"}

var getKnownFields = sync.OnceValue(func() map[string]map[string][]string {
	fieldsByRelease := map[string]map[string][]string{}
	for _, release := range []string{firstRelease, secondRelease} {
		contents, _ := releaseFiles.ReadFile("releases/" + release + ".txt")
		fieldsByRelease[release] = map[string][]string{}
		for line := range strings.Lines(string(contents)) {
			words := strings.Fields(line)
			fieldsByRelease[release][words[0]] = words[1:]
		}
	}
	return fieldsByRelease
})

// findIgnoredPart returns what a leader of release would ignore in request, or "".
func findIgnoredPart(release string, request proto.Message) (part string) {
	if _, isWave := request.(*apiv1.StartWaveRequest); isWave && release == firstRelease {
		return "the stages of a wave, and the reboots that its hooks order"
	}
	_ = protorange.Range(request.ProtoReflect(), func(values protopath.Values) error {
		if field := values.Index(-1).Step.FieldDescriptor(); field != nil {
			message := string(field.ContainingMessage().Name())
			// A release without the message has no such call either, and says so.
			knownFields, isKnown := getKnownFields()[release][message]
			if name := message + "." + string(field.Name()); isKnown && !slices.Contains(knownFields, string(field.Name())) && !slices.Contains(ignorableFields, name) {
				part = name
				return protorange.Terminate
			}
		}
		return nil
	})
	return part
}

// checkRequest fails if the leader would ignore a part of request.
func (l *leader) checkRequest(ctx context.Context, request proto.Message) error {
	if findIgnoredPart(firstRelease, request) == "" && findIgnoredPart(secondRelease, request) == "" {
		return nil
	}
	cluster := l.status.Load()
	if cluster == nil {
		var err error
		if cluster, err = apiv1.NewOperatorServiceClient(l.connection).GetClusterStatus(ctx, &apiv1.GetClusterStatusRequest{}); err != nil {
			return err
		}
		l.status.Store(cluster)
	}
	release := secondRelease
	if len(cluster.Features) == 0 {
		release = firstRelease
	}
	if part := findIgnoredPart(release, request); part != "" && !cluster.RefusesUnknownFields {
		return status.Errorf(codes.FailedPrecondition, "the leader %s has release %s, which would ignore %s; upgrade the controllers first", cluster.Leader, release, part)
	}
	return nil
}
