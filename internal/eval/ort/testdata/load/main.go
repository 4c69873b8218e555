// Load says whether it could load ONNX Runtime.
package main

import (
	"fmt"
	"log"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

func main() {
	if err := ort.Load(); err != nil {
		log.Fatal(err)
	}
	fmt.Println("loaded")
}
