package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
)

const validityPollInterval = time.Second

// waitForValidity returns once the clock no longer precedes a certificate of pkiDirectory, or with the error of ctx.
func waitForValidity(ctx context.Context, pkiDirectory string, logger *slog.Logger) error {
	for isLogged := false; ; isLogged = true {
		startTime := time.Now()
		_, err := pki.Load(pkiDirectory)
		if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); !isInvalid || !startTime.Before(invalid.Cert.NotBefore) {
			return nil
		}
		if !isLogged {
			logger.Warn("waiting until this machine's clock reaches the start of the certificate's validity", "error", err)
		}
		if err := clock.Sleep(ctx, validityPollInterval); err != nil {
			return err
		}
	}
}
