package hugepage

import "testing"

func TestLimitSize(t *testing.T) {
	if size := limitSize(1 << 20); size != 1<<20 {
		t.Errorf("limitSize(1 MiB) = %d, expected it unchanged", size)
	}
	if size := limitSize(1 << 60); size <= 0 || size >= 1<<60 {
		t.Errorf("limitSize(1 EiB) = %d, expected a smaller positive size", size)
	}
}
