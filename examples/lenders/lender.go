// Verifies a proof with `blindnotary verify --serve`: go run lender.go URL TEMPLATE REFERENCE PROOF
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

type answer struct {
	Valid    bool
	Findings []struct{ Text string }
	Cautions []string
	Error    struct{ Message string }
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: lender URL TEMPLATE REFERENCE PROOF")
	}
	proof, err := os.Open(os.Args[4])
	if err != nil {
		log.Fatal(err)
	}
	query := url.Values{"template": {os.Args[2]}, "bind": {os.Args[3]}}
	address := strings.TrimSuffix(os.Args[1], "/") + "/v1/verify?" + query.Encode()
	client := http.Client{Timeout: 2 * time.Minute}
	response, err := client.Post(address, "application/octet-stream", proof)
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	var verdict answer
	if err := json.NewDecoder(response.Body).Decode(&verdict); err != nil {
		log.Fatal(err)
	}
	if !verdict.Valid {
		log.Fatalf("%s: %q", response.Status, verdict.Error.Message)
	}
	for _, finding := range verdict.Findings {
		fmt.Println(finding.Text)
	}
	for _, caution := range verdict.Cautions {
		fmt.Println(caution)
	}
}
