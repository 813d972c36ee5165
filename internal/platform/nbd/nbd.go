// Package nbd serves one device over the network block device protocol, with the fixed
// newstyle handshake and simple replies. It offers no flush, so a client sends none.
package nbd

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"
)

const (
	greetingMagic    uint64 = 0x4e42444d41474943
	optionMagic      uint64 = 0x49484156454f5054
	optionReplyMagic uint64 = 0x3e889045565a9
	requestMagic     uint32 = 0x25609513
	replyMagic       uint32 = 0x67446698

	flagFixedNewstyle uint16 = 1
	flagHasFlags      uint16 = 1
	infoExport        uint16 = 0

	optionGo         uint32 = 7
	replyAcknowledge uint32 = 1
	replyInfo        uint32 = 3
	replyUnsupported uint32 = 1<<31 | 1

	commandRead       uint16 = 0
	commandWrite      uint16 = 1
	commandDisconnect uint16 = 2

	acceptRetryDelay = 100 * time.Millisecond
)

type greeting struct {
	Magic, OptionMagic uint64
	Flags              uint16
}

type optionHeader struct {
	Magic          uint64
	Option, Length uint32
}

type optionReplyHeader struct {
	Magic                uint64
	Option, Type, Length uint32
}

type exportInfo struct {
	Type      uint16
	SizeBytes uint64
	Flags     uint16
}

type requestHeader struct {
	Magic          uint32
	Flags, Command uint16
	Cookie, Offset uint64
	Length         uint32
}

type replyHeader struct {
	Magic, Error uint32
	Cookie       uint64
}

// Device is the export. It gets only requests within its size. After an error of its
// methods the client gets no reply and is disconnected, so it can repeat the request.
type Device interface {
	io.ReaderAt
	io.WriterAt
	Size() int64
}

// Serve serves one connection at a time until ctx ends, and closes listener.
func Serve(ctx context.Context, listener net.Listener, device Device, logger *slog.Logger) {
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return
			}
			logger.Warn("could not accept an NBD connection; retrying", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		stop := context.AfterFunc(ctx, func() { connection.Close() })
		if err := serveConnection(connection, device); err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil {
			logger.Debug("an NBD connection has failed", "error", err)
		}
		stop()
		connection.Close()
	}
}

func serveConnection(connection io.ReadWriter, device Device) error {
	stream := bufio.NewReadWriter(bufio.NewReader(connection), bufio.NewWriter(connection))
	if err := performHandshake(stream, uint64(device.Size())); err != nil {
		return err
	}
	return serveRequests(stream, device)
}

func sendMessages(stream *bufio.ReadWriter, messages ...any) error {
	for _, message := range messages {
		if err := binary.Write(stream, binary.BigEndian, message); err != nil {
			return err
		}
	}
	return stream.Flush()
}

// performHandshake accepts any export name.
func performHandshake(stream *bufio.ReadWriter, sizeBytes uint64) error {
	var clientFlags uint32
	err := sendMessages(stream, greeting{greetingMagic, optionMagic, flagFixedNewstyle})
	if err == nil {
		err = binary.Read(stream, binary.BigEndian, &clientFlags)
	}
	for err == nil {
		var header optionHeader
		if err := binary.Read(stream, binary.BigEndian, &header); err != nil {
			return err
		}
		if header.Magic != optionMagic {
			return fmt.Errorf("an option's magic is %#x, expected %#x", header.Magic, optionMagic)
		}
		if _, err := stream.Discard(int(header.Length)); err != nil {
			return err
		}
		if header.Option == optionGo {
			info := exportInfo{infoExport, sizeBytes, flagHasFlags}
			return sendMessages(stream, optionReplyHeader{optionReplyMagic, optionGo, replyInfo, uint32(binary.Size(info))}, info,
				optionReplyHeader{optionReplyMagic, optionGo, replyAcknowledge, 0})
		}
		err = sendMessages(stream, optionReplyHeader{optionReplyMagic, header.Option, replyUnsupported, 0})
	}
	return err
}

func serveRequests(stream *bufio.ReadWriter, device Device) error {
	var payload []byte
	for sizeBytes := uint64(device.Size()); ; {
		var request requestHeader
		switch err := binary.Read(stream, binary.BigEndian, &request); {
		case err != nil:
			return err
		case request.Magic != requestMagic:
			return fmt.Errorf("a request's magic is %#x, expected %#x", request.Magic, requestMagic)
		case request.Command == commandDisconnect:
			return nil
		case request.Offset > sizeBytes || uint64(request.Length) > sizeBytes-request.Offset:
			return fmt.Errorf("a request has %d bytes at offset %d, and the device has %d", request.Length, request.Offset, sizeBytes)
		}
		payload = slices.Grow(payload[:0], int(request.Length))[:request.Length]
		if err := serveRequest(stream, device, request, payload); err != nil {
			return err
		}
	}
}

func serveRequest(stream *bufio.ReadWriter, device Device, request requestHeader, payload []byte) error {
	reply := replyHeader{Magic: replyMagic, Cookie: request.Cookie}
	switch request.Command {
	case commandRead:
		if _, err := device.ReadAt(payload, int64(request.Offset)); err != nil {
			return err
		}
		return sendMessages(stream, reply, payload)
	case commandWrite:
		if _, err := io.ReadFull(stream, payload); err != nil {
			return err
		}
		if _, err := device.WriteAt(payload, int64(request.Offset)); err != nil {
			return err
		}
		return sendMessages(stream, reply)
	}
	return fmt.Errorf("command %d was not offered", request.Command)
}
