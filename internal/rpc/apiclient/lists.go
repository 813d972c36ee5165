package apiclient

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "drainless/api/v1"
)

// ListAllDisks returns every page of ListDisks. request may be nil, here and below.
func (c *Client) ListAllDisks(ctx context.Context, request *apiv1.ListDisksRequest) ([]*apiv1.Disk, error) {
	return collectPages(ctx, c.ListDisks, request, (*apiv1.ListDisksResponse).GetDisks)
}

// ListAllOrphanDisks returns every page of ListOrphanDisks.
func (c *Client) ListAllOrphanDisks(ctx context.Context, request *apiv1.ListOrphanDisksRequest) ([]*apiv1.OrphanDisk, error) {
	return collectPages(ctx, c.ListOrphanDisks, request, (*apiv1.ListOrphanDisksResponse).GetDisks)
}

// ListAllSnapshots returns every page of ListSnapshots.
func (c *Client) ListAllSnapshots(ctx context.Context, request *apiv1.ListSnapshotsRequest) ([]*apiv1.Snapshot, error) {
	return collectPages(ctx, c.ListSnapshots, request, (*apiv1.ListSnapshotsResponse).GetSnapshots)
}

// ListAllVms returns every page of ListVms.
func (c *Client) ListAllVms(ctx context.Context, request *apiv1.ListVmsRequest) ([]*apiv1.Vm, error) {
	return collectPages(ctx, c.ListVms, request, (*apiv1.ListVmsResponse).GetVms)
}

// ListAllHosts returns every page of ListHosts.
func (c *Client) ListAllHosts(ctx context.Context, request *apiv1.ListHostsRequest) ([]*apiv1.Host, error) {
	return collectPages(ctx, c.ListHosts, request, (*apiv1.ListHostsResponse).GetHosts)
}

// ListAllMigrations returns every page of ListMigrations.
func (c *Client) ListAllMigrations(ctx context.Context, request *apiv1.ListMigrationsRequest) ([]*apiv1.Migration, error) {
	return collectPages(ctx, c.ListMigrations, request, (*apiv1.ListMigrationsResponse).GetMigrations)
}

// ListAllWaveHosts returns every page of ListWaveHosts.
func (c *Client) ListAllWaveHosts(ctx context.Context, request *apiv1.ListWaveHostsRequest) ([]*apiv1.WaveHost, error) {
	return collectPages(ctx, c.ListWaveHosts, request, (*apiv1.ListWaveHostsResponse).GetHosts)
}

// ListAllStores returns every page of ListStores.
func (c *Client) ListAllStores(ctx context.Context, request *apiv1.ListStoresRequest) ([]*apiv1.Store, error) {
	return collectPages(ctx, c.ListStores, request, (*apiv1.ListStoresResponse).GetStores)
}

// IsFinal reports whether a migration in state can no longer change.
func IsFinal(state apiv1.MigrationState) bool {
	return state >= apiv1.MigrationState_MIGRATION_STATE_COMPLETED
}

type pagedRequest interface {
	proto.Message
	GetPage() *apiv1.Page
}

func collectPages[Request pagedRequest, Response interface{ GetNextPageToken() string }, Item any](
	ctx context.Context,
	list func(context.Context, Request, ...grpc.CallOption) (Response, error),
	filter Request,
	getItems func(Response) []Item,
) ([]Item, error) {
	message := filter.ProtoReflect().New()
	request := message.Interface().(Request)
	proto.Merge(request, filter)
	page := &apiv1.Page{Size: filter.GetPage().GetSize(), Token: filter.GetPage().GetToken()}
	message.Set(message.Descriptor().Fields().ByName("page"), protoreflect.ValueOfMessage(page.ProtoReflect()))
	var items []Item
	for {
		response, err := list(ctx, request)
		if err != nil {
			return nil, err
		}
		items = append(items, getItems(response)...)
		if page.Token = response.GetNextPageToken(); page.Token == "" {
			return items, nil
		}
	}
}
