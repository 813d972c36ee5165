package controller

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

func (d *daemon) restoreBackup(ctx context.Context, client *clientv3.Client) error {
	if d.config.RestorePath == "" {
		return nil
	}
	if err := etcd.RestoreBackup(ctx, client, d.config.RestorePath); err != nil {
		return fmt.Errorf("--restore-from %s: %w", d.config.RestorePath, err)
	}
	d.config.Logger.Info("etcd is restored from the backup", "path", d.config.RestorePath)
	return nil
}

type backupService struct {
	apiv1.UnimplementedBackupServiceServer
	client  *clientv3.Client
	samples *etcd.KeySamples
	// checkRecords is leader.Service.WaitAndCheckRecords.
	checkRecords func(context.Context) error
}

// ExportRecords implements apiv1.BackupServiceServer.
func (s backupService) ExportRecords(ctx context.Context, request *apiv1.ExportRecordsRequest) (*apiv1.RecordPage, error) {
	if _, err := transport.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	page, err := etcd.ExportRecords(ctx, s.client, s.samples, request)
	if problem := s.checkRecords(ctx); err == nil && problem != nil {
		page.Problem = problem.Error()
	}
	return page, err
}
