package controller

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/etcd"
	"drainless/internal/platform/settings"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// Defaults of the settings. A zero setting in Config selects its default.
const (
	DefaultListen           = "127.0.0.1:7400"
	DefaultEtcdPeerListen   = "127.0.0.1:7401"
	DefaultRuntimeDirectory = "/run/drainless-controller"
	DefaultStoreDeadAfter   = 5 * time.Minute
	DefaultMigrationHistory = 100_000
	DefaultMaxRebuilds      = 16
	DefaultMaxMigrations    = 5000
	DefaultAttemptTimeout   = time.Hour
	DefaultEtcdQuotaBytes   = 16 << 30
)

// Config is the configuration of one controller process.
type Config struct {
	Transport   *transport.Transport
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// Telemetry may be nil.
	Telemetry *telemetry.Endpoint
	// FlushLog, unless nil, returns once Logger has written its lines.
	FlushLog func()

	// Listen serves operators, hosts, store nodes and the other controllers.
	Listen string
	// Advertise is the address at which others reach Listen.
	Advertise string
	MachineID origin.MachineID
	// DataDirectory holds the embedded etcd member.
	DataDirectory string
	// RuntimeDirectory holds what a rollback of DataDirectory must not bring back.
	RuntimeDirectory string
	// EtcdPeerListen serves the other embedded etcd members.
	EtcdPeerListen string
	// EtcdCluster lists every embedded member as NAME=HOST:PORT, where NAME is
	// the controller's name. Empty means that this controller is the only one.
	EtcdCluster []string
	// EtcdQuotaBytes bounds the embedded member's database.
	EtcdQuotaBytes uint64
	// AcceptsOldRecords lets the embedded member vote although etcd has no leader and another member is absent.
	AcceptsOldRecords bool
	// EtcdEndpoints selects an external etcd instead of the embedded one.
	EtcdEndpoints []string
	// RestorePath names a backup with which to fill an empty etcd.
	RestorePath string
	// StoreDeadAfter is how long a store node may be disconnected before its
	// replicas are replaced.
	StoreDeadAfter time.Duration
	// MaxRebuilds bounds the replicas that the controller moves to one store node at once.
	MaxRebuilds int
	// MinRebalance is the data that a store node must lack before it takes replicas from fuller ones.
	MinRebalance settings.ByteCount
	// MigrationHistory is the number of finished attempts that are kept.
	MigrationHistory int
	// MaxMigrations bounds the open attempts of all drains and waves together.
	MaxMigrations int
	// AttemptTimeout cancels an attempt that has not reached its pause after this long.
	AttemptTimeout time.Duration
}

// BindFlags declares the flags of the settings, with their defaults.
func (c *Config) BindFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Listen, "listen", DefaultListen, "address for operators, hosts, store nodes and other controllers")
	flags.StringVar(&c.Advertise, "advertise", "", "address at which others reach --listen (default: the same)")
	c.MachineID.BindFlag(flags)
	flags.StringVar(&c.DataDirectory, "data-directory", "", "directory of the embedded etcd member")
	flags.StringVar(&c.RuntimeDirectory, "runtime-directory", DefaultRuntimeDirectory, "directory for the proof of an orderly stop, on tmpfs")
	flags.StringVar(&c.EtcdPeerListen, "etcd-peer-listen", DefaultEtcdPeerListen, "address for the other members of --etcd-cluster")
	flags.StringSliceVar(&c.EtcdCluster, "etcd-cluster", nil, "all embedded etcd members, as NAME=HOST:PORT,... (default: only this controller)")
	c.EtcdQuotaBytes = DefaultEtcdQuotaBytes
	flags.Var((*settings.ByteCount)(&c.EtcdQuotaBytes), "etcd-quota", "size of the embedded etcd's database at which it refuses writes")
	flags.BoolVar(&c.AcceptsOldRecords, "accept-old-records", false, "for one start: vote without the absent controllers, and give up any records that only they have")
	flags.StringSliceVar(&c.EtcdEndpoints, "etcd-endpoints", nil, "HOST:PORT,... of an external etcd, instead of the embedded one")
	flags.StringVar(&c.RestorePath, "restore-from", "", "fill an empty etcd from this file of 'controller backup'; give every controller the same one")
	flags.DurationVar(&c.StoreDeadAfter, "store-dead-after", DefaultStoreDeadAfter, "replace the replicas of a store node that is disconnected for this long")
	c.MinRebalance = segments.DefaultMinRebalanceBytes
	flags.Var(&c.MinRebalance, "min-rebalance", "data that a store node must lack of its share before it takes replicas from fuller ones")
	flags.IntVar(&c.MaxRebuilds, "max-rebuilds", DefaultMaxRebuilds, "replicas that move to one store node at once")
	flags.IntVar(&c.MigrationHistory, "migration-history", DefaultMigrationHistory, "finished migration attempts to keep")
	flags.IntVar(&c.MaxMigrations, "max-migrations", DefaultMaxMigrations, "attempts open at once over all drains and waves")
	flags.DurationVar(&c.AttemptTimeout, "attempt-timeout", DefaultAttemptTimeout, "cancel an attempt that has not reached its pause after this long, unless its pre-copy advances")
}

// applyDefaults fills the zero settings and validates the result.
func (c *Config) applyDefaults() error {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Listen = cmp.Or(c.Listen, DefaultListen)
	c.EtcdPeerListen = cmp.Or(c.EtcdPeerListen, DefaultEtcdPeerListen)
	c.RuntimeDirectory = cmp.Or(c.RuntimeDirectory, DefaultRuntimeDirectory)
	c.EtcdQuotaBytes = cmp.Or(c.EtcdQuotaBytes, DefaultEtcdQuotaBytes)
	c.StoreDeadAfter = cmp.Or(c.StoreDeadAfter, DefaultStoreDeadAfter)
	c.MaxRebuilds = cmp.Or(c.MaxRebuilds, DefaultMaxRebuilds)
	c.MigrationHistory = cmp.Or(c.MigrationHistory, DefaultMigrationHistory)
	c.MaxMigrations = cmp.Or(c.MaxMigrations, DefaultMaxMigrations)
	c.AttemptTimeout = cmp.Or(c.AttemptTimeout, DefaultAttemptTimeout)
	if err := settings.CheckAdvertiseAddress(c.Listen, c.Advertise); err != nil {
		return err
	}
	switch isExternal := len(c.EtcdEndpoints) > 0; {
	case isExternal && len(c.EtcdCluster) > 0:
		return errors.New("--etcd-endpoints and --etcd-cluster exclude each other")
	case !isExternal && c.DataDirectory == "":
		return errors.New("--data-directory is required unless --etcd-endpoints is set")
	case c.StoreDeadAfter < 0:
		return fmt.Errorf("--store-dead-after is %s, expected a positive duration", c.StoreDeadAfter)
	case c.MaxRebuilds < 0:
		return fmt.Errorf("--max-rebuilds is %d, expected a positive number", c.MaxRebuilds)
	case c.MaxMigrations < 0:
		return fmt.Errorf("--max-migrations is %d, expected a positive number", c.MaxMigrations)
	case c.AttemptTimeout < 0:
		return fmt.Errorf("--attempt-timeout is %s, expected a positive duration", c.AttemptTimeout)
	case c.MigrationHistory < 0:
		return fmt.Errorf("--migration-history is %d, expected a positive number", c.MigrationHistory)
	}
	return nil
}

// Validate returns the error that Run would return for an invalid setting.
func (c Config) Validate() error {
	if err := c.applyDefaults(); err != nil {
		return err
	}
	if _, err := c.Credentials.GrantSigner(); err != nil {
		return err
	}
	if c.RestorePath != "" {
		if _, err := etcd.VerifyBackup(c.RestorePath); err != nil {
			return fmt.Errorf("--restore-from %s: %w", c.RestorePath, err)
		}
	}
	return etcd.ValidateCluster(c.EtcdCluster, c.Credentials.Identity().Name)
}
