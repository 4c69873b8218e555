package trouble

/*
#cgo LDFLAGS: -Wl,-wrap,pthread_create
void wait_for_threads(long ms);
void stop_on_unreadable_pages(void);
*/
import "C"

import (
	"sync"
	"time"
)

// WaitForThreads makes the process ask again for a thread that the system refuses, and stop if it has none after so long.
// Meanwhile the whole process may stand still, as if it had been paused.
func WaitForThreads(patience time.Duration) { C.wait_for_threads(C.long(patience.Milliseconds())) }

var handlePages sync.Once

// StopOnUnreadablePages makes the process stop when it touches a page of a mapped file that cannot be read. Call it before mapping one.
func StopOnUnreadablePages() { handlePages.Do(func() { C.stop_on_unreadable_pages() }) }
