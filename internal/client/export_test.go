package client

import "time"

// TeachDownloads makes the client take downloads to last so long, as a run of slow answers would.
func (c *Client) TeachDownloads(typical time.Duration) { c.downloads.typical.Store(int64(typical)) }
