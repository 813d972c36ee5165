package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"time"
)

// The part of the NBD protocol that one export with the oldstyle negotiation needs.
const (
	nbdMagic         = 0x4e42444d41474943
	nbdOldstyleMagic = 0x00420281861253
	nbdReplyMagic    = 0x67446698
	nbdFlagHasFlags  = 1
	nbdCommandRead   = 0
	nbdCommandWrite  = 1
	nbdErrorIO       = 5
)

// nbdExport serves a file, and delays each request.
type nbdExport struct {
	file      *os.File
	sizeBytes uint64
	drawDelay func() time.Duration
}

type nbdRequest struct {
	Magic          uint32
	Flags, Command uint16
	Cookie         uint64
	Offset         int64
	Length         uint32
}

// startNBDServer serves export on a Unix socket until ctx ends.
func startNBDServer(ctx context.Context, socketPath string, export nbdExport) error {
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go export.serveConnection(connection)
		}
	}()
	return nil
}

func (export nbdExport) serveConnection(connection net.Conn) {
	defer connection.Close()
	greeting := struct {
		Magic, StyleMagic, SizeBytes uint64
		Flags                        uint32
		_                            [124]byte
	}{Magic: nbdMagic, StyleMagic: nbdOldstyleMagic, SizeBytes: export.sizeBytes, Flags: nbdFlagHasFlags}
	if binary.Write(connection, binary.BigEndian, greeting) != nil {
		return
	}
	// With these flags, the only other command is the disconnection.
	for request := (nbdRequest{}); binary.Read(connection, binary.BigEndian, &request) == nil && request.Command <= nbdCommandWrite; {
		data := make([]byte, request.Length)
		if request.Command == nbdCommandWrite {
			if _, err := io.ReadFull(connection, data); err != nil {
				return
			}
		}
		go export.serveRequest(connection, request, data)
	}
}

func (export nbdExport) serveRequest(connection net.Conn, request nbdRequest, data []byte) {
	time.Sleep(export.drawDelay())
	transfer, errorCode := export.file.WriteAt, uint32(0)
	if request.Command == nbdCommandRead {
		transfer = export.file.ReadAt
	}
	if _, err := transfer(data, request.Offset); err != nil {
		errorCode = nbdErrorIO
	}
	order := binary.BigEndian
	reply := order.AppendUint64(order.AppendUint32(order.AppendUint32(nil, nbdReplyMagic), errorCode), request.Cookie)
	if request.Command == nbdCommandRead && errorCode == 0 {
		reply = append(reply, data...)
	}
	_, _ = connection.Write(reply) // It fails if QEMU was killed.
}
