// Package holdfastv1 has the messages of Holdfast's public API. docs/api.md describes the methods.
package holdfastv1
