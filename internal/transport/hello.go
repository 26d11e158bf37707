package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
)

// Channel is the purpose of a connection.
type Channel uint8

// Channels.
const (
	// ChannelLive carries replication between nodes.
	ChannelLive Channel = iota + 1
	// ChannelBulk carries table blocks between nodes.
	ChannelBulk
	// ChannelClient carries requests to a node, and their responses.
	ChannelClient
	// ChannelMeta connects a node to the metadata leader.
	ChannelMeta
	// ChannelRouting carries a routing subscription.
	ChannelRouting
	// ChannelRaft connects two metadata members.
	ChannelRaft
)

// ErrMismatch marks a peer of another protocol version, cluster, name or channel, or a refused certificate.
var ErrMismatch = errors.New("handshake mismatch")

// FirstByte begins every connection. It begins no TLS record and no HTTP method.
const FirstByte = 'S'

const (
	helloMagic      = string(FirstByte) + "LVR"
	helloHeaderSize = 9
	protocolVersion = 1
	// tlsFlag is the high bit of the channel byte.
	tlsFlag = 0x80
)

// hello is the handshake message of both sides. Its layout is the same in every protocol version.
type hello struct {
	version   uint8
	channel   Channel
	clusterID string
	sender    string
	receiver  string
	usesTLS   bool
}

func writeHello(writer io.Writer, message hello) error {
	data := append([]byte(helloMagic), message.version, byte(message.channel))
	if message.usesTLS {
		data[len(data)-1] |= tlsFlag
	}
	for _, field := range []string{message.clusterID, message.sender, message.receiver} {
		if len(field) > math.MaxUint8 {
			return fmt.Errorf("name %q is longer than %d bytes", field, math.MaxUint8)
		}
		data = append(data, byte(len(field)))
	}
	data = append(data, message.clusterID+message.sender+message.receiver...)
	_, err := writer.Write(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)))
	return err
}

// readHello consumes no byte beyond the hello.
func readHello(reader io.Reader) (hello, error) {
	data := make([]byte, helloHeaderSize)
	if _, err := io.ReadFull(reader, data); err != nil {
		return hello{}, err
	}
	if magic := data[:len(helloMagic)]; string(magic) != helloMagic {
		return hello{}, fmt.Errorf("peer does not use the Salvor protocol: first bytes are %q", magic)
	}
	senderOffset := helloHeaderSize + int(data[6])
	receiverOffset := senderOffset + int(data[7])
	checksumOffset := receiverOffset + int(data[8])
	data = append(data, make([]byte, checksumOffset+crc32.Size-helloHeaderSize)...)
	if _, err := io.ReadFull(reader, data[helloHeaderSize:]); err != nil {
		return hello{}, err
	}
	if binary.LittleEndian.Uint32(data[checksumOffset:]) != crc32.Checksum(data[:checksumOffset], castagnoli) {
		return hello{}, errors.New("hello has an invalid checksum")
	}
	return hello{
		version:   data[4],
		channel:   Channel(data[5] &^ tlsFlag),
		usesTLS:   data[5]&tlsFlag != 0,
		clusterID: string(data[helloHeaderSize:senderOffset]),
		sender:    string(data[senderOffset:receiverOffset]),
		receiver:  string(data[receiverOffset:checksumOffset]),
	}, nil
}

// compareHellos returns the same verdict on both sides of a connection.
func compareHellos(dialer, listener hello) error {
	switch {
	case dialer.version != listener.version:
		return fmt.Errorf("%w: dialer has protocol version %d, listener has %d",
			ErrMismatch, dialer.version, listener.version)
	case dialer.clusterID != listener.clusterID:
		return fmt.Errorf("%w: dialer has cluster ID %q, listener has %q",
			ErrMismatch, dialer.clusterID, listener.clusterID)
	case dialer.usesTLS != listener.usesTLS:
		return fmt.Errorf("%w: dialer has credentials: %t, listener has credentials: %t", ErrMismatch, dialer.usesTLS, listener.usesTLS)
	case dialer.receiver != listener.sender:
		return fmt.Errorf("%w: dialer expects %q, listener is %q", ErrMismatch, dialer.receiver, listener.sender)
	case dialer.channel < ChannelLive || dialer.channel > ChannelRaft:
		return fmt.Errorf("%w: unknown channel %d", ErrMismatch, dialer.channel)
	}
	return nil
}
