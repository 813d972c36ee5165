package realguest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"drainless/internal/testing/scenario"
)

const (
	// committerCount connections commit without a break, so that every pause has a commit pending.
	committerCount = 2
	commitScript   = "INSERT INTO commits VALUES (:client_id);"
)

// databaseWorkload is PostgreSQL in the guest, and two pgbench processes outside it.
type databaseWorkload struct {
	Config
	measured, committers *pgbench
}

func (database *databaseWorkload) prepare(ctx context.Context) error {
	return database.runCommand(ctx, nil, "create-database")
}

func (database *databaseWorkload) getConnectionString() string {
	return fmt.Sprintf("host=%s port=5432 user=postgres dbname=postgres sslmode=disable gssencmode=disable", database.Address)
}

func (database *databaseWorkload) start(ctx, lifetime context.Context) (err error) {
	client := database.Group.Client
	scriptFlag := map[scenario.Script]string{
		scenario.ScriptSelectOne: "--file=-", scenario.ScriptSelectOnly: "--builtin=select-only", scenario.ScriptTPCB: "--builtin=tpcb-like",
	}[client.Script]
	if database.measured, err = database.startPgbench(lifetime, "SELECT 1;", client.ConnectionCount, scriptFlag, fmt.Sprint("--rate=", client.RequestRate)); err != nil {
		return err
	}
	if database.committers, err = database.startPgbench(lifetime, commitScript, committerCount, "--file=-"); err != nil {
		return err
	}
	return database.waitForConnections(ctx, client.ConnectionCount+committerCount)
}

func (database *databaseWorkload) waitForConnections(ctx context.Context, expectedCount int) error {
	for {
		var output []byte
		if err := database.RunInClient(func() (err error) {
			output, err = exec.CommandContext(ctx, "psql", "-XAt", "-c", "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'",
				database.getConnectionString()).CombinedOutput()
			return err
		}); err != nil {
			return fmt.Errorf("count the connections with psql: %w: %s", err, output)
		}
		if strings.HasSuffix("\n"+string(output), fmt.Sprintf("\n%d\n", expectedCount)) {
			return nil
		}
		select {
		case <-database.measured.exited:
			return cmp.Or(database.measured.err, errEarlyExit)
		case <-database.committers.exited:
			return cmp.Or(database.committers.err, errEarlyExit)
		case <-time.After(retryDelay):
		}
	}
}

var errEarlyExit = errors.New("pgbench has exited before it was stopped")

func (database *databaseWorkload) finish(ctx context.Context) (*recording, Checks, error) {
	if err := errors.Join(database.measured.stop(ctx), database.committers.stop(ctx)); err != nil {
		return nil, Checks{}, err
	}
	recorded := &recording{requests: database.measured.transactions, commits: database.committers.transactions}
	var stored struct {
		HistoryRowCount int `json:"history_rows"`
		CommitRowCount  int `json:"commit_rows"`
	}
	if err := database.runCommand(ctx, &stored, "check-database"); err != nil {
		return nil, Checks{}, err
	}
	// Each writing transaction adds one row, and pgbench has waited for every reply.
	expectedHistoryCount := 0
	if database.Group.Client.Script == scenario.ScriptTPCB {
		expectedHistoryCount = len(recorded.requests)
	}
	if stored.HistoryRowCount > expectedHistoryCount || stored.CommitRowCount > len(recorded.commits) {
		return nil, Checks{}, fmt.Errorf("the tables pgbench_history and commits have %d and %d rows, expected %d and %d",
			stored.HistoryRowCount, stored.CommitRowCount, expectedHistoryCount, len(recorded.commits))
	}
	commitCount := expectedHistoryCount + len(recorded.commits)
	return recorded, Checks{CheckedCount: uint64(commitCount), LostWriteCount: uint64(commitCount - stored.HistoryRowCount - stored.CommitRowCount)}, nil
}

// pgbench is one process. Its other fields are set when exited is closed.
type pgbench struct {
	command *exec.Cmd
	exited  chan struct{}

	transactions []sample
	err          error
}

// startPgbench passes input as the standard input.
func (database *databaseWorkload) startPgbench(lifetime context.Context, input string, connectionCount int, flags ...string) (*pgbench, error) {
	directory, err := os.MkdirTemp("", "drainless-pgbench-")
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	command := exec.CommandContext(lifetime, "pgbench", append(flags, "--no-vacuum", "--protocol=prepared", "--time=10000000", "--log",
		fmt.Sprint("--client=", connectionCount), fmt.Sprint("--random-seed=", database.Seed), database.getConnectionString())...)
	command.Dir, command.Stdin, command.Stderr = directory, strings.NewReader(input), &output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	process := &pgbench{command: command, exited: make(chan struct{})}
	started := make(chan struct{})
	go func() {
		defer close(process.exited)
		defer os.RemoveAll(directory)
		// The parent-death signal follows the thread that starts the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := database.RunInClient(func() error {
			if err := command.Start(); err != nil {
				return err
			}
			close(started)
			return command.Wait()
		}); err != nil {
			process.err = fmt.Errorf("pgbench: %w: %.1000s", err, &output)
			return
		}
		log, err := os.ReadFile(filepath.Join(directory, fmt.Sprint("pgbench_log.", command.Process.Pid)))
		if process.err = err; err == nil {
			process.transactions, process.err = parseTransactionLog(string(log))
		}
	}()
	select {
	case <-started:
		return process, nil
	case <-process.exited:
		return nil, cmp.Or(process.err, errEarlyExit)
	}
}

// stop makes --time expire, so that each connection ends after its current transaction.
func (process *pgbench) stop(ctx context.Context) error {
	_ = process.command.Process.Signal(syscall.SIGALRM) // If it has exited, err has the reason.
	select {
	case <-process.exited:
		return process.err
	case <-ctx.Done():
		return fmt.Errorf("wait for pgbench's last transactions: %w", context.Cause(ctx))
	}
}

// parseTransactionLog fails for a transaction that has not succeeded, whose latency is a word.
func parseTransactionLog(log string) (transactions []sample, err error) {
	for line := range strings.Lines(log) {
		var unused, latencyUs, endSeconds, endUs int64
		if _, err := fmt.Sscanf(line, "%d %d %d %d %d %d", &unused, &unused, &latencyUs, &unused, &endSeconds, &endUs); err != nil {
			return nil, fmt.Errorf("pgbench has logged %q, expected a successful transaction", line)
		}
		transactions = append(transactions, sample{time.Unix(endSeconds, 1000*(endUs-latencyUs)).UnixNano(), time.Duration(latencyUs) * time.Microsecond})
	}
	return transactions, nil
}
