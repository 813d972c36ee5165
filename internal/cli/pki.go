package cli

import (
	"errors"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"drainless/internal/rpc/pki"
)

func newPKICommand() *cobra.Command {
	return NewGroupCommand("pki", "Create a certificate authority, and issue and revoke credentials",
		newPKIInitCommand(), newPKIIssueCommand(), newPKIRequestCommand(), newPKIRevokeCommand(), newPKIShowCommand())
}

func newPKIInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init", Short: "Create a cluster's certificate authority and grant key", Args: CheckArguments}
	directory := bindRequiredFlag(command, "authority-directory", "directory to create")
	certificatePath := command.Flags().String("ca-certificate", "", "PEM certificate of your own CA (default: create a CA)")
	keyPath := command.Flags().String("ca-key", "", "unencrypted PEM key of --ca-certificate")
	command.MarkFlagsRequiredTogether("ca-certificate", "ca-key")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("ca-certificate") {
			if err := pki.ImportAuthority(*directory, *certificatePath, *keyPath); err != nil {
				return NewUsageError(err)
			}
		} else if err := pki.CreateAuthority(*directory); errors.Is(err, fs.ErrExist) {
			return NewUsageError(err)
		} else if err != nil {
			return err
		}
		return PrintResult(command, map[string]string{"authority_directory": *directory}, "Created a certificate authority in %s.", *directory)
	}
	return command
}

// parseIdentity reads the arguments ROLE NAME.
func parseIdentity(arguments []string) (pki.Identity, error) {
	identity := pki.Identity{Role: pki.Role(arguments[0]), Name: arguments[1]}
	if err := identity.Validate(); err != nil {
		return identity, NewUsageError(err)
	}
	return identity, nil
}

func newPKIIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue ROLE NAME", Short: "Write the credentials of a controller, host, store, operator or viewer", Args: CheckArguments}
	authorityDirectory := bindRequiredFlag(command, "authority-directory", "directory that 'pki init' created")
	directory := bindRequiredFlag(command, "pki-directory", "directory for the credentials; earlier ones are replaced")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		identity, err := parseIdentity(arguments)
		if err != nil {
			return err
		}
		if err := pki.Issue(*authorityDirectory, *directory, identity.Role, identity.Name); err != nil {
			return err
		}
		return PrintResult(command, map[string]string{"role": string(identity.Role), "name": identity.Name, "pki_directory": *directory},
			"Wrote the credentials of %s to %s.", identity, *directory)
	}
	return command
}

func newPKIRequestCommand() *cobra.Command {
	command := &cobra.Command{Use: "request ROLE NAME", Short: "Write a node's keys and a signing request for an external CA", Args: CheckArguments}
	authorityDirectory := bindRequiredFlag(command, "authority-directory", "directory that 'pki init' created, for its grant key")
	directory := bindRequiredFlag(command, "pki-directory", "directory for the credentials; an existing node.key is kept")
	replacesKey := command.Flags().Bool("new-key", false, "replace an existing node.key, as you must if it may be stolen")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		identity, err := parseIdentity(arguments)
		if err != nil {
			return err
		}
		path, err := pki.WriteRequest(*authorityDirectory, *directory, identity, *replacesKey)
		if err != nil {
			return err
		}
		return PrintResult(command, map[string]string{"role": string(identity.Role), "name": identity.Name, "request_path": path},
			"Wrote %s. Have it signed for server and client authentication, and add node.crt and ca.crt beside it.", path)
	}
	return command
}

func newPKIShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Verify a node's credentials, and print their identity and expiry", Args: CheckArguments}
	directory := bindRequiredFlag(command, "pki-directory", "directory of the credentials")
	command.RunE = func(command *cobra.Command, _ []string) error {
		credentials, err := pki.Load(*directory)
		if err == nil && credentials.Identity().Role == pki.RoleController {
			_, err = credentials.GrantSigner()
		}
		if err != nil {
			return err
		}
		identity, expiry := credentials.Identity(), credentials.GetExpiryTime().UTC().Format(time.RFC3339)
		return PrintResult(command, map[string]string{"role": string(identity.Role), "name": identity.Name, "expiry_time": expiry},
			"The credentials of %s are valid until %s.", identity, expiry)
	}
	return command
}
