// Package peerapi holds the messages that controllers exchange outside the
// replicated log.
package peerapi
