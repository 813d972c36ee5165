package daemon

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"drainless/internal/cli"
	"drainless/internal/platform/settings"
	"drainless/internal/rpc/pki"
)

// addressFlags are the flags of daemons whose values are HOST:PORT.
var addressFlags = []string{"listen", "advertise", "controllers", "etcd-peer-listen", "metrics-listen", "fault-listen"}

// getSettingsPath takes the value of --config, and returns "" if the daemon has no settings file.
func getSettingsPath(configPath string) string {
	return cmp.Or(configPath, os.Getenv(settings.FileVariable))
}

// applySettings completes a daemon's flags from the environment and the file at configPath.
func applySettings(flags *pflag.FlagSet, role pki.Role, configPath string) error {
	// A copied file or an inherited variable must not open a daemon to faults.
	settings.RestrictToCommandLine(flags, "fault-listen", "fault-settings", "volatile-writes", "config", "dry-run", "check-restart", "help")
	if err := settings.ApplyEnvironment(flags, string(role), os.Environ()); err != nil {
		return err
	}
	if configPath = getSettingsPath(configPath); configPath != "" {
		if err := settings.ApplyFile(flags, string(role), configPath); err != nil {
			return err
		}
	}
	for _, name := range addressFlags {
		if flag := flags.Lookup(name); flag != nil {
			if err := checkAddressFlag(flag); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkAddressFlag(flag *pflag.Flag) error {
	var addresses []string
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		if addresses = list.GetSlice(); len(addresses) == 0 {
			return fmt.Errorf("--%s is empty", flag.Name)
		}
	} else if address := flag.Value.String(); address != "" {
		addresses = []string{address}
	}
	for _, address := range addresses {
		_, port, err := net.SplitHostPort(address)
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		if err != nil {
			return fmt.Errorf("--%s has %.100q, expected HOST:PORT", flag.Name, address)
		}
	}
	return nil
}

// printSettings writes the node's name and the value of each flag.
func printSettings(command *cobra.Command, identity pki.Identity) error {
	values, rows := map[string]string{}, [][]string{{"SETTING", "VALUE"}}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "help" && flag.Name != "dry-run" && flag.Name != "check-restart" && flag.Name != "config" {
			values[flag.Name] = flag.Value.String()
			rows = append(rows, []string{flag.Name, cmp.Or(cli.EscapeText(flag.Value.String()), "-")})
		}
	})
	if cli.IsJSONOutput(command) {
		return cli.PrintJSON(command, map[string]any{"name": identity.Name, "settings": values})
	}
	return cli.PrintTables(command, rows, [][]string{{fmt.Sprintf("The settings of %s are valid.", identity)}})
}
