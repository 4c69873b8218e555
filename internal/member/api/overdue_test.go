package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func atRecordsEnd() bool { return false }

func TestAReportThatIsArrivingIsNotLacking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake()
		after := func(d time.Duration, what string, want bool) {
			t.Helper()
			time.Sleep(d)
			if got := in.lacksReports("h"); got != want {
				t.Errorf("%v after %s, reports are lacking: %t", d, what, got)
			}
		}
		after(time.Hour, "the start, with no stream", false)
		midRecord := false
		in.reports.watch("h", func() bool { return midRecord })
		in.join("h", time.Now)
		after(noReportAfter-time.Millisecond, "a new stream", false)
		in.beginRequest("h", 250)()
		after(time.Millisecond, "a commitment", true)
		midRecord = true
		after(time.Hour, "a part of a TLS record", false)
		midRecord = false
		end := in.beginRequest("h", 100_000)
		after(time.Hour, "the first bytes of a report", false)
		end()
		after(noReportAfter-time.Millisecond, "its answer", false)
		after(time.Millisecond, "that", true)
		in.reports.putOff("h", time.Minute)
		after(time.Minute+noReportAfter-time.Millisecond, "a request for a pause", false)
		after(time.Millisecond, "that pause", true)
	})
}
