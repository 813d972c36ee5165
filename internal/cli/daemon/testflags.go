package daemon

import (
	"errors"

	"github.com/spf13/pflag"

	"drainless/internal/rpc/pki"
)

// TestFlags are the settings that only the test build of a daemon implements.
type TestFlags struct {
	FaultAddress, FaultSettings string
	// Only a store node has these two.
	HistoryDirectory  string
	HasVolatileWrites bool
}

func (f *TestFlags) bind(flags *pflag.FlagSet, role pki.Role) {
	flags.StringVar(&f.FaultAddress, "fault-listen", "", "address at which operators may inject faults, for tests (default: none)")
	flags.StringVar(&f.FaultSettings, "fault-settings", "", "faults in force from the start, as JSON; needs --fault-listen")
	if role == pki.RoleStore {
		flags.StringVar(&f.HistoryDirectory, "history-directory", "", "record accepted and rejected epochs there, for drainless check")
		flags.BoolVar(&f.HasVolatileWrites, "volatile-writes", false, "keep unsynced writes in memory, so that SIGKILL acts as a power loss (needs --fault-listen)")
	}
}

func (f *TestFlags) validate() error {
	switch {
	case f.FaultAddress == "" && f.FaultSettings != "":
		return errors.New("--fault-settings needs --fault-listen")
	case f.FaultAddress == "" && f.HasVolatileWrites:
		return errors.New("--volatile-writes needs --fault-listen")
	}
	return nil
}
