package cli

import (
	"context"

	"github.com/spf13/cobra"

	"drainless/internal/controller"
	"drainless/internal/pki"
)

func newControllerCommand() *cobra.Command {
	var config controller.Config
	run := newDaemonCommand(pki.RoleController, "Run a controller", config.BindFlags, func(ctx context.Context, given daemonDependencies) error {
		config.Transport, config.Credentials, config.Injector, config.Logger = given.transport, given.credentials, given.injector, given.logger
		return controller.Run(ctx, config)
	})
	return newGroupCommand("controller", "Run a controller", run)
}
