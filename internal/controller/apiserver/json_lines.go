package apiserver

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
)

// serveJSONLines serves a stream of responses to a plain JSON request, such as one from curl. It translates
// to and from Connect's envelopes. The last line is Connect's end of stream: {} or {"error": ...}.
func (s *Server) serveJSONLines(response *responseWriter, request *http.Request) {
	message, err := io.ReadAll(request.Body)
	if err != nil {
		_ = s.errorWriter.Write(response, request, err) // It fails only if the client is gone.
		return
	}
	enveloped := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(enveloped)), int64(len(enveloped))
	request.Header.Set("Content-Type", "application/connect+json")
	s.config.Handler.ServeHTTP(&lineWriter{responseWriter: response}, request)
}

// lineWriter turns a stream of envelopes into lines. A message of jsonCodec has no line break.
type lineWriter struct {
	*responseWriter
	// pending is the start of an envelope.
	pending []byte
}

func (w *lineWriter) Write(data []byte) (int, error) {
	w.Header().Set("Content-Type", "application/jsonl")
	for w.pending = append(w.pending, data...); len(w.pending) >= envelopeBytes; {
		end := envelopeBytes + getEnvelopedLength(w.pending)
		if len(w.pending) < end {
			break
		}
		if _, err := w.responseWriter.Write(append(w.pending[envelopeBytes:end:end], '\n')); err != nil {
			return 0, err
		}
		w.pending = bytes.Clone(w.pending[end:])
	}
	return len(data), nil
}
