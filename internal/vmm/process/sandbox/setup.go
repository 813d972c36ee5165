package sandbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process"
)

// The setup process never reaches main. Namespaces, capabilities and filters belong
// to a thread, and init is locked to the main one.
func init() {
	if len(os.Args) == 0 || os.Args[0] != setupName {
		return
	}
	request := setupRequest{StatusDescriptor: unix.Stderr}
	err := json.Unmarshal([]byte(os.Getenv(requestVariable)), &request)
	if err == nil {
		err = request.executeVMM()
	}
	_, _ = unix.Write(request.StatusDescriptor, []byte(err.Error())) // The agent may have exited.
	os.Exit(1)
}

// executeVMM returns only after an error.
func (r *setupRequest) executeVMM() error {
	unix.CloseOnExec(r.StatusDescriptor)
	executable, err := filepath.Abs(r.Arguments[0])
	if err != nil {
		return err
	}
	if err := process.RecordSelf(r.PIDFile); err != nil {
		return err
	}
	// An agent closes the pipe before it reads the pid file, so it finds this process or this write fails.
	if _, err := unix.Write(r.StatusDescriptor, []byte(startedStatus)); err != nil {
		return err
	}
	if err := os.Mkdir(r.getWorkingDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if r.IsDisabled {
		err = errors.Join(os.Chdir(r.getWorkingDirectory()), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0))
	} else {
		err = r.confineSelf()
	}
	if err != nil {
		return err
	}
	return unix.Exec(executable, r.Arguments, r.Environment)
}

func (r *setupRequest) confineSelf() error {
	if err := enterNamespaces(); err != nil {
		return fmt.Errorf("create namespaces: %w (%s)", err, namespaceAdvice)
	}
	for _, descriptor := range r.Descriptors {
		if err := protectReadOnlyFile(descriptor); err != nil {
			return fmt.Errorf("make the file of descriptor %d read-only: %w", descriptor, err)
		}
	}
	entries, err := r.listEntries()
	if err != nil {
		return err
	}
	if err := replaceRoot(r.getWorkingDirectory(), entries); err != nil {
		return err
	}
	var noCapabilities [2]unix.CapUserData
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &noCapabilities[0]); err != nil {
		return fmt.Errorf("drop capabilities: %w", err)
	}
	if err := installFilter(r.DeniesSchedulerCalls); err != nil {
		return fmt.Errorf("install the seccomp filter: %w", err)
	}
	return nil
}

func enterNamespaces() error {
	if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWIPC); err != nil {
		return err
	}
	return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
}

// protectReadOnlyFile moves a read-only descriptor of a regular file to a read-only mount.
// The VMM could otherwise reopen a shared kernel image for writing, through /proc/self/fd.
func protectReadOnlyFile(descriptor int) error {
	var original, reopened unix.Stat_t
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	if errors.Is(err, unix.EBADF) {
		return nil // Its opener has returned no file.
	}
	descriptorFlags, descriptorErr := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0)
	if err := cmp.Or(err, descriptorErr, unix.Fstat(descriptor, &original)); err != nil {
		return err
	}
	if descriptorFlags&unix.FD_CLOEXEC != 0 || flags&unix.O_ACCMODE != unix.O_RDONLY || original.Mode&unix.S_IFMT != unix.S_IFREG || original.Nlink == 0 {
		return nil
	}
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	if err != nil {
		return err
	}
	tree, err := cloneTree(path, readOnlyAttributes)
	if err != nil {
		return err
	}
	replacement, err := unix.Open(fmt.Sprint("/proc/self/fd/", tree), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err := cmp.Or(err, unix.Fstat(replacement, &reopened)); err != nil {
		return err
	}
	if reopened.Dev != original.Dev || reopened.Ino != original.Ino {
		return fmt.Errorf("%s was replaced during the launch", path)
	}
	return unix.Dup3(replacement, descriptor, 0)
}
