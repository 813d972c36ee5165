package leaseserver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/digitalocean/go-libvirt"
	xdr "github.com/stellar/go-xdr/xdr3"
)

// These are from the protocol between libvirt's lockd plugin and virtlockd.
const (
	programNumber  = 0xEA7BEEF
	programVersion = 1

	procedureRegister = 1
	procedureRestrict = 2
	procedureAcquire  = 6
	procedureRelease  = 7

	typeCall, typeReply = 0, 1
	statusError         = 1

	lengthBytes     = 4
	maxMessageBytes = 256 << 10
	// errorDomainLockspace is VIR_FROM_LOCKSPACE.
	errorDomainLockspace = 51
	errorLevel           = 2
)

type header struct {
	Program, Version, Procedure, Type, Serial, Status uint32
}

type message struct {
	header
	arguments *xdr.Decoder
}

type owner struct {
	UUID    [16]byte
	Name    string
	ID, PID uint32
}

type resource struct{ LockspacePath, Key string }

// remoteError is virNetMessageError. Each Has field precedes an optional value.
type remoteError struct {
	Code, Domain                         int32
	HasMessage                           bool
	Message                              string
	Level                                int32
	HasDomain, HasStr1, HasStr2, HasStr3 bool
	Int1, Int2                           int32
	HasNetwork                           bool
}

func newRemoteError(cause error) remoteError {
	return remoteError{Code: int32(libvirt.ErrResourceBusy), Domain: errorDomainLockspace, HasMessage: true, Message: cause.Error(), Level: errorLevel}
}

func readMessage(reader io.Reader) (message, error) {
	var length uint32
	if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
		return message{}, err
	}
	if length < lengthBytes || length > maxMessageBytes {
		return message{}, fmt.Errorf("the message has %d bytes, expected %d to %d", length, lengthBytes, maxMessageBytes)
	}
	contents := make([]byte, length-lengthBytes)
	if _, err := io.ReadFull(reader, contents); err != nil {
		return message{}, err
	}
	decoded := message{arguments: xdr.NewDecoder(bytes.NewReader(contents))}
	_, err := decoded.arguments.Decode(&decoded.header)
	return decoded, err
}

func writeMessage(writer io.Writer, values ...any) error {
	message := bytes.NewBuffer(make([]byte, lengthBytes, 256))
	for _, value := range values {
		if _, err := xdr.Marshal(message, value); err != nil {
			return err
		}
	}
	binary.BigEndian.PutUint32(message.Bytes(), uint32(message.Len()))
	_, err := writer.Write(message.Bytes())
	return err
}
