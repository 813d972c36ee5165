package segments

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
)

// Service is the part of the operator API that concerns store nodes.
type Service struct {
	manager  *Manager
	requests *apicall.Requests
	onAdd    func(*Store)
}

// NewService returns the calls that change m. onAdd follows each `store add`.
func NewService(m *Manager, requests *apicall.Requests, onAdd func(*Store)) Service {
	return Service{manager: m, requests: requests, onAdd: onAdd}
}

// ListStores implements the operator API.
func (service Service) ListStores(request *apiv1.ListStoresRequest) (*apiv1.ListStoresResponse, error) {
	views, token, err := apicall.ListPage(service.manager.GetStores(), request.Page, request.NamePrefix, service.manager.BuildStoreView)
	return &apiv1.ListStoresResponse{Stores: views, NextPageToken: token}, err
}

// AddStore implements the operator API.
func (service Service) AddStore(request *apiv1.AddStoreRequest) (apicall.Query[*apiv1.Store], error) {
	return service.changeStore(request.RequestId, request.Name, func(s *Store) error {
		err := service.manager.SetRemoved(s, false)
		if err == nil {
			service.onAdd(s)
		}
		return err
	})
}

// RemoveStore implements the operator API.
func (service Service) RemoveStore(request *apiv1.RemoveStoreRequest) (apicall.Query[*apiv1.Store], error) {
	return service.changeStore(request.RequestId, request.Name, func(s *Store) error { return service.manager.SetRemoved(s, true) })
}

// ConfirmStoreEmpty implements the operator API.
func (service Service) ConfirmStoreEmpty(request *apiv1.ConfirmStoreEmptyRequest) (apicall.Query[*apiv1.Store], error) {
	return service.changeStore(request.RequestId, request.Name, service.manager.ConfirmEmpty)
}

// AbandonStore implements the operator API.
func (service Service) AbandonStore(request *apiv1.AbandonStoreRequest) (apicall.Query[*apiv1.Store], error) {
	return service.changeStore(request.RequestId, request.Name, service.manager.AbandonStore)
}

// ConfirmStoreDown implements the operator API.
func (service Service) ConfirmStoreDown(request *apiv1.ConfirmStoreDownRequest) (apicall.Query[*apiv1.Store], error) {
	return service.changeStore(request.RequestId, request.Name, service.manager.ConfirmDown)
}

// changeStore applies change, whose error means that the store is in the wrong state.
func (service Service) changeStore(requestID uint64, name string, change func(*Store) error) (query apicall.Query[*apiv1.Store], err error) {
	s, exists := service.manager.GetStores().Get(name)
	if !exists {
		return query, status.Errorf(codes.NotFound, "store %.100q does not exist; a store node joins when `drainless store run` first connects", name)
	}
	if _, err := service.requests.ApplyOnce(requestID, func() (uint64, error) { return 0, change(s) }); err != nil {
		return query, apicall.NewStateError("%v", err)
	}
	return apicall.NewImmediateQuery(func() *apiv1.Store { return service.manager.BuildStoreView(s) })
}

// ListOrphanDisks implements the operator API.
func (service Service) ListOrphanDisks(request *apiv1.ListOrphanDisksRequest) (*apiv1.ListOrphanDisksResponse, error) {
	views, token, err := apicall.ListPage(service.manager.ListOrphanDisks(), request.Page, "", func(view *apiv1.OrphanDisk) *apiv1.OrphanDisk { return view })
	return &apiv1.ListOrphanDisksResponse{Disks: views, NextPageToken: token}, err
}
