# A figure's range under noise

With noise, an interval holds the figure's range over all the counts that those seen could have come from (`internal/eval/metrics/reach.go`).
