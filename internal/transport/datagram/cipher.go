package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"strconv"
)

const (
	exporterLabel = "EXPORTER-holdfast-session-datagrams"
	secretSize    = 32
	keySize       = 16
	tagSize       = 16
	// packetsPerKey is half of the confidentiality limit of AES-GCM in RFC 9001, section 6.6.
	packetsPerKey = 1 << 22
	// replayWindowSize is the number of packet numbers, up to the highest, that may arrive out of order.
	replayWindowSize = 64
)

// Secrets protect the datagrams of one TLS connection, and of no other.
type Secrets struct {
	sessionID                 uint64
	fromController, fromAgent []byte
}

// ExportSecrets returns the same value at both ends of a connection that has completed its handshake.
func ExportSecrets(state tls.ConnectionState) (Secrets, error) {
	material, err := state.ExportKeyingMaterial(exporterLabel, nil, 2*secretSize+8)
	if err != nil {
		return Secrets{}, err
	}
	return Secrets{binary.BigEndian.Uint64(material[2*secretSize:]), material[:secretSize], material[secretSize : 2*secretSize]}, nil
}

// deriveKey returns the key for the packet numbers from generation*packetsPerKey on.
func deriveKey(secret []byte, generation uint64) cipher.AEAD {
	// These calls fail only for an invalid key size.
	key, _ := hkdf.Expand(sha256.New, secret, strconv.FormatUint(generation, 10), keySize)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
}

// sealer encrypts one direction. The packet number is the nonce, so it never repeats.
type sealer struct {
	sessionID  uint64
	secret     []byte
	key        cipher.AEAD
	lastNumber uint64
	nonce      [12]byte
}

// appendHeader starts the next packet. The caller appends the plaintext and calls sealPacket.
func (s *sealer) appendHeader(buffer []byte) []byte {
	s.lastNumber++
	if s.key == nil || s.lastNumber%packetsPerKey == 0 {
		s.key = deriveKey(s.secret, s.lastNumber/packetsPerKey)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, s.sessionID), s.lastNumber)
}

// sealPacket encrypts the packet at buffer[start:] in place.
func (s *sealer) sealPacket(buffer []byte, start int) []byte {
	binary.BigEndian.PutUint64(s.nonce[4:], s.lastNumber)
	body := start + headerSize
	buffer = append(buffer, make([]byte, tagSize)...)
	s.key.Seal(buffer[body:body], s.nonce[:], buffer[body:len(buffer)-tagSize], buffer[start:body])
	return buffer
}

// opener decrypts one direction, and accepts each packet number once.
type opener struct {
	secret []byte
	// key is that of highestNumber. nextKey is cached, so that a forged packet costs no derivation.
	key, nextKey  cipher.AEAD
	highestNumber uint64
	// Bit N of window is set if highestNumber-N was accepted.
	window        uint64
	acceptedCount uint64
	nonce         [12]byte
}

// openPacket decrypts packet in place. It changes no state unless the packet is authentic and new.
func (o *opener) openPacket(packet []byte) (plaintext []byte, isAccepted bool) {
	if len(packet) < headerSize+tagSize {
		return nil, false
	}
	number, generation := binary.BigEndian.Uint64(packet[8:]), o.highestNumber/packetsPerKey
	if age := o.highestNumber - number; number <= o.highestNumber && (age >= replayWindowSize || o.window>>age&1 == 1) {
		return nil, false
	}
	if o.key == nil {
		o.key = deriveKey(o.secret, generation)
	}
	key := o.key
	if number/packetsPerKey == generation+1 {
		if o.nextKey == nil {
			o.nextKey = deriveKey(o.secret, generation+1)
		}
		key = o.nextKey
	}
	binary.BigEndian.PutUint64(o.nonce[4:], number)
	plaintext, err := key.Open(packet[headerSize:headerSize], o.nonce[:], packet[headerSize:], packet[:headerSize])
	if err != nil {
		return nil, false
	}
	if number/packetsPerKey > generation {
		o.key, o.nextKey = key, nil
	}
	if number > o.highestNumber {
		o.window, o.highestNumber = o.window<<(number-o.highestNumber), number
	}
	o.window |= 1 << (o.highestNumber - number)
	o.acceptedCount++
	return plaintext, true
}

// getLostCount returns the number of packets below the highest that have not arrived.
func (o *opener) getLostCount() uint64 { return o.highestNumber - o.acceptedCount }
