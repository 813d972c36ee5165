package cli

import (
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"drainless/internal/pki"
)

func newPKICommand() *cobra.Command {
	return newGroupCommand("pki", "Create a certificate authority and node credentials", newPKIInitCommand(), newPKIIssueCommand())
}

func newPKIInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init", Short: "Create a cluster's certificate authority and grant key", Args: checkArguments}
	directory := bindRequiredFlag(command, "authority-directory", "directory to create")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := pki.CreateAuthority(*directory); errors.Is(err, fs.ErrExist) {
			return newUsageError(err)
		} else if err != nil {
			return err
		}
		return printResult(command, map[string]string{"authority_directory": *directory}, "Created a certificate authority in %s.", *directory)
	}
	return command
}

func newPKIIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue ROLE NAME", Short: "Write the credentials of a controller, host, store or operator", Args: checkArguments}
	authorityDirectory := bindRequiredFlag(command, "authority-directory", "directory that 'pki init' created")
	directory := bindRequiredFlag(command, "pki-directory", "directory for the credentials; earlier ones are replaced")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		identity := pki.Identity{Role: pki.Role(arguments[0]), Name: arguments[1]}
		if err := identity.Validate(); err != nil {
			return newUsageError(err)
		}
		if err := pki.Issue(*authorityDirectory, *directory, identity.Role, identity.Name); err != nil {
			return err
		}
		return printResult(command, map[string]string{"role": string(identity.Role), "name": identity.Name, "pki_directory": *directory},
			"Wrote the credentials of %s to %s.", identity, *directory)
	}
	return command
}
