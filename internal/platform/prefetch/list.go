package prefetch

import (
	"reflect"
	"unsafe"
)

// List names objects that are used together, so that their cache misses overlap. It keeps
// them allocated. The zero value is empty. It has no indirection, which would be one more miss.
type List struct {
	count      int
	lineCounts [maxListLength]uint8
	starts     [maxListLength]unsafe.Pointer
}

const (
	maxListLength = 32
	// maxObjectLineCount bounds the part of one object that is loaded.
	maxObjectLineCount = 16
)

// Source is implemented by a type whose methods use other objects than the receiver.
type Source interface {
	// AddToPrefetchList adds those objects.
	AddToPrefetchList(list *List)
}

// AddObjects takes pointers and channels, and adds the objects of a Source too. It ignores other values, and those that exceed the list.
func (l *List) AddObjects(objects ...any) {
	for _, object := range objects {
		switch value := reflect.ValueOf(object); {
		case value.Kind() == reflect.Chan:
			l.addRange(value.UnsafePointer(), 2*LineSize)
		case value.Kind() == reflect.Pointer && !value.IsNil():
			l.addRange(value.UnsafePointer(), value.Type().Elem().Size())
			if source, isSource := object.(Source); isSource {
				source.AddToPrefetchList(l)
			}
		}
	}
}

func (l *List) addRange(start unsafe.Pointer, size uintptr) {
	if start != nil && size > 0 && l.count < maxListLength {
		l.starts[l.count], l.lineCounts[l.count] = start, uint8(countLines(start, size))
		l.count++
	}
}

// Prefetch starts loading the objects, in the order in which they were added.
func (l *List) Prefetch() {
	for index, start := range l.starts[:l.count] {
		loadLines(start, int(l.lineCounts[index]))
	}
}

// Target is Object for a pointer whose type is hidden. It ignores any other value.
func Target(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		loadLines(value.UnsafePointer(), countLines(value.UnsafePointer(), value.Type().Elem().Size()))
	}
}

func countLines(start unsafe.Pointer, size uintptr) int {
	return int(min(max((uintptr(start)%LineSize+size+LineSize-1)/LineSize, 1), maxObjectLineCount))
}
