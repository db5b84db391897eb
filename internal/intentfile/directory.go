package intentfile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var fileExtensions = []string{".yaml", ".yml", ".json", ".jsonl", ".ndjson"}

// listFiles returns path itself, unless it is a directory.
func listFiles(path string) ([]string, error) {
	if info, err := os.Stat(path); path == "-" || err != nil || !info.IsDir() {
		return []string{path}, nil // Reading the file reports the error.
	}
	walk := directoryWalk{visited: map[string]bool{}}
	if err := walk.visitPath(path); err != nil {
		return nil, err
	}
	if len(walk.files) == 0 {
		return nil, fmt.Errorf("directory %s has no file with an extension in %v", path, fileExtensions)
	}
	return walk.files, nil
}

// directoryWalk follows symbolic links, and visits each target once.
type directoryWalk struct {
	visited map[string]bool
	files   []string
}

func (w *directoryWalk) visitPath(path string) error {
	// A dangling link is an error, because it may stand for a directory of intent.
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() && !slices.Contains(fileExtensions, strings.ToLower(filepath.Ext(path))) {
		return err
	}
	target, err := filepath.Abs(path)
	if err == nil {
		target, err = filepath.EvalSymlinks(target)
	}
	if err != nil || w.visited[target] {
		return err
	}
	w.visited[target] = true
	if !info.IsDir() {
		w.files = append(w.files, path)
		return nil
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if err == nil && !strings.HasPrefix(entry.Name(), ".") {
			err = w.visitPath(filepath.Join(path, entry.Name()))
		}
	}
	return err
}
