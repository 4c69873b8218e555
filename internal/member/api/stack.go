package api

// growStack has a new goroutine's stack grow to what a request will need, while it is still empty.
// Go would otherwise double it several times in deep calls, and walk and copy every frame each time.
//
//go:noinline
func growStack() {
	var room [6 << 10]byte
	keep(&room[0])
}

//go:noinline
func keep(*byte) {}
