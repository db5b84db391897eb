package watch

import (
	"maps"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// List is intent.Snapshot.List at version, which is at most that of current. It lists current, which the feed
// must have followed, and reverts the later changes within that page. So a controller without the listing's Pin
// can continue it, and a page can be empty although more follow. The error is a *CompactedError or an *intent.Error.
func (f *Feed) List(current *intent.Snapshot, version uint64, filter intent.Filter, pageToken string, pageSize int) (page []*holdfastv1.Resource, nextPageToken string, err error) {
	page, nextPageToken, err = current.List(filter, pageToken, pageSize)
	if err != nil || version == current.GetVersion() {
		return page, nextPageToken, err
	}
	// Both tokens have passed or come from List.
	first, _ := intent.ParsePageToken(pageToken)
	end, _ := intent.ParsePageToken(nextPageToken)
	// earlierForms has each changed resource of the page's range at version, or nil unless it matched then.
	earlierForms, terms := map[intent.Position][]byte{}, filter.GetTerms()
	err = f.visitRecords(version, func(s *segment, r *record) {
		position := intent.Position{Kind: r.kind, ID: string(s.getBytes(r.id))}
		if _, isKnown := earlierForms[position]; isKnown || position.Compare(first) < 0 || nextPageToken != "" && position.Compare(end) >= 0 {
			return
		}
		earlierForms[position] = nil
		if terms.Matches(s.getTerms(r.before)) {
			earlierForms[position] = s.getBytes(r.before.encoded)
		}
	})
	if err != nil {
		return nil, "", err
	}
	return mergePage(page, earlierForms, intent.NormalizePageSize(pageSize), nextPageToken)
}

// mergePage replaces the resources of currentPage by earlierForms, and ends the page early if they overfill it.
func mergePage(currentPage []*holdfastv1.Resource, earlierForms map[intent.Position][]byte, pageSize int, endToken string) (page []*holdfastv1.Resource, nextPageToken string, err error) {
	changed, pageBytes := slices.SortedFunc(maps.Keys(earlierForms), intent.Position.Compare), 0
	for len(currentPage) > 0 || len(changed) > 0 {
		var position intent.Position
		var resource *holdfastv1.Resource
		if len(currentPage) > 0 {
			position.Kind, position.ID = intent.IdentifyPut(currentPage[0])
		}
		if len(changed) == 0 || len(currentPage) > 0 && position.Compare(changed[0]) < 0 {
			resource, currentPage = currentPage[0], currentPage[1:]
		} else {
			if position == changed[0] {
				currentPage = currentPage[1:]
			}
			position, changed, resource = changed[0], changed[1:], new(holdfastv1.Resource)
			if earlierForms[position] == nil {
				continue
			}
			if err := resource.UnmarshalVT(earlierForms[position]); err != nil {
				return nil, "", err
			}
		}
		pageBytes += resource.SizeVT()
		if len(page) == pageSize || len(page) > 0 && pageBytes > intent.MaxPageBytes {
			return page, position.GetPageToken(), nil
		}
		page = append(page, resource)
	}
	return page, endToken, nil
}
