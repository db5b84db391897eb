// Package architecture tests that the imports follow the data flow of docs/internals/architecture.md.
package architecture
