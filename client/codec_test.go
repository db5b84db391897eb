package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodedMessageSurvivesBufferReuse(t *testing.T) {
	message := encodedMessage("request")
	firstAttempt, err := generatedCodec{}.Marshal(&message)
	require.NoError(t, err)
	clear(firstAttempt) // Connect reuses the buffer for another message.

	secondAttempt, err := generatedCodec{}.Marshal(&message)
	require.NoError(t, err)
	require.Equal(t, "request", string(secondAttempt))
}
