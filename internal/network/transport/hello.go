package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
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
	// firstRangeVersion is the lowest version whose hello has a second part.
	firstRangeVersion = 2
	// tlsFlag is the high bit of the channel byte.
	tlsFlag = 0x80
)

// hello is the handshake message of both sides. Its layout is the same in every version.
type hello struct {
	software  model.Software
	channel   Channel
	clusterID string
	sender    string
	receiver  string
	usesTLS   bool
}

func writeHello(writer io.Writer, message hello) error {
	data := append([]byte(helloMagic), byte(message.software.Min), byte(message.channel))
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
	data = appendChecksum(data)
	if software := message.software; software.Min >= firstRangeVersion {
		build := software.Build[:min(len(software.Build), math.MaxUint8)]
		data = append(data, appendChecksum(append([]byte{byte(software.Max), byte(len(build))}, build...))...)
	}
	_, err := writer.Write(data)
	return err
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// readPart returns header and the length bytes that follow it, if the checksum after those matches.
func readPart(reader io.Reader, header []byte, length int) ([]byte, error) {
	data := append(header, make([]byte, length+crc32.Size)...)
	if _, err := io.ReadFull(reader, data[len(header):]); err != nil {
		return nil, err
	}
	content := data[:len(header)+length]
	if binary.LittleEndian.Uint32(data[len(content):]) != crc32.Checksum(content, castagnoli) {
		return nil, errors.New("hello has an invalid checksum")
	}
	return content, nil
}

// readSoftware reads the second part of a hello whose lowest version is minVersion, if it has one.
func readSoftware(reader io.Reader, minVersion model.ClusterVersion) (model.Software, error) {
	if minVersion < firstRangeVersion {
		return model.Software{Min: minVersion, Max: minVersion}, nil
	}
	header := make([]byte, 2)
	if _, err := io.ReadFull(reader, header); err != nil {
		return model.Software{}, err
	}
	data, err := readPart(reader, header, int(header[1]))
	if err != nil {
		return model.Software{}, err
	}
	return model.Software{Build: string(data[len(header):]), Min: minVersion, Max: model.ClusterVersion(header[0])}, nil
}

// readHello consumes no byte beyond the hello.
func readHello(reader io.Reader) (hello, error) {
	data := make([]byte, helloHeaderSize)
	if _, err := io.ReadFull(reader, data); err != nil {
		return hello{}, err
	}
	if err := checkMagic(data); err != nil {
		return hello{}, err
	}
	senderOffset := helloHeaderSize + int(data[6])
	receiverOffset := senderOffset + int(data[7])
	data, err := readPart(reader, data, receiverOffset+int(data[8])-helloHeaderSize)
	if err != nil {
		return hello{}, err
	}
	software, err := readSoftware(reader, model.ClusterVersion(data[4]))
	return hello{
		software:  software,
		channel:   Channel(data[5] &^ tlsFlag),
		usesTLS:   data[5]&tlsFlag != 0,
		clusterID: string(data[helloHeaderSize:senderOffset]),
		sender:    string(data[senderOffset:receiverOffset]),
		receiver:  string(data[receiverOffset:]),
	}, err
}

// compareHellos returns the same verdict on both sides of a connection.
func compareHellos(dialer, listener hello) error {
	switch {
	case dialer.software.Min > listener.software.Max || listener.software.Min > dialer.software.Max:
		return fmt.Errorf("%w: dialer supports protocol versions %d to %d, listener supports %d to %d",
			ErrMismatch, dialer.software.Min, dialer.software.Max, listener.software.Min, listener.software.Max)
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
