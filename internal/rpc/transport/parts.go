package transport

import (
	"cmp"

	"drainless/internal/platform/buffer"
)

// WriteParts passes whole records to TLS where they are, and gathers only the other bytes.
func (c *secureConn) WriteParts(parts [][]byte) (err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.socket.beginBatch(bulkWriteBytes)
	gathered := buffer.Get(maxRecordBytes)
	defer gathered.Release()
	record := gathered.Bytes[:0]
	for _, part := range parts {
		for len(part) > 0 && err == nil {
			count := min(len(part), maxRecordBytes-len(record))
			if count == maxRecordBytes {
				_, err = c.tls.Write(part[:count])
			} else if record = append(record, part[:count]...); len(record) == maxRecordBytes {
				_, err = c.tls.Write(record)
				record = record[:0]
			}
			part = part[count:]
		}
	}
	if err == nil && len(record) > 0 {
		_, err = c.tls.Write(record)
	}
	return cmp.Or(err, c.socket.endBatch())
}
