package hostapi

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"

	"drainless/internal/platform/clock"
)

// Listen replaces any socket at path with one that only its owner and root can use. Close leaves the file, which a successor may have replaced.
func Listen(path string) (net.Listener, error) {
	temporaryPath := path + ".new"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := net.Listen("unix", temporaryPath)
	if err != nil {
		return nil, err
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false)
	if err = os.Chmod(temporaryPath, 0o600); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// Serve runs serve for each connection until ctx ends, and closes listener.
func Serve(ctx context.Context, listener net.Listener, serve func(net.Conn)) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		if conn, err := listener.Accept(); err == nil {
			go serve(conn)
		} else if clock.Sleep(ctx, retryInterval) != nil { // The process may lack descriptors.
			return
		}
	}
}
