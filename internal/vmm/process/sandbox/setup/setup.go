package setup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/pidfile"
)

// The setup process never reaches main. Namespaces, capabilities and filters belong
// to a thread, and init is locked to the main one.
func init() {
	if len(os.Args) == 0 || os.Args[0] != ProcessName {
		return
	}
	request := Request{StatusDescriptor: unix.Stderr}
	err := json.Unmarshal([]byte(os.Getenv(RequestVariable)), &request)
	if err == nil {
		err = request.executeVMM()
	}
	_, _ = unix.Write(request.StatusDescriptor, []byte(err.Error())) // The agent may have exited.
	os.Exit(1)
}

// executeVMM returns only after an error.
func (r *Request) executeVMM() error {
	unix.CloseOnExec(r.StatusDescriptor)
	workingDirectory, err := os.Readlink("/proc/self/cwd") // Unlike getcwd, it succeeds in a deleted directory.
	if err != nil {
		return err
	}
	if err := pidfile.RecordSelf(r.PIDFile); err != nil {
		return err
	}
	// An agent closes the pipe before it reads the pid file, so it finds this process or this write fails.
	if _, err := unix.Write(r.StatusDescriptor, []byte(StartedStatus)); err != nil {
		return err
	}
	if err := os.Mkdir(r.GetWorkingDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if r.IsDisabled {
		err = errors.Join(os.Chdir(r.GetWorkingDirectory()), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0))
	} else {
		err = r.confineSelf(workingDirectory)
	}
	if err != nil {
		return err
	}
	return unix.Exec(makeAbsolute(workingDirectory, r.Arguments[0]), r.Arguments, r.Environment)
}

func (r *Request) confineSelf(workingDirectory string) error {
	if err := enterNamespaces(); err != nil {
		return fmt.Errorf("create namespaces: %w (%s)", err, NamespaceAdvice)
	}
	for _, descriptor := range r.Descriptors {
		if err := protectReadOnlyFile(descriptor); err != nil {
			return fmt.Errorf("make the file of descriptor %d read-only: %w", descriptor, err)
		}
	}
	if err := replaceRoot(r.GetWorkingDirectory(), r.listEntries(workingDirectory)); err != nil {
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
	path, err := os.Readlink(getDescriptorPath(descriptor))
	if err != nil {
		return err
	}
	tree, err := cloneTree(path, readOnlyAttributes)
	if err != nil {
		return err
	}
	replacement, err := unix.Open(getDescriptorPath(tree), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err := cmp.Or(err, unix.Fstat(replacement, &reopened)); err != nil {
		return err
	}
	if reopened.Dev != original.Dev || reopened.Ino != original.Ino {
		return fmt.Errorf("%s was replaced during the launch", path)
	}
	return unix.Dup3(replacement, descriptor, 0)
}

func getDescriptorPath(descriptor int) string { return fmt.Sprint("/proc/self/fd/", descriptor) }
