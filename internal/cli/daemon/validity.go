package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"io/fs"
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

// waitForFiles repeats load while it lacks a file, whose file system may be mounted later. It returns only the error of ctx.
func waitForFiles(ctx context.Context, load func() error) error {
	for loggedText := ""; ; {
		err := load()
		if !errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err.Error() != loggedText {
			loggedText = err.Error()
			slog.Warn("waiting until a path of the settings exists", "error", err)
		}
		if err := clock.Sleep(ctx, validityPollInterval); err != nil {
			return err
		}
	}
}
