package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newPKIRevokeCommand() *cobra.Command {
	command, setRun := newOperatorCommand("revoke ROLE NAME", "Make every node refuse the certificates that a host, store, operator or viewer has had until now")
	serialNumber := command.Flags().String("serial", "", "revoke only the certificate with this hexadecimal serial number, as in the audit log, whatever its role and name")
	isForced := command.Flags().Bool("force", false, "accept a host or store node that the cluster does not have, or a name or serial number that resembles another one")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		identity, err := parseIdentity(arguments)
		if err != nil {
			return err
		}
		if command.Flags().Changed("serial") && *serialNumber == "" {
			return FormatUsageError("--serial is empty")
		}
		request := &apiv1.RevokeCertificatesRequest{Role: string(identity.Role), Name: identity.Name, SerialNumber: *serialNumber, Force: *isForced}
		response, err := client.RevokeCertificates(command.Context(), request)
		if err != nil {
			return err
		}
		caseRule := "case-sensitive"
		if identity.Role.IsRevokedInAnyCase() {
			caseRule = "case-insensitive"
		}
		scope := fmt.Sprintf("any certificate so far with role %s and name %q (%s). Certificates with another role stay valid", identity.Role, identity.Name, caseRule)
		if *serialNumber != "" {
			scope = fmt.Sprintf("any host, store, operator or viewer certificate with serial number %s, whatever its name", *serialNumber)
		}
		if response.IsUnmatched {
			command.PrintErrln("No such certificate has connected since the leading controller started. If the role, name or serial number is wrong, this has revoked nothing.")
		}
		return PrintResult(command, map[string]any{"role": request.Role, "name": request.Name, "serial_number": *serialNumber, "is_unmatched": response.IsUnmatched},
			"Revoked %s. The cluster has no list of issued certificates, so check that the intended one is refused. Each connected node enforces this within seconds.", scope)
	})
}
