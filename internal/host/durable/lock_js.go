package durable

// TakeTurn does nothing in a browser, which has no folders.
func TakeTurn(string) (done func()) { return func() {} }
