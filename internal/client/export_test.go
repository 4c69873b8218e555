package client

import "time"

// TeachDownloads makes the client take downloads to last so long, as a run of slow answers would.
func (c *Client) TeachDownloads(typical time.Duration) { c.downloads.typical.Store(int64(typical)) }

// TakeAsWide makes the client take any receipt of over so many bytes for a wide one.
func (c *Client) TakeAsWide(bytes int) { c.ordinaryReceipt = bytes }
