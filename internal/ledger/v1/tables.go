package v1

func pairID(a, b string) string { return a + "/" + b }
