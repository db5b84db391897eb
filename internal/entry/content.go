package entry

// Content collects a partition's entries from their stored form, for an Encoder. It makes no wide
// Entry, whose handle takes over a microsecond if no other refers to it. The zero value is empty.
type Content struct {
	narrow []Entry
	wide   []wideWords
}

// Reset empties c, and keeps its memory.
func (c *Content) Reset() { c.narrow, c.wide = c.narrow[:0], c.wide[:0] }

// Add takes a result of interner.Intern.
func (c *Content) Add(interner *Interner, key, value uint64) {
	if key < minWideKey {
		c.narrow = append(c.narrow, Entry{Key: key, Value: value})
	} else {
		c.wide = append(c.wide, interner.resolveWords(key, value))
	}
}

// ReplaceContent is Replace for the entries of content.
func (e *Encoder) ReplaceContent(partition PartitionID, content *Content) {
	e.beginCountedBlock(OperationReplace, partition, len(content.narrow)+len(content.wide), 0)
	e.Put(partition, content.narrow)
	e.addWordBlocks(OperationPut, partition, len(content.wide), func(index int) wideWords { return content.wide[index] })
}
