package libvirt

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckURIAdmitsOnlyAHost(t *testing.T) {
	for _, uri := range []string{"", "qemu+tls://host-1.example.org/system", "qemu+tcp://[2001:db8::1]:16509/system", "qemu+ssh://root@host-1/system"} {
		require.NoError(t, CheckURI(uri))
	}
	for _, uri := range []string{"host-1", "qemu:///system", "qemu+ssh://host-1/system?command=true", "qemu+ssh://-v/system", "qemu+ext://host-1/system"} {
		require.Error(t, CheckURI(uri), uri)
	}
}

func TestOnlyARefusalForThePreviousMigrationIsRepeatedWithinItsAttempt(t *testing.T) {
	busyErr := errors.New("Requested operation is not valid: domain 'database' is already active")
	for name, test := range map[string]struct {
		firstErr                            error
		isMigrating, mayHaveJob, isRepeated bool
	}{
		"the domain is busy":       {firstErr: busyErr, isMigrating: true, isRepeated: true},
		"another error":            {firstErr: errors.New("connection refused"), isMigrating: true},
		"the attempt has ended":    {firstErr: busyErr},
		"another job has taken it": {firstErr: busyErr, isMigrating: true, mayHaveJob: true},
	} {
		i, nextErr := &instance{driver: New(Config{}), isMigrating: test.isMigrating, mayHaveJob: test.mayHaveJob}, test.firstErr
		err := i.repeatWhileDomainIsBusy(t.Context(), func() (err error) {
			err, nextErr = nextErr, nil
			return err
		})
		require.Equal(t, test.isRepeated, err == nil, name)
	}
}
