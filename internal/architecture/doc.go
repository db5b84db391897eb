// Package architecture tests that the imports follow the data flow of docs/architecture.md.
package architecture
