package tallies

import "time"

// LeaveFor makes an upload as it would be after so long without a part.
func (u *Upload) LeaveFor(idle time.Duration) {
	u.used = time.Now().Add(-idle)
	u.expiry.Reset(uploadLife - idle)
}

func (u *Upload) HasEnded() bool { return u.life.Err() != nil }

// UploadsRoom returns how much of the disk all uploads are charged for.
func (w *Worker) UploadsRoom() int { return w.large.uploads.disk.Held(nil) }
