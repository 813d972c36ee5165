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
	isForced := command.Flags().Bool("force", false, "succeed also if the cluster knows no such node or certificate")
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
			return fmt.Errorf("no matching certificate has connected since the leading controller started, so this may have revoked nothing. "+
				"Check the role, name and serial number against the certificate or the audit log, and add --force if they are right. The revocation is in force for %s", scope)
		}
		return PrintResult(command, map[string]string{"role": request.Role, "name": request.Name, "serial_number": *serialNumber},
			"Revoked %s. Each connected node enforces this within seconds.", scope)
	})
}
