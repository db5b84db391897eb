package cli

import (
	"bufio"
	"cmp"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

const (
	// listPageSize is the API's largest page.
	listPageSize = 10_000
	// maxListAttempts bounds the restarts of a listing whose version is compacted before its last page.
	maxListAttempts = 3
	// maxVersionDigitCount is exceeded by the prefix of a page token that also has a history ID.
	maxVersionDigitCount = 20
)

// pageHandler formats the pages of one attempt of a listing.
type pageHandler func(*holdfastv1.ListResponse) error

// listResources prints at most limit resources; 0 means all. It prints nothing unless it has them
// all at one version, because the reader of a pipe would take a part of the output for the whole.
func (o *operator) listResources(kinds []string, filter *holdfastv1.ListRequest, limit uint32) error {
	request := filter.CloneVT()
	request.IncludeStatus = o.format == formatTable
	listing := &spooledListing{}
	defer listing.spool.reset()
	var export *tenantExport
	last, err := o.readListing(request, limit, func() pageHandler {
		listing.spool.reset()
		*listing = spooledListing{format: o.format, ranges: map[string][2]int64{}}
		if filter.Kind != "" || filter.Tenant == "" {
			return listing.addPage
		}
		export = &tenantExport{isListed: map[intentfile.Name]bool{}, handle: listing.addPage}
		return export.addTenantPage
	})
	if err == nil && export != nil {
		_, err = o.readPages(&holdfastv1.ListRequest{Kind: "floating_ip", Version: last.Version}, 0, export.addFloatingIPPage)
	}
	if err == nil {
		err = listing.print(o.output, kinds)
	}
	switch {
	case err != nil:
	case last.NextPageToken != "":
		o.printNotice("next page: --page-token %s", (&url.URL{Path: last.NextPageToken}).EscapedPath())
	case len(listing.ranges) == 0 && o.format == formatTable:
		o.printNotice("no resources found")
	}
	return err
}

// tenantExport adds the floating IPs of a tenant's ports to its resources, because those ports cannot be
// deleted without them. They belong to the tenant of their provider network.
type tenantExport struct {
	// isListed has the tenant's ports and its own floating IPs.
	isListed map[intentfile.Name]bool
	handle   pageHandler
}

// addTenantPage leaves the floating IPs to addFloatingIPPage.
func (e *tenantExport) addTenantPage(page *holdfastv1.ListResponse) error {
	var others []*holdfastv1.Resource
	for _, resource := range page.Resources {
		if resource.GetPort() != nil || resource.GetFloatingIp() != nil {
			e.isListed[intentfile.GetResourceName(resource)] = true
		}
		if resource.GetFloatingIp() == nil {
			others = append(others, resource)
		}
	}
	return e.handle(&holdfastv1.ListResponse{Resources: others, PortStatuses: page.PortStatuses})
}

func (e *tenantExport) addFloatingIPPage(page *holdfastv1.ListResponse) error {
	return e.handle(&holdfastv1.ListResponse{Resources: slices.DeleteFunc(page.Resources, func(resource *holdfastv1.Resource) bool {
		return !e.isListed[intentfile.GetResourceName(resource)] && !e.isListed[intentfile.Name{Kind: "port", ID: resource.GetFloatingIp().GetPort()}]
	})})
}

// spooledListing has the output of each kind, because List has another order of the kinds than the output.
type spooledListing struct {
	format string
	spool  spool
	ranges map[string][2]int64
	// printer formats kind.
	kind    string
	printer resourcePrinter
}

func (l *spooledListing) addPage(page *holdfastv1.ListResponse) error {
	for resources := page.Resources; len(resources) > 0; {
		kind, count := intentfile.GetResourceName(resources[0]).Kind, 1
		for count < len(resources) && intentfile.GetResourceName(resources[count]).Kind == kind {
			count++
		}
		if kind != l.kind {
			if err := l.endKind(); err != nil {
				return err
			}
			l.kind, l.printer = kind, resourcePrinter{output: bufio.NewWriterSize(&l.spool, 64<<10), format: l.format}
			l.ranges[kind] = [2]int64{l.spool.size}
		}
		statuses := map[string][]*holdfastv1.PortStatus{"port": page.PortStatuses}[kind]
		if err := l.printer.printPage(resources[:count], statuses); err != nil {
			return err
		}
		resources = resources[count:]
	}
	return nil
}

func (l *spooledListing) endKind() error {
	if l.kind == "" {
		return nil
	}
	l.printer.flushTable()
	err := l.printer.output.Flush()
	l.ranges[l.kind] = [2]int64{l.ranges[l.kind][0], l.spool.size}
	return err
}

func (l *spooledListing) print(output *bufio.Writer, kinds []string) error {
	if err := l.endKind(); err != nil {
		return err
	}
	printer := resourcePrinter{output: output, format: l.format}
	for _, kind := range kinds {
		span, found := l.ranges[kind]
		switch {
		case !found:
			continue
		case printer.resourceCount == 0:
		case l.format == formatJSON: // A comma replaces the bracket that starts each kind.
			span[0]++
			_ = output.WriteByte(',')
		case l.format == formatTable:
			_ = output.WriteByte('\n')
		}
		printer.resourceCount++
		if err := l.spool.copyRange(output, span[0], span[1]); err != nil {
			return err
		}
	}
	printer.finish()
	return nil
}

// readListing passes the pages of request, at one version, to the last result of startAttempt. It returns the last page.
func (o *operator) readListing(request *holdfastv1.ListRequest, limit uint32, startAttempt func() pageHandler) (*holdfastv1.ListResponse, error) {
	for attemptCount := 1; ; attemptCount++ {
		last, err := o.readPages(request.CloneVT(), limit, startAttempt())
		if !errors.Is(err, client.ErrCompacted) {
			return last, err
		} else if request.PageToken != "" || attemptCount == maxListAttempts {
			return nil, newExitError(exitNotFound, "%w\nlist again from the first page", err)
		}
	}
}

// readPages reads at most limit resources unless that is 0. It handles each page while it reads the next.
func (o *operator) readPages(request *holdfastv1.ListRequest, limit uint32, handle pageHandler) (last *holdfastv1.ListResponse, err error) {
	// A controller of the previous release enforces only the version of the request, and not that of a token.
	prefix, _, _ := strings.Cut(request.PageToken, "/")
	if version, err := strconv.ParseUint(prefix, 10, 64); err == nil && len(prefix) <= maxVersionDigitCount {
		request.Version = version
	}
	var handler errgroup.Group
	for resourceCount := uint32(0); ; {
		request.PageSize = listPageSize
		if limit > 0 {
			request.PageSize = min(listPageSize, limit-resourceCount)
		}
		ctx, cancel := o.newCallContext()
		page, err := o.client.ListPage(ctx, request, last.GetHistoryId())
		cancel()
		if err == nil {
			err = o.checkKnownFields(page.Resources...)
		}
		if err := cmp.Or(handler.Wait(), err); err != nil {
			return nil, err
		}
		handler.Go(func() error { return handle(page) })
		last, resourceCount = page, resourceCount+uint32(len(page.Resources))
		if page.NextPageToken == "" || limit > 0 && resourceCount >= limit {
			return last, handler.Wait()
		}
		request.PageToken, request.Version = page.NextPageToken, page.Version
	}
}
