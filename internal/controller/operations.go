package controller

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcdstore"
	"drainless/internal/controller/metrics"
	"drainless/internal/pki"
	"drainless/internal/transport"
)

// Validate returns the error that Run would return for an invalid setting.
func (c Config) Validate() error {
	if err := c.applyDefaults(); err != nil {
		return err
	}
	if _, err := c.Credentials.GrantSigner(); err != nil {
		return err
	}
	if c.RestorePath != "" {
		if _, err := etcdstore.VerifyBackup(c.RestorePath); err != nil {
			return fmt.Errorf("--restore-from %s: %w", c.RestorePath, err)
		}
	}
	return etcdstore.ValidateCluster(c.EtcdCluster, c.Credentials.Identity().Name)
}

func (d *daemon) restoreBackup(ctx context.Context, client *clientv3.Client) error {
	if d.config.RestorePath == "" {
		return nil
	}
	if err := etcdstore.RestoreBackup(ctx, client, d.config.RestorePath); err != nil {
		return fmt.Errorf("--restore-from %s: %w", d.config.RestorePath, err)
	}
	d.config.Logger.Info("etcd is restored from the backup", "path", d.config.RestorePath)
	return nil
}

func (d *daemon) registerTelemetry() {
	d.config.Telemetry.Register(metrics.NewCollector(d.service.Current.Load))
	d.config.Telemetry.SetReadinessCheck(func() error {
		if _, isLive, _ := d.service.Election.GetLeader(); !isLive {
			return errors.New("this controller knows no live leader")
		}
		return nil
	})
}

type backupService struct {
	apiv1.UnimplementedBackupServiceServer
	client *clientv3.Client
}

// ExportRecords implements apiv1.BackupServiceServer.
func (s backupService) ExportRecords(ctx context.Context, request *apiv1.ExportRecordsRequest) (*apiv1.RecordPage, error) {
	if _, err := transport.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	return etcdstore.ExportRecords(ctx, s.client, request)
}
