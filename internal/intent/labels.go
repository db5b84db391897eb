package intent

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Labels is the stored form of a resource's labels: length-prefixed keys and values, sorted by key.
type Labels string

// canonicalLabelsTag precedes the labels of a put in the payload hash. It differs from every kind, with
// which an operation otherwise starts, so a request without labels has the hash of earlier releases.
const canonicalLabelsTag = 127

func (p *parser) parseLabels(source map[string]string) Labels {
	if len(source) == 0 {
		return ""
	}
	p.canonical.writeCount(canonicalLabelsTag)
	if p.checkCount("labels", len(source), MaxLabels) == 0 {
		return ""
	}
	keys, start, byteCount := slices.Sorted(maps.Keys(source)), len(p.canonical.buffer), 0
	p.requireFeature(FeatureVersion3, field{name: "labels"}, keys[0])
	for _, key := range keys {
		if key == "" || strings.Contains(key, "=") {
			p.rejectValue(field{name: "labels"}, key, `must be a nonempty key without "="`)
		}
		p.checkOptionalName(field{name: "labels"}, key)
		isKeyValid := p.err == nil
		p.checkOptionalName(field{name: "labels"}, source[key])
		if isKeyValid && p.err != nil {
			p.err.Field = fmt.Sprintf("labels[%s]", key)
		}
		byteCount += len(key) + len(source[key])
	}
	if byteCount > MaxLabelBytes && p.err == nil {
		p.err = newError(Code_RESOURCE_EXHAUSTED, "labels", byteCount, "the byte count of all keys and values exceeds the limit of %d", MaxLabelBytes)
	}
	return Labels(p.canonical.buffer[start:]) // checkOptionalName has written the stored form.
}

func (l Labels) scanPairs(yield func(key, value []byte) bool) {
	for d := (decoder{remaining: []byte(l)}); len(d.remaining) > 0 && yield(d.readBytes(), d.readBytes()); {
	}
}

func (l Labels) toMap() map[string]string {
	if l == "" {
		return nil
	}
	labels := map[string]string{}
	for key, value := range l.scanPairs {
		labels[string(key)] = string(value)
	}
	return labels
}

func (l Labels) containsAll(selector map[string]string) bool {
	if len(selector) == 0 {
		return true
	}
	matchCount := 0
	for key, value := range l.scanPairs {
		if expected, isSelected := selector[string(key)]; isSelected && expected == string(value) {
			matchCount++
		}
	}
	return matchCount == len(selector)
}
