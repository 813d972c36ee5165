package etcd

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// ReadAuditEntries returns the committed entries from firstSequence to before endSequence,
// newest first. Its error is a gRPC status.
func (e *Election) ReadAuditEntries(ctx context.Context, firstSequence, endSequence uint64) (entries []*apiv1.AuditEntry, err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	response, err := e.client.Get(ctx, keyPrefix+record.NewAuditKey(firstSequence).GetKey(), clientv3.WithRange(keyPrefix+record.NewAuditKey(endSequence).GetKey()))
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "read the audit log from etcd: %v", err)
	}
	for _, stored := range slices.Backward(response.Kvs) {
		value, err := record.Decode(string(stored.Key[len(keyPrefix):]), stored.Value)
		if err != nil {
			return nil, status.Error(codes.DataLoss, err.Error())
		}
		entries = append(entries, value.(*record.Audit).Entry)
	}
	return entries, nil
}
