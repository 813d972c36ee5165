// Package plainqemu runs QEMU without an agent, for the benchmarks that compare with it.
package plainqemu

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// Process is one QEMU and its monitor.
type Process struct {
	command *exec.Cmd
	encoder *json.Encoder
	decoder *json.Decoder
}

// Start runs QEMU in directory, with no default device. It is killed when ctx or the calling thread ends.
func Start(ctx context.Context, binary, directory string, arguments []string) (*Process, error) {
	command := exec.CommandContext(ctx, binary, append([]string{"-nodefaults", "-no-user-config", "-display", "none", "-qmp", "stdio"}, arguments...)...)
	command.Dir, command.Stderr, command.SysProcAttr = directory, os.Stderr, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{command, json.NewEncoder(input), json.NewDecoder(output)}
	if err := p.ExecuteCommand("qmp_capabilities", map[string]any{}, nil); err != nil {
		p.Kill()
		return nil, fmt.Errorf("start QEMU: %w", err)
	}
	return p, nil
}

// GetPID returns the id of the process.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// Kill returns once the process has exited.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // It fails if QEMU has exited.
	_ = p.command.Wait()         // It reports the signal.
}

// ExecuteCommand decodes the reply into result, which may be nil.
func (p *Process) ExecuteCommand(name string, arguments map[string]any, result any) error {
	err := p.encoder.Encode(map[string]any{"execute": name, "arguments": arguments})
	for err == nil {
		var message struct{ Return, Error json.RawMessage }
		if err = p.decoder.Decode(&message); message.Error != nil {
			err = errors.New(string(message.Error))
		} else if message.Return != nil {
			return json.Unmarshal(message.Return, &result)
		}
	}
	return fmt.Errorf("QMP command %s: %w", name, err)
}
