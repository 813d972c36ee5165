package cli

import (
	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newPKIRevokeCommand() *cobra.Command {
	command, setRun := newOperatorCommand("revoke ROLE NAME", "Make every node refuse the certificates that a host, store, operator or viewer has had until now")
	serialNumber := command.Flags().String("serial", "", "revoke only the certificate with this hexadecimal serial number, as in the audit log")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		identity, err := parseIdentity(arguments)
		if err != nil {
			return err
		}
		if command.Flags().Changed("serial") && *serialNumber == "" {
			return FormatUsageError("--serial is empty")
		}
		request := &apiv1.RevokeCertificatesRequest{Role: string(identity.Role), Name: identity.Name, SerialNumber: *serialNumber}
		if _, err := client.RevokeCertificates(command.Context(), request); err != nil {
			return err
		}
		subject := "every certificate so far"
		if *serialNumber != "" {
			subject = "certificate " + *serialNumber
		}
		return PrintResult(command, map[string]string{"role": request.Role, "name": request.Name, "serial_number": *serialNumber},
			"Revoked %s of %s. Each connected node refuses it within seconds.", subject, identity)
	})
}
