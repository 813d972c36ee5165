package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/testing/plainqemu"
)

// Plain QEMU uses multifd over loopback TCP, with its own TLS. Its start is not measured.
const (
	systemPlainNew = "plain-new"
	// systemPlainPreallocated does not measure the allocation of the destination's memory either.
	systemPlainPreallocated = "plain-preallocated"
)

type object = map[string]any

type plainSystem struct {
	*options
	directory      string
	isPreallocated bool
	current        *plainqemu.Process
}

func startPlain(ctx context.Context, o *options, directory string, isPreallocated bool) (_ system, err error) {
	if err := os.WriteFile(filepath.Join(directory, "keys.psk"), fmt.Appendf(nil, "qemu:%x\n", rand.Text()), 0o600); err != nil {
		return nil, err
	}
	s := &plainSystem{options: o, directory: directory, isPreallocated: isPreallocated}
	s.current, err = s.startQEMU(ctx, true)
	return s, err
}

func (s *plainSystem) startQEMU(ctx context.Context, isPreallocated bool, extraArguments ...string) (*plainqemu.Process, error) {
	// With a pre-shared key, GnuTLS would select the much slower ChaCha20.
	const credentials = "tls-creds-psk,dir=.,priority=NORMAL:-CIPHER-ALL:+AES-128-GCM"
	arguments := strings.Fields(fmt.Sprintf(`-serial file:console -accel tcg,tb-size=128 -cpu Westmere -machine q35,memory-backend=memory
		-m %dG -object memory-backend-memfd,id=memory,size=%[1]dG,share=on,prealloc=%t,prealloc-threads=8
		-object %s,id=client,endpoint=client -object %[3]s,id=server,endpoint=server`, s.memoryGiB, isPreallocated, credentials))
	arguments = append(arguments, "-kernel", filepath.Join(s.getGuestDirectory(), "vmlinuz"),
		"-initrd", filepath.Join(s.getGuestDirectory(), "initrd"), "-append", kernelCommandLine)
	return plainqemu.Start(ctx, s.qemuBinary, s.directory, append(arguments, extraArguments...))
}

func (s *plainSystem) getPID() (int, error) { return s.current.GetPID(), nil }

func (s *plainSystem) readConsole(context.Context) ([]byte, error) {
	return os.ReadFile(filepath.Join(s.directory, "console"))
}

func (s *plainSystem) stop() error {
	s.current.Kill()
	return nil
}

func (s *plainSystem) configureMigration(process *plainqemu.Process, credentials string) error {
	return cmp.Or(
		process.ExecuteCommand("migrate-set-capabilities", object{"capabilities": []object{{"capability": "multifd", "state": true}}}, nil),
		process.ExecuteCommand("migrate-set-parameters", object{"max-bandwidth": 1 << 40, "multifd-channels": s.channelCount, "tls-creds": credentials}, nil))
}

func (s *plainSystem) migrateGuest(ctx context.Context) (r result, err error) {
	source := s.current
	destination, err := s.startQEMU(ctx, s.isPreallocated, "-incoming", "defer")
	if err != nil {
		return r, err
	}
	defer source.Kill()
	s.current = destination
	var migration struct {
		Status    string
		Addresses [1]struct{ Port string } `json:"socket-address"`
	}
	if err := cmp.Or(s.configureMigration(source, "client"), s.configureMigration(destination, "server"),
		destination.ExecuteCommand("migrate-incoming", object{"uri": "tcp:127.0.0.1:0"}, nil),
		destination.ExecuteCommand("query-migrate", object{}, &migration)); err != nil {
		return r, err
	}
	startTime, sourceCPUTime, destinationCPUTime := time.Now(), getCPUTime(source.GetPID()), getCPUTime(destination.GetPID())
	err = source.ExecuteCommand("migrate", object{"uri": "tcp:127.0.0.1:" + migration.Addresses[0].Port}, nil)
	for _, process := range []*plainqemu.Process{source, destination} {
		for migration.Status = ""; err == nil && migration.Status != "completed"; {
			if err = cmp.Or(clock.Sleep(ctx, pollInterval), process.ExecuteCommand("query-migrate", object{}, &migration)); migration.Status == "failed" {
				err = errors.New("QEMU reports that the migration has failed")
			}
		}
	}
	return result{time.Since(startTime), getCPUTime(source.GetPID()) - sourceCPUTime, getCPUTime(destination.GetPID()) - destinationCPUTime, ""}, err
}
