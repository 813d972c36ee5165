package server

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"drainless/internal/platform/settings"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
)

// Config has the dependencies and settings of a store node.
type Config struct {
	Transport   *transport.Transport
	Credentials *pki.Credentials
	// Logger and Telemetry may be nil.
	Logger    *slog.Logger
	Telemetry *telemetry.Endpoint
	Hooks     Hooks
	// OwnsProcess lets the node fit GOMAXPROCS to its load once it serves.
	OwnsProcess bool

	ListenAddress string
	// AdvertiseAddress defaults to the listening address.
	AdvertiseAddress    string
	ControllerAddresses []string
	DataDirectory       string
	FailureDomain       string
	MachineID           origin.MachineID
	// RepairRate and ScrubRate are per second. Zero lifts the limit on repair, and
	// disables the scrub.
	RepairRate, ScrubRate settings.ByteCount
	// ScrubInterval is the pause between two passes. Zero selects the default.
	ScrubInterval time.Duration
	// LogFileSize applies to a new data directory. Zero selects the default.
	LogFileSize settings.ByteCount
	// IndexCacheSize is engine.Options.IndexCacheBytes.
	IndexCacheSize settings.ByteCount
}

// BindFlags declares the command-line flags and sets their defaults.
func (c *Config) BindFlags(flags *pflag.FlagSet) {
	c.RepairRate, c.ScrubRate, c.IndexCacheSize = replica.DefaultRepairBytesPerSecond, 4<<20, engine.DefaultIndexCacheBytes
	flags.StringVar(&c.ListenAddress, "listen", "127.0.0.1:7410", "address for hosts and other store nodes")
	flags.StringVar(&c.AdvertiseAddress, "advertise", "", "address at which others reach this node (default: --listen)")
	flags.StringSliceVar(&c.ControllerAddresses, "controllers", []string{"127.0.0.1:7400"}, "controller addresses")
	flags.StringVar(&c.DataDirectory, "data-directory", "", "directory of the replicas (required)")
	flags.StringVar(&c.FailureDomain, "failure-domain", "", "rack or zone; a segment's replicas are in different ones (default: the node alone)")
	c.MachineID.BindFlag(flags)
	flags.Var(&c.RepairRate, "repair-rate", "bytes per second that the node may copy from its peers, 0 for no limit")
	flags.Var(&c.ScrubRate, "scrub-rate", "bytes per second of background verification, or more if a pass would take over 7 days; 0 to disable it")
	flags.DurationVar(&c.ScrubInterval, "scrub-interval", replica.DefaultScrubInterval, "pause between two passes of background verification")
	flags.Var(&c.LogFileSize, "log-file-size", "size of the log files of a new data directory (default: 8 to 256 MiB, by free space)")
	flags.Var(&c.IndexCacheSize, "index-cache-size", "memory for recent index entries and cached index pages")
}

// Validate returns the error that Run would return for an invalid setting.
func (c *Config) Validate() error {
	switch identity := c.Credentials.Identity(); {
	case identity.Role != pki.RoleStore:
		return fmt.Errorf("certificate of %q has role %q, expected %q", identity.Name, identity.Role, pki.RoleStore)
	case c.DataDirectory == "":
		return errors.New("--data-directory is required")
	case c.ScrubInterval < 0:
		return fmt.Errorf("--scrub-interval is %s, expected a positive duration", c.ScrubInterval)
	case len(c.ControllerAddresses) == 0:
		return errors.New("--controllers is empty")
	}
	if c.LogFileSize != 0 {
		if err := engine.ValidateFileBytes(int64(c.LogFileSize)); err != nil {
			return fmt.Errorf("--log-file-size: %w", err)
		}
	}
	return settings.CheckAdvertiseAddress(c.ListenAddress, c.AdvertiseAddress)
}
