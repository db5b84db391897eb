package monitor

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// maxQueueDuration is how long a request waits for its turn before it gets the status 503.
const maxQueueDuration = 5 * time.Second

// limitRequests bounds the CPU time of a handler that any client that reaches the listener may call.
func limitRequests(next http.Handler, maxConcurrent, maxPerSecond int) http.Handler {
	slots, limiter := semaphore.NewWeighted(int64(maxConcurrent)), rate.NewLimiter(rate.Limit(maxPerSecond), maxPerSecond)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), maxQueueDuration)
		defer cancel()
		if limiter.Wait(ctx) != nil || slots.Acquire(ctx, 1) != nil {
			<-ctx.Done() // A client that retries at once would occupy a core with its rejections.
			http.Error(response, "too many requests", http.StatusServiceUnavailable)
			return
		}
		defer slots.Release(1)
		next.ServeHTTP(response, request)
	})
}
