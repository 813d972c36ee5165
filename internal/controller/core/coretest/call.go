package coretest

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/record"
)

// Call runs an API call as the leader and the client would: it polls only when
// notified, waits for the commit, and repeats the request in each new term and while it is unavailable.
func Call[Request, Response any](c *Cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request) (response Response, err error) {
	c.T.Helper()
	message := any(request).(proto.Message).ProtoReflect()
	if field := message.Descriptor().Fields().ByName("request_id"); field != nil && !message.Has(field) {
		message.Set(field, protoreflect.ValueOfUint64(c.World.Random.Uint64()))
	}
	var current *Term
	var query core.Query[Response]
	var isReady, isCommitted bool
	poll := func(*core.Core) {
		for _, topic := range query.Topics {
			current.notified[topic] = false
		}
		if err == nil {
			response, isReady, err = query.Poll()
		}
		if isReady = isReady || err != nil; isReady {
			current.pending = append(current.pending, func() { isCommitted = true })
			c.World.Schedule(commitLatency, current.commitNext)
		}
	}
	c.WaitUntil(fmt.Sprintf("%T is answered", request), func() bool {
		switch {
		case isCommitted:
		case current != c.Term && c.IsWarm():
			current, isReady = c.Term, false
			current.Apply(func(running *core.Core) { query, err = start(running, request) })
			if status.Code(err) == codes.Unavailable {
				current = nil
				break
			}
			current.Apply(poll)
		case current == c.Term && !isReady && slices.ContainsFunc(query.Topics, func(topic core.Topic) bool { return current.notified[topic] }):
			current.Apply(poll)
		}
		return isCommitted
	})
	if err == nil && query.AddArchived != nil {
		return query.AddArchived(response, c.ReadArchive)
	}
	return response, err
}

// IsWarm reports whether the leader's warmup has ended.
func (c *Cluster) IsWarm() bool {
	query, _ := c.Term.Core.WaitForWarmup()
	_, isWarm, _ := query.Poll()
	return isWarm
}

// MustCall is call for a request that must succeed.
func MustCall[Request, Response any](c *Cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request) Response {
	c.T.Helper()
	response, err := Call(c, start, request)
	require.NoError(c.T, err)
	return response
}

// RequireRefusal runs a call that must fail with code and with text in its message.
func RequireRefusal[Request, Response any](c *Cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request, code codes.Code, text string) {
	c.T.Helper()
	_, err := Call(c, start, request)
	require.ErrorContains(c.T, err, text)
	require.Equal(c.T, code, status.Code(err), err)
}

// AsQuery adapts a call whose result is immediate.
func AsQuery[Request, Response any](run func(*core.Core, Request) (Response, error)) func(*core.Core, Request) (core.Query[Response], error) {
	return func(c *core.Core, request Request) (core.Query[Response], error) {
		response, err := run(c, request)
		return apicall.NewReadyQuery(response), err
	}
}

// Read returns the leader's current view, with no delay unless there is no leader.
func Read[Request, Response any](c *Cluster, run func(*core.Core, Request) (Response, error), request Request) Response {
	c.T.Helper()
	for c.Term == nil {
		c.Sleep(NetworkLatency)
	}
	response, err := run(c.Term.Core, request)
	require.NoError(c.T, err)
	return response
}

// ReadHistory is read for a call that may need archives.
func ReadHistory[Request, Response any](c *Cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request) Response {
	c.T.Helper()
	query := Read(c, start, request)
	response, _, err := query.Poll()
	if err == nil && query.AddArchived != nil {
		response, err = query.AddArchived(response, c.ReadArchive)
	}
	require.NoError(c.T, err)
	return response
}

// ReadArchive also sees uncommitted writes, since ReadHistory does not wait for them.
func (c *Cluster) ReadArchive(archive *record.Archive) ([]*apiv1.Migration, error) {
	c.ArchiveReadCount++
	value, isWritten := c.Term.WrittenValues[archive.GetContentKey()]
	if !isWritten {
		value = c.Etcd[archive.GetContentKey()]
	}
	if value == nil {
		return nil, nil
	}
	return archive.DecodeContent(value)
}
